"""Puts one worker's parts together, and describes its job to the tuner."""

import logging
import math
from typing import Any, NamedTuple

import torch
from torch import nn
from torch.optim import Optimizer

from cotune.collective.costs import rung_costs
from cotune.core.errors import InputError
from cotune.core.harm import IID_ADVICE
from cotune.core.jobs import JobSpec
from cotune.core.terms import Limits, decide_terms
from cotune.torch.checkpoint.optimizer_part import OptimizerPart
from cotune.torch.checkpoint.parts import ModelPart, PassingBuffers
from cotune.torch.checkpoint.pretrained import Description
from cotune.torch.checkpoint.recipe import Recipe
from cotune.torch.checkpoint.slices import Slices
from cotune.torch.checkpoint.state import TRAINERS, Stateful, TrainingState
from cotune.torch.generators import Generator
from cotune.torch.hybrid.gradients import ShardGradients
from cotune.torch.hybrid.pod import ShardedPod, own_part_of, refuse_sharded_state
from cotune.torch.launch import Launch
from cotune.torch.learner import Learner
from cotune.torch.options import Options
from cotune.torch.source import Batch, Data, Identity, Opened, OwnData, Sizes, Worker
from cotune.torch.streaming.weights import have_extremes
from cotune.torch.tensors.buffers import Buffers
from cotune.torch.tensors.gradients import Gradients
from cotune.torch.tensors.memory import dense_bytes, share_memory
from cotune.torch.update.loss_scale import LossScale
from cotune.torch.update.optimizers import (
    forgets_fast,
    is_stock,
    keeps_one_moment,
    may_magnify_rounding,
    runs_unknown_code,
    safe_bound,
    step_may_whiten,
)
from cotune.torch.update.several import GroupOptions, members
from cotune.torch.update.target_watch import TargetWatch
from cotune.torch.update.updater import Updater
from cotune.tuning.limits import own_setting, runnable
from cotune.worker.core.outliers import OutlierCheck

_log = logging.getLogger(__name__)


class Script(NamedTuple):
    """What a session has been given, and where it runs."""

    model: nn.Module
    optimizer: Optimizer
    options: Options
    launch: Launch
    pod: ShardedPod | None

    @property
    def objects(self) -> dict[str, Stateful]:
        """Those of its `state` that are not generators."""
        given = (self.options.state or {}).items()
        return {name: part for name, part in given if not isinstance(part, Generator)}


def open_data(script: Script, data: Data[Any] | Stateful | None) -> Opened[Any]:
    (model, optimizer, options, launch, _), objects = script, script.objects
    generators = {name: it for name, it in (options.state or {}).items() if name not in objects}
    holders = generators, *members(optimizer), *model.modules()
    named = *objects.values(), *(options.shared or {}).values()
    worker = Worker(launch.rank, launch.workers, options.seed, holders, named)
    if isinstance(data, Data):
        return data.open_for(worker)
    if options.epochs or options.max_samples:
        raise InputError("only Resumable(loader) has epochs and samples to count; use max_steps")
    return Opened(OwnData(data, worker), Sizes(), Identity())


def make_learner(script: Script, data: Opened[Batch], recipe: Recipe) -> Learner[Batch]:
    model, optimizer, options, launch, pod = script
    rank, workers, factor = launch.rank, launch.workers, options.outlier_factor
    loss_scale, buffers, rates = LossScale(options.scaler), Buffers(model), recipe.schedule
    if pod and pod.shards_model:
        gradients: Gradients = ShardGradients(model, optimizer, pod)
        # No worker has a gradient of its own, to scale or to judge.
        loss_scale.is_given_sums, factor = False, math.inf
        refuse_sharded_state((name, part.state_dict()) for name, part in script.objects.items())
    else:
        gradients = Gradients(model, optimizer)
    named, own = dict(model.named_parameters()), own_part_of(optimizer)
    # ZeRO's parts have other parameters on each rank.
    optimizer_part = OptimizerPart(own, named.values(), named if own is optimizer else ())
    saved: dict[str, Stateful | None] = {"model": ModelPart(model), "scheduler": rates.scheduler}
    saved |= {"optimizer": optimizer_part, "scaler": loss_scale.scaler}
    saved["optimizer options"] = None if own is optimizer else GroupOptions(optimizer)
    saved |= {f"shared {name}": part for name, part in (options.shared or {}).items()}
    parts = data.source.unsaved({name: part for name, part in saved.items() if part is not None})
    foreign = [name for name in parts if name.startswith("shared ") and name != TRAINERS]
    foreign += ["optimizer"] * runs_unknown_code(optimizer)
    present = {}
    if pod and pod.shards_model:
        present = {name: it.state_dict() for name, it in parts.items() if name != TRAINERS}
        present["optimizer"] = {"state": optimizer_part.numbered()}
    state = TrainingState(
        parts,
        data.source.unsaved(script.objects),
        list(model.parameters()),
        rank,
        recipe,
        PassingBuffers(model, buffers),
        options.keep,
        Slices(gradients.parameters, pod.place, pod.size, foreign, present) if pod else None,
        Description(model, options.tokenizer),
    )
    learner = Learner(
        rank=rank,
        workers=workers,
        batches=data.source,
        resizer=data.sizes,
        gradients=gradients,
        buffers=buffers,
        loss_scale=loss_scale,
        outliers=OutlierCheck(rank, factor),
        optimizer_part=optimizer_part,
        updater=Updater(gradients, rates, options.max_grad_norm, workers, options.accumulation),
        state=state,
        goal=options.goal,
    )
    learner.mirror.lockstep = pod.group if pod and pod.shards_model else None
    return learner


def make_spec(
    script: Script,
    learner: Learner[Any],
    recipe: Recipe,
    limits: Limits,
    name: str,
    data: Opened[Any],
) -> JobSpec:
    """A job with no ticket has no `name`."""
    model, optimizer, options, launch, pod = script
    gradients, codes = learner.gradients, name and launch.workers > 1
    own = own_setting(options.pin, options.accumulation, limits)
    offered = runnable(own, limits)
    summed = (each for each in offered if not each.kind.sums_in_pod)
    rungs = sorted({it.bits for it in summed if it.bits >= (limits.min_bits or 0)}, reverse=True)
    global_micro_batch = data.batch_size and data.batch_size * launch.workers
    is_iid = data.is_iid or options.iid_data or limits.is_pinned or limits.min_bits is not None
    # In the plain types that a controller reads. numpy's float is not one.
    target = None if options.target_loss is None else float(options.target_loss)
    spec = JobSpec(
        name=name,
        offered=offered,
        default=own,
        length=options.length(own.accumulation, global_micro_batch, learner.batches.per_epoch),
        gradient_bytes=gradients.local.nbytes * gradients.pod_shards,
        untrained_bytes=dense_bytes([*gradients.frozen, *model.buffers()]),
        even_shares=bool(pod),
        costs=rung_costs(gradients.shapes, rungs) if codes else (),
        cores=torch.get_num_threads(),
        target_loss=target,
        family=options.family and str(options.family),
        recipe=recipe.digest(model, options.max_grad_norm),
        weight=float(options.weight),
        mode=options.mode,
        has_stock_optimizer=is_stock(optimizer),
        keeps_one_moment=keeps_one_moment(optimizer) and not forgets_fast(optimizer),
        iid_data=is_iid,
        whitens=may_magnify_rounding(optimizer),
        step_whitens=step_may_whiten(optimizer),
        safe_bound=safe_bound(optimizer),
        target_is_held_out=options.held_out_target is not None,
        limits=limits.plain,
    )
    spec = decide_terms(spec, limits)
    learner.state.average.is_wanted = spec.averages
    if limits.is_pinned:
        learner.pinned_bits = own.bits * (spec.length or math.inf)
    if target is not None and limits.watches_target:
        learner.state.own["target watch"] = learner.target_watch = TargetWatch(target)
    learner.updater.may_pass_again = spec.is_open_ended
    if pod or share_memory(gradients.parameters) or have_extremes(gradients.parameters):
        spec = spec.as_one_model()
    learner.heed(spec)
    has_terms = codes and (options.tolerance or options.extra_training)
    allowed = filter(spec.terms._replace(pods=2).allow, spec.offered)
    would_stream = has_terms and any(each.kind.pods_differ for each in allowed)
    if would_stream and not spec.iid_data and launch.rank == 0:
        _log.warning("the job does not stream, as its pods' data may differ. %s", IID_ADVICE)
    return spec
