"""The core of the training library: it exchanges gradients, votes, and saves registered state.

It knows no loader, scheduler or trainer. `Job` and the trainers are built on it.
"""

import logging
import math
import os
import time
import warnings
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, contextmanager
from dataclasses import replace
from pathlib import Path
from typing import Any, ClassVar, Generic

import msgspec
import torch
from torch import nn
from torch.amp.grad_scaler import GradScaler
from torch.distributed import ProcessGroup
from torch.optim import Optimizer

from cotune.collective import cores
from cotune.collective.costs import rung_costs
from cotune.core.configuration import FULL_BITS, Setting
from cotune.core.entries import JobOutcome, outcome_of
from cotune.core.errors import CotuneError, InputError
from cotune.core.harm import IID_ADVICE
from cotune.core.jobs import JobSpec, Mode
from cotune.history.events import TargetReached
from cotune.history.files import HistoryWriter
from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.boundary import StepBoundary
from cotune.torch.checkpoint.optimizer_part import OptimizerPart
from cotune.torch.checkpoint.parts import ModelPart, PassingBuffers
from cotune.torch.checkpoint.recipe import Recipe
from cotune.torch.checkpoint.slices import Slices
from cotune.torch.checkpoint.state import Progress, Stateful, TrainingState
from cotune.torch.checkpoint.trees import fingerprint
from cotune.torch.engines.engine import Engine
from cotune.torch.engines.plain import Alone, OnDDP
from cotune.torch.engines.tuned import Tuned
from cotune.torch.gauges import ScalarWriter
from cotune.torch.generators import Generator
from cotune.torch.holding import Holding
from cotune.torch.hybrid.gradients import ShardGradients
from cotune.torch.hybrid.pod import GroupOptions, ShardedPod, own_part_of, refuse_sharded_state
from cotune.torch.launch import Launch
from cotune.torch.learner import Learner
from cotune.torch.limits import Limits, Pin, require_mode, require_positive
from cotune.torch.source import Batch, Data, Identity, Opened, OwnData, Sizes, Worker
from cotune.torch.step import SessionStep
from cotune.torch.streaming.weights import have_extremes, share_memory
from cotune.torch.support import (
    refuse_unsupported,
    refuse_writes_in_forward,
    refusing_other_optimizers,
)
from cotune.torch.tensors.buffers import Buffers
from cotune.torch.tensors.gradients import Gradients
from cotune.torch.update.loss_scale import LossScale
from cotune.torch.update.optimizers import bears_noise, is_stock, may_magnify_rounding, may_stream
from cotune.torch.update.rates import Rates, Scaling
from cotune.torch.update.several import as_one, members
from cotune.torch.update.updater import Goal, StepResult, Updater
from cotune.worker.core.outliers import OUTLIER_FACTOR, OutlierCheck
from cotune.worker.placement import QUORUM

_log = logging.getLogger(__name__)


class Session(Generic[Batch]):
    """Joins a script's own loop to a job. docs/session.md describes it, and each option.

    for step in session.steps():
        for inputs, labels in step:
            loss = cross_entropy(model(inputs), labels)
            loss.backward()
            step.record(loss)
        with step.update() as has_gradients:
            if has_gradients:
                optimizer.step()
    """

    # What is built on a session may have its own kind of step, which makes the passes and updates.
    step_type: ClassVar[type[SessionStep[Any]]] = SessionStep
    script_steps: ClassVar[bool] = True
    # A trainer shows its hooks the owner's own steps, however many of them an update takes.
    shows_updates: ClassVar[bool] = True

    def __init__(
        self,
        model: nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        data: Data[Batch] | Stateful | None = None,
        *,
        pod_group: ProcessGroup | None = None,
        # When to end.
        target_loss: float | None = None,
        stop_at_target: bool = True,
        held_out_target: float | None = None,
        max_samples: int | None = None,
        max_steps: int | None = None,
        epochs: int | None = None,
        # The update.
        accumulation: int = 1,
        lr_scaling: Scaling = "auto",
        max_grad_norm: float | None = None,
        scaler: GradScaler | None = None,
        outlier_factor: float = OUTLIER_FACTOR,
        # What the tuner may do.
        tolerance: float | None = None,
        extra_training: float | None = None,
        iid_data: bool = False,
        mode: Mode = "full",
        pin: Pin | None = None,
        min_bits: float | None = None,
        max_accumulation: int | None = None,
        max_global_batch: int | None = None,
        max_local_steps: int | None = None,
        weight: float = 1.0,
        family: str | None = None,
        # Checkpoints.
        seed: int | None = None,
        state: Mapping[str, Stateful | Generator] | None = None,
        shared: Mapping[str, Stateful] | None = None,
        checkpoint_every: float = 600.0,
        quorum: float = QUORUM,
        resume: str | Path | None = None,
        stage: str | None = None,
        keep: Collection[str] = (),
    ) -> None:
        optimizer = as_one(optimizer)
        self._pod = pod = ShardedPod.find(model, optimizer, pod_group)
        # FSDP2 sums the pod's gradients inside each backward pass.
        self.is_sharded = bool(pod and pod.shards_model)
        refuse_unsupported(model, optimizer)
        require_mode(mode)
        require_positive(int, max_samples=max_samples, epochs=epochs, accumulation=accumulation)
        require_positive(int, max_accumulation=max_accumulation, max_global_batch=max_global_batch)
        require_positive(float, max_grad_norm=max_grad_norm, weight=weight)
        require_positive(float, checkpoint_every=checkpoint_every, outlier_factor=outlier_factor)
        require_positive(int, max_steps=max_steps)
        require_positive(float, quorum=quorum)
        if not isinstance(iid_data, bool):
            raise InputError(f"iid_data is True or False, not {iid_data!r}")
        if not (stage is None or (stage and isinstance(stage, str))):
            raise InputError(f"stage is a name for this part of the training, not {stage!r}")
        if keep and not stage:
            raise InputError("keep says what a new stage takes from the last, so it needs `stage`")
        if quorum > 1:
            raise InputError(f"quorum is a share of the workers, at most 1, not {quorum!r}")

        if held_out_target is not None:
            if target_loss is not None:
                raise InputError("pass target_loss or held_out_target, not both")
            if not (isinstance(held_out_target, int | float) and math.isfinite(held_out_target)):
                raise InputError(f"held_out_target is a finite number, not {held_out_target!r}")
            target_loss, stop_at_target = held_out_target, False
        self.held_out_target = held_out_target

        self._launch = launch = Launch.read(os.environ)
        self.rank, self.workers = launch.rank, launch.workers
        self._model = model
        self._placement = launch.placement(checkpoint_every, quorum)
        if self._placement and pod:  # No machine has the whole state to stash.
            self._placement = msgspec.structs.replace(self._placement, quorum=1.0, stash=None)
        self.ticket = self._placement.ticket if self._placement else None
        given = (state or {}).items()
        extra = {name: part for name, part in given if not isinstance(part, Generator)}
        generators = {name: part for name, part in given if name not in extra}
        holders = generators, *members(optimizer), *model.modules()
        worker = Worker(
            self.rank, self.workers, seed, holders, [*extra.values(), *(shared or {}).values()]
        )
        if not isinstance(data, Data) and (epochs or max_samples):
            raise InputError(
                "only Resumable(loader) has epochs and samples to count; use max_steps"
            )
        self.data, sizes, identity, batch_size, is_iid = _open(data, worker)
        global_micro_batch = batch_size and batch_size * self.workers
        batch_limits = max_accumulation, max_global_batch, global_micro_batch
        limits = Limits(
            accumulation, pin, min_bits, *batch_limits, max_local_steps, tolerance, extra_training
        )
        offered = limits.offered()
        rungs = sorted({setting.bits for setting in offered if not setting.streams}, reverse=True)

        gradients = (
            ShardGradients(model, optimizer, pod)
            if pod and self.is_sharded
            else Gradients(model, optimizer)
        )
        own_batch = accumulation * (global_micro_batch or self.workers)
        schedule = self.make_rates(optimizer, lr_scaling, own_batch, bool(batch_size))
        has_budget = bool(epochs or max_samples or max_steps)
        counts = self.script_steps or (has_budget and self.shows_updates)
        loss_scale = LossScale(scaler)
        if self.is_sharded:  # No worker has a gradient of its own, to scale or to judge.
            loss_scale.is_given_sums, outlier_factor = False, math.inf
            refuse_sharded_state((name, part.state_dict()) for name, part in extra.items())
        saved: dict[str, Stateful | None] = {
            "model": ModelPart(model),
            "scheduler": schedule.scheduler,
        }
        optimizer_part = OptimizerPart(own_part_of(optimizer), model.parameters())
        saved |= {"optimizer": optimizer_part, "scaler": loss_scale.scaler}
        saved["optimizer options"] = (
            GroupOptions(optimizer) if own_part_of(optimizer) is not optimizer else None
        )
        parts = {name: part for name, part in saved.items() if part is not None}
        parts |= {f"shared {name}": part for name, part in (shared or {}).items()}
        recipe = Recipe(schedule, identity, self.rank, self.workers, stage)
        parts, extra = map(self.data.unsaved, (parts, extra))
        iid_data |= bool(pin) or min_bits is not None or is_iid
        self._learner = Learner(
            rank=self.rank,
            workers=self.workers,
            batches=self.data,
            resizer=sizes,
            gradients=gradients,
            buffers=(buffers := Buffers(model)),
            loss_scale=loss_scale,
            outliers=OutlierCheck(self.rank, outlier_factor),
            optimizer_part=optimizer_part,
            updater=Updater(
                gradients,
                schedule,
                max_grad_norm,
                self.workers,
                accumulation,
                counts,
                self.script_steps,
                self._scripts_state,
            ),
            state=TrainingState(
                parts,
                extra,
                list(model.parameters()),
                self.rank,
                recipe,
                PassingBuffers(model, buffers.dynamic),
                [keep] if isinstance(keep, str) else keep,
                Slices(gradients.parameters, pod.place, pod.size) if pod else None,
            ),
            goal=Goal(target_loss, max_samples, epochs, stop_at_target, max_steps),
        )
        codes = self._placement and self.workers > 1
        if codes:
            refuse_writes_in_forward(model)
        if self._placement:
            cores.use(torch.get_num_threads())
        spec = JobSpec(
            name=self._placement.ticket.job if self._placement else "",
            offered=offered,
            default=limits.default,
            # With no target, the script ends the job by a count of its own.
            finite=has_budget or schedule.decays or target_loss is None,
            length=limits.length(max_samples, max_steps, epochs, self.data.per_epoch),
            gradient_bytes=gradients.local.nbytes * gradients.pod_shards,
            even_shares=bool(pod),
            costs=rung_costs(gradients.shapes, rungs) if codes else (),
            cores=torch.get_num_threads(),
            target_loss=target_loss,
            family=family,
            recipe=recipe.digest(model, max_grad_norm),
            weight=weight,
            mode=mode,
            has_stock_optimizer=is_stock(optimizer),
            iid_data=iid_data,
            whitens=may_magnify_rounding(optimizer),
            target_is_held_out=held_out_target is not None,
        )
        self._limits, self._spec = limits, limits.vouch(spec, bears_noise(optimizer))
        if extra_training:
            # The data then passes sooner than the schedule, so the budget is counted in steps.
            goal = self._learner.goal
            if self.data.per_epoch:
                goal = replace(goal, epochs=None)
            if global_micro_batch:
                goal = replace(goal, max_samples=None)
            self._learner.aim_for(replace(goal, max_steps=spec.length))
            self._learner.terms = self._spec.terms
        if pod or share_memory(gradients.parameters) or have_extremes(gradients.parameters):
            self._spec = self._spec.as_one_model()
        would_stream = codes and (tolerance or extra_training) and self._spec.may_stream
        if would_stream and not iid_data and self.rank == 0:
            _log.warning("the job does not stream, as its pods' data may differ. %s", IID_ADVICE)
        self._learner.updater.could_stream = bool(codes) and self._spec.may_stream
        self._started = False
        self._running: Engine | None = None
        self._step: SessionStep[Batch] | None = None
        # None until the job has ended.
        self.outcome: JobOutcome | None = None
        self.holding = Holding(self._learner, model)
        self._boundary = StepBoundary(self._pending, self.holding.fingerprint)
        self._take_up(resume or launch.path("COTUNE_RESUME"))

    def make_rates(self, *parts: Any) -> Rates:
        """What is built on a session may keep the schedule too."""
        return Rates(*parts)

    def steps(self) -> Iterator[SessionStep[Batch]]:
        """Each step until the job ends. After a restart they go on from the last checkpoint."""
        with self.running():
            yield from iter(self.next_step, None)

    def _take_up(self, export: str | Path | None) -> None:
        if export:
            self._learner.restore(snapshots.read_folder(Path(export)))

    @property
    def progress(self) -> Progress:
        """The same on every worker. A checkpoint may replace it during `next_step`."""
        return self._learner.state.progress

    @property
    def own_steps(self) -> int:
        """The updates that your own batch would have made so far. Set your rate by this."""
        self._learner.updater.schedule.is_followed = True
        return self.progress.own_steps

    @contextmanager
    def running(self) -> Iterator[None]:
        """Joins the other workers, and on leaving sets `outcome`."""
        if self._started:
            raise CotuneError("job.steps() covers every epoch, and runs once; pass epochs=N")
        self._started = True
        try:
            with ExitStack() as stack:
                stack.callback(self.data.close)
                self.data.start(self._learner.goal.epochs, evenly=self.is_sharded)
                if self._pod:
                    stack.enter_context(self._pod.unreplicated())
                stack.callback(self._learner.buffers.catch_up)
                if self.workers > 1:
                    stack.enter_context(refusing_other_optimizers(self._learner.gradients.frozen))
                self._running = stack.enter_context(closing(self._engine(stack)))
                yield
        except BaseException:
            self.outcome = "failed"
            raise
        finally:
            self._running = self._step = None
        target, progress = self._spec.target_loss, self.progress
        self.outcome = outcome_of(target, self._learner.reached_target)
        if self.outcome == "missed" and self.rank == 0:
            loss = progress.loss_sum / (progress.loss_weight or math.nan)
            words = "the job missed its target of %g: its training loss is %.4g after %d steps"
            _log.warning(words, target, loss, progress.own_steps)

    def next_step(self, ends: Callable[[], bool] = bool) -> SessionStep[Batch] | None:
        """None once the job has ended. Checkpoints are saved and restored during this call.

        `ends` is asked after that. If it holds on every rank, there is no further update.
        """
        assert self._running
        if self._step and not self._step.committed:
            end = "update" if self.script_steps else "commit"
            raise CotuneError(f"the last step was left without step.{end}()")
        self._drop_copy()
        learner = self._learner
        learner.buffers.catch_up()
        while (setting := self._running.next_step()) is not None and not learner.state.refusal:
            if ends():
                self.progress.finished = learner.stop_requested = True
            setting = learner.updater.within(learner.goal, self.progress, setting)
            self._step = self.step_type(learner, self._running, setting, self._on_commit)
            if not self.progress.finished:
                return self._step
            with self._step.update() as has_gradients:  # An empty round ends it.
                if has_gradients:
                    learner.updater.step()
        if learner.state.refusal:
            raise learner.state.refusal
        return None

    def step_done(self) -> None:
        """Say that all your work for the last step is done, before you evaluate or leave the loop.

        The job copies its state. Until the next step, a signal or an exit saves that copy.
        """
        if self._step and self._step.is_under_way:
            raise CotuneError("call job.step_done() between steps, not inside one")
        self._learner.buffers.catch_up()
        if self._running and self._placement and self._placement.keeps_checkpoints:
            self._drop_copy()
            self._accept_weights()
            self.holding.hold_everything()
            self._boundary.is_done = True

    def _accept_weights(self) -> None:
        """What the script has written to them since the commit belongs to the step."""
        is_uncopied = self._boundary.is_open and not self.holding.has_copy
        if isinstance(self._running, Tuned) and is_uncopied:
            self._running.note_weights()

    def _drop_copy(self) -> None:
        if self._boundary.is_done:
            self._boundary.is_done = False
            self.holding.release()

    def _scripts_state(self) -> object:
        objects = self._learner.state.scripts_objects().items()
        return fingerprint({name: it.state_dict() for name, it in objects}, "state").digest

    def _pending(self) -> str:
        learner = self._learner
        if learner.state.has_scripts_objects:
            return "update its `state` or `shared` objects"
        if learner.goal.script_judges:
            return "judge the target"
        return "" if learner.updater.schedule.is_given else "set the rate, which no schedule sets"

    def stop(self, *, reached_target: bool = False) -> None:
        """End the job on every worker after the next step. Any one rank may call it."""
        if reached_target and not self._learner.stop_requested:
            self._note_target_reached()
        self._learner.stop_requested = True
        self._learner.claims_target |= reached_target

    def metrics(self) -> dict[str, float]:
        """The last step's setting; and on the lead, bytes and times since the last call."""
        return self._learner.gauges.read()

    def to_tensorboard(self, writer: ScalarWriter) -> None:
        """Write `metrics` at the present count of the script's own steps."""
        for name, value in self.metrics().items():
            writer.add_scalar(name, value, self.progress.own_steps)

    def report(self, held_out_loss: float) -> None:
        """The tuner hears the lead's. At `held_out_target`, any one rank's ends the job."""
        if self.held_out_target is None:
            raise InputError("job.report needs the option held_out_target")
        self._learner.held_out_loss = loss = float(held_out_loss)
        if loss <= self.held_out_target:
            self.stop(reached_target=True)

    def export(self, folder: str | Path) -> None:
        """Write all training state, for `resume`. Call it between steps, on every rank."""
        self._drop_copy()
        with self.holding.earlier_weights():
            self._learner.state.export(Path(folder))

    def _engine(self, stack: ExitStack) -> Engine:
        learner = self._learner
        default = Setting(FULL_BITS, self._spec.default.accumulation)
        if self._placement is None and self.workers > 1:
            if not self._launch.disabled and self.rank == 0:
                warnings.warn("COTUNE_TICKET is not set: training on plain DDP", stacklevel=5)
            return OnDDP(learner, default, self._model, self._launch, self._pod)
        stack.enter_context(learner.gradients.collected_during_backward())
        if self._placement is None:
            return Alone(learner, default)
        optimizer = learner.updater.schedule.optimizer
        if may_magnify_rounding(optimizer):  # It may have been given a hook since the job was made.
            spec = msgspec.structs.replace(self._spec, whitens=True)
            self._spec = self._limits.vouch(spec, bears_noise(optimizer))
        if not may_stream(optimizer):
            self._spec = self._spec.as_one_model()
        grace_s = self._launch.grace_s
        return Tuned(
            learner, self._placement, self._spec, grace_s, self._boundary, self.holding, self._pod
        )

    def _on_commit(self, result: StepResult) -> None:
        learner = self._learner
        learner.gauges.setting = result.setting
        if result.applied and learner.leads and learner.goal.reached_target(self.progress):
            self._note_target_reached()

    def _note_target_reached(self) -> None:
        if self._placement and self._placement.history:
            name = self._spec.name
            with closing(HistoryWriter(self._placement.history, f"target-{name}")) as history:
                history.write(TargetReached(time.time(), name, self.progress.step))


def _open(data: Data[Any] | Stateful | None, worker: Worker) -> Opened[Any]:
    if isinstance(data, Data):
        return data.open_for(worker)
    return Opened(OwnData(data, worker), Sizes(), Identity())
