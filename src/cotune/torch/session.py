"""The core of the training library: it exchanges gradients, votes, and saves registered state.

It knows no loader, scheduler or trainer. `Job` and the trainers are built on it.
"""

import logging
import math
import os
import time
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, nullcontext
from dataclasses import replace
from functools import partial
from numbers import Integral
from pathlib import Path
from typing import Any, ClassVar, Generic

import msgspec
import torch
import torch.distributed as dist
from torch import nn
from torch.optim import Optimizer

from cotune.collective import cores
from cotune.core.configuration import FULL_BITS, Setting
from cotune.core.entries import JobOutcome, outcome_of
from cotune.core.errors import CotuneError, InputError
from cotune.core.terms import decide_terms
from cotune.history.events import TargetReached
from cotune.history.files import HistoryWriter
from cotune.torch import containment
from cotune.torch.assembly import Script, make_learner, make_spec, open_data
from cotune.torch.boundary import StepBoundary
from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.late_work import DONE
from cotune.torch.checkpoint.recipe import Recipe, refuse_other_seed
from cotune.torch.checkpoint.state import Progress, Stateful
from cotune.torch.checkpoint.trainers_note import make_note, take_up_note
from cotune.torch.checkpoint.trees import fingerprint
from cotune.torch.engines.engine import Engine, OwesEvaluation
from cotune.torch.engines.plain import Alone, OnDDP
from cotune.torch.engines.tuned import Tuned
from cotune.torch.gauges import ScalarWriter
from cotune.torch.groups import interruptible_while, refusing_to_await, seal_groups
from cotune.torch.holding import Holding
from cotune.torch.hybrid.pod import ShardedPod
from cotune.torch.last_model import LastModel
from cotune.torch.launch import Launch
from cotune.torch.options import Options
from cotune.torch.peers import Peers
from cotune.torch.ranks import refuse_other_group
from cotune.torch.source import Batch, Data, Opened
from cotune.torch.step import SessionStep
from cotune.torch.support import (
    refuse_unsupported,
    refuse_writes_in_forward,
    refusing_other_optimizers,
)
from cotune.torch.tensors.hashes import Hashed
from cotune.torch.tools import swapped
from cotune.torch.twins.twins import lack_of_memory
from cotune.torch.update.optimizers import may_magnify_rounding, may_stream, safe_bound, tensors_in
from cotune.torch.update.rates import Rates
from cotune.torch.update.several import as_one, swap_options
from cotune.torch.update.updater import Goal, StepResult

_log = logging.getLogger(__name__)


class Session(Generic[Batch]):
    """Joins a script's own loop to a job. docs/training.md describes it.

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
    # Another library's loop may host it. That loop counts the owner's steps, skipped ones too,
    # opens each epoch, and says when a step is whole. Each rank saves its own of `hosts_state`.
    is_hosted: ClassVar[bool] = False
    hosts_state: Mapping[str, Stateful] = {}
    # With no budget, the host's loop ends by a count that another batch would upset.
    counts_own_steps: ClassVar[bool] = False
    # One rank may ask for all of that state, as it needs no collective.
    snapshots_alone = True
    # Why its host cannot make another rank's passes, if so.
    cannot_mirror = ""

    def __init__(
        self,
        model: nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        data: Data[Batch] | Stateful | None = None,
        **given: Any,
    ) -> None:
        """The options are those of `Options`."""
        optimizer, options = as_one(optimizer), Options.of(given)
        self._pod = pod = ShardedPod.find(model, optimizer, options.pod_group)
        refuse_unsupported(model, optimizer)
        self.model, self.held_out_target = model, options.held_out_target
        # FSDP2 sums the pod's gradients inside each backward pass.
        self.is_sharded = bool(pod and pod.shards_model)
        self.launch = launch = Launch.read(os.environ)
        self.rank, self.workers = launch.rank, launch.workers
        self._placement = launch.placement(options.checkpoint_every, options.quorum)
        if self._placement and self._placement.extras and self.has_group:
            raise InputError("COTUNE_MIN_WORKERS cannot work with a process group of all ranks")
        if self._placement and pod:  # No machine has the whole state to stash.
            self._placement = msgspec.structs.replace(self._placement, quorum=1.0, stash=None)
        self.ticket = ticket = self._placement.ticket if self._placement else None
        if self._placement and self._placement.keeps_checkpoints:
            refuse_other_seed(self._placement.ticket, options.stage, options.seed)
        if ticket:
            cores.use(torch.get_num_threads())
            # If a process's first is on several threads, as Adam's is, it may get other bits.
            torch.ones(1, dtype=torch.float32, device="cpu").sqrt()
        if crosses := bool(ticket) and self.workers > 1:
            refuse_writes_in_forward(model)

        script = Script(model, optimizer, options, launch, pod)
        opened: Opened[Batch] = open_data(script, data)
        global_micro_batch = opened.batch_size and opened.batch_size * self.workers
        own_batch = options.accumulation * (global_micro_batch or self.workers)
        self.rates = self.make_rates(
            optimizer, options.lr_scaling, own_batch, bool(opened.batch_size)
        )
        self.rates.find_schedulers({**script.objects, **(options.shared or {})})
        self.rates.is_fitted = options.fitted_schedule
        self.rates.is_stateful = bool(options.stateful_schedule)
        if self.rates.lr:
            options.require_word_on_lr()
        recipe = Recipe(self.rates, opened.identity, self.rank, self.workers, options.stage)
        self._learner = learner = make_learner(script, opened, recipe)
        self.data, self.gradients, self.buffers = opened.source, learner.gradients, learner.buffers
        self.mirror = learner.mirror
        learner.may_decay = not (options.steady_rate or self.rates.is_known_to_hold)
        counts = bool(self.rates.lr), self.counts_own_steps
        self._limits = options.limits(global_micro_batch, self.rates.trend, *counts)
        name = ticket.job if ticket else ""
        self._spec = make_spec(script, learner, recipe, self._limits, name, opened)
        if options.extra_training:
            self._count_budget_in_steps(counts_samples=bool(global_micro_batch))
        updater, counts_updates = learner.updater, options.has_budget and not self.is_hosted
        updater.script_steps, updater.scripts_state = self.script_steps, self._scripts_state
        self.gradients.is_scripts = self.script_steps and not self.is_hosted
        updater.script_may_count = self.script_steps or counts_updates
        updater.could_stream, updater.could_round = crosses and self._spec.may_stream, crosses

        self._started = False
        self._running: Engine | None = None
        # They pass signals on, if the job lives in a process group, which can take no rank back.
        self.peers: Peers | None = None
        # The latest, while the job runs.
        self.step: SessionStep[Batch] | None = None
        # None until the job has ended.
        self.outcome: JobOutcome | None = None
        self.holding = Holding(learner, model)
        learner.is_hosted = self.is_hosted
        self.boundary = StepBoundary(learner, partial(self.holding.state_of, "model"), model)
        # Own steps between two evaluations, or 0; and those that were done as this step began.
        self._evaluates_every = self._steps_before = 0
        # It holds copies of a last step, in case the script goes on to change its model's form.
        self.holds_last_step = False
        self._last_model = LastModel(model, learner, self.boundary, self.holding)
        # The step under way is an empty one, after the last.
        self._is_closing = False
        if self.is_hosted:
            self._defer_to_host()
        if export := options.resume or launch.path("COTUNE_RESUME"):
            learner.restore(snapshots.read_folder(Path(export)))
        if ticket and crosses:
            seal_groups(ticket)

    def _count_budget_in_steps(self, counts_samples: bool) -> None:
        """With extra training, the data passes sooner than the schedule."""
        goal = replace(self.goal, max_steps=self._spec.length)
        goal = replace(goal, epochs=None) if self.data.per_epoch else goal
        self._learner.aim_for(replace(goal, max_samples=None) if counts_samples else goal)
        self._learner.terms = self._spec.terms

    def _defer_to_host(self) -> None:
        learner = self._learner
        learner.counts_skipped = learner.hooks_open_epochs = True
        learner.loss_scale.is_given_sums, self.boundary.pending = False, str
        self._spec = msgspec.structs.replace(self._spec, even_shares=True)
        self.holding.add_trainer(self.hosts_state)

    def make_rates(self, *parts: Any) -> Rates:
        """What is built on a session may keep the schedule too."""
        return Rates(*parts)

    def steps(
        self, evaluate: Callable[[], object] | None = None, every: int | None = None
    ) -> Iterator[SessionStep[Batch]]:
        """Each step until the job ends. After a restart they go on from the last checkpoint.

        `evaluate` is called on every rank, after each `every` of your own steps. If a signal cuts
        it short, the job saves the state from before it, and the relaunch calls it again.
        """
        if (evaluate, every) != (None, None):
            is_count = isinstance(every, Integral) and not isinstance(every, bool) and every > 0
            if not (callable(evaluate) and every and is_count):
                raise InputError(
                    "pass both a function with no arguments and a positive whole number of steps, "
                    f"as in steps(evaluate=fn, every=100), not {evaluate!r} and {every!r}"
                )
            self._evaluates_every, self.rates.count_was_read = int(every), True
            self._learner.state.require_known_count()
        return self._steps(evaluate)

    def _steps(self, evaluate: Callable[[], object] | None) -> Iterator[SessionStep[Batch]]:
        with self.running():
            assert self._running
            self._running.evaluates = evaluate is not None
            if evaluate and self.progress.owes_evaluation:
                self.join()  # A checkpoint outranks the export that the script has named.
            while True:
                if evaluate and self.progress.owes_evaluation:
                    self._evaluate(evaluate)
                try:
                    step = self.next_step()
                except OwesEvaluation:
                    continue
                if not step:
                    return
                yield step

    def _evaluate(self, evaluate: Callable[[], object]) -> None:
        self._take_snapshot(is_repeated=True)
        self.boundary.late_work.end()
        self.progress.owes_evaluation = False  # First, as an export in there is not to repeat it.
        with self.drawing_on(), self._learner.state.average.shown():
            evaluate()

    def drawing_on(self) -> AbstractContextManager[None]:
        """For what was still to do after the checkpoint's step. Other draws are taken back."""
        return self.data.drawing_on(self.progress.epoch, self.progress.position)

    @property
    def progress(self) -> Progress:
        """The same on every worker. A checkpoint may replace it during `next_step`."""
        return self._learner.state.progress

    @property
    def goal(self) -> Goal:
        return self._learner.goal

    @property
    def is_running(self) -> bool:
        return self._running is not None

    @property
    def has_group(self) -> bool:
        return self.workers > 1 and dist.is_initialized()

    @property
    def is_in_job(self) -> bool:
        """For a signal's handler: it was called from the job's own code."""
        return bool(self._running and self._running.is_in_job)

    @property
    def is_let_go(self) -> bool:
        """A signal's handler has raised, and the script has asked for no step since."""
        return bool(self._running and self._running.is_let_go)

    @property
    def own_steps(self) -> int:
        """The updates that your own batch would have made so far. Set your rate by this."""
        self.rates.is_followed = self.rates.count_was_read = True
        self._learner.state.require_known_count()
        return self.progress.own_steps

    @contextmanager
    def running(self) -> Iterator[None]:
        """Joins the other workers, and on leaving sets `outcome`."""
        if self._started:
            raise CotuneError("job.steps() covers every epoch, and runs once; pass epochs=N")
        self._started, self._learner.origin = True, self.data.drawn()["torch"]
        refuse_other_group(self.rank, self.workers)
        try:
            with ExitStack() as stack:
                stack.callback(self.data.close)
                self.data.start(self.goal.epochs, evenly=self.is_sharded)
                if self._pod:
                    stack.enter_context(self._pod.unreplicated())
                stack.callback(self._learner.buffers.catch_up)
                if self.workers > 1:
                    stack.enter_context(refusing_other_optimizers(self._learner.gradients.frozen))
                if self.has_group and (self.is_hosted or (self._pod and self.ticket)):
                    peers = Peers(self.launch.master.host, self.ticket.key if self.ticket else b"")
                    self.peers = stack.enter_context(closing(peers))
                if self.ticket and not self.is_hosted:
                    stack.enter_context(interruptible_while(lambda: not self.boundary.is_open))
                if self.has_group and self._placement and self._placement.quorum < 1:
                    stack.enter_context(refusing_to_await(self._absent_ranks))
                self._running = stack.enter_context(closing(self._engine(stack)))
                yield
        except BaseException:
            self.outcome = "failed"
            raise
        finally:
            self._running = self.step = None
        target, progress = self._spec.target_loss, self.progress
        self.outcome = outcome_of(target, self._learner.reached_target)
        if self.outcome == "missed" and self.rank == 0:
            loss = progress.loss_sum / (progress.loss_weight or math.nan)
            words = "the job missed its target of %g: its training loss is %.4g after %d steps"
            _log.warning(words, target, loss, progress.own_steps)

    def _absent_ranks(self) -> set[int]:
        present = self._learner.assignment.participants
        return {*range(self.workers)}.difference(present) if len(present) < self.workers else set()

    def join(self) -> None:
        """Inside `running`, it restores any checkpoint sooner than `next_step` would."""
        assert self._running
        self._running.join()

    def next_step(self, ends: Callable[[], bool] = bool) -> SessionStep[Batch] | None:
        """None once the job has ended. Checkpoints are saved and restored during this call.

        `ends` is asked after that. If it holds on every rank, there is no further update.
        """
        assert self._running
        refuse_other_group(self.rank, self.workers)
        if self.step and not self.step.committed:
            end = "update" if self.script_steps else "commit"
            raise CotuneError(f"the last step was left without step.{end}()")
        if self._ends_from_copy():
            self.holds_last_step = False
            self._last_model.forget()
            with self.holding.to_the_end():  # No launch could load the model as it is now.
                return self.next_step(ends)
        self.drop_copy()
        self.boundary.late_work.end()
        learner = self._learner
        learner.buffers.catch_up()
        while (setting := self._running.next_step()) is not None and not learner.state.refusal:
            if ends():
                self.end_now()
            self._steps_before, self.progress.owes_evaluation = self.progress.own_steps, False
            if self._running.is_slow and self.snapshots_alone and not self.progress.finished:
                self._prepare_for_slow_step()
            setting = learner.updater.within(learner.goal, self.progress, setting)
            self.step = self.step_type(learner, self._running, setting, self.on_commit)
            self._is_closing = self.progress.finished
            if not self._is_closing:
                return self.step
            self.step.commit()  # An empty round ends it.
        if learner.state.refusal:
            raise learner.state.refusal
        return None

    def _hold_last_model(self) -> None:
        is_saved = self._placement and self._placement.keeps_checkpoints
        if is_saved and not (self.is_hosted or self._pod):
            self._last_model.hold()
            self.holds_last_step = self._last_model.is_held

    def _ends_from_copy(self) -> bool:
        if self._last_model.is_held:
            return self._last_model.serves()
        return self.holds_last_step and self.holding.has_other_model

    def _prepare_for_slow_step(self) -> None:
        """A relaunch begins at the top of the loop, so it repeats all that follows."""
        if self.boundary.is_small and not self.boundary.snapshot:
            with self.holding.earlier_weights():
                self.boundary.take(is_repeated=True)
            self.boundary.is_done = False

    def around_updates(
        self, before: Callable[[], object], after: Callable[[], object]
    ) -> AbstractContextManager[None]:
        """In here `before` runs once `.grad` is ready, and may still write a rate."""
        return swapped(self._learner.updater, before_update=before, after_update=after)

    def end_now(self) -> None:
        """Call it on all ranks. A step that is under way is dropped."""
        self.progress.finished = self._learner.stop_requested = True
        if self.step and not self.step.committed:
            self.step.forget()
            self.step.commit()

    def move_to(self, steps: int, epoch: int) -> None:
        """Before the first step, if model and optimizers hold a checkpoint of the script's own."""
        progress = self.progress
        progress.batches_seen, progress.epoch = steps, epoch
        progress.samples = steps * self.rates.own_batch
        progress.finished = self.goal.met(progress)
        self._learner.updater.reset()

    def back_up(self, own: Mapping[str, object]) -> None:
        """The other ranks keep these, and save them for this one's `hosts_state` if it dies."""
        if self._running:
            self._running.back_up(own)

    def step_done(self) -> None:
        """Say that all your work for the last step is done, before you evaluate or leave the loop.

        Call it on every rank. The job takes a snapshot, which a signal or an exit saves if it
        cannot wait for the next step. What you do after this call is not in that.
        """
        if self.step and self.step.is_under_way:
            raise CotuneError("call job.step_done() between steps, not inside one")
        result = getattr(self.step, "result", None)
        if result and result.outcome == "aborted":
            if self.boundary.snapshot:
                return
            self._learner.take_buffers_back()
        self._take_snapshot(is_repeated=False)
        if self.boundary.is_done:  # At the top of the loop, a relaunch repeats what follows.
            self.boundary.late_work.begin(DONE * self.boundary.is_open, self._saved_state)

    def _take_snapshot(self, is_repeated: bool) -> None:
        self._learner.buffers.catch_up()
        if self._running and self._placement and self._placement.keeps_checkpoints:
            if not self._last_model.serves():
                self.drop_copy()
            self._last_model.forget()
            with self.holding.earlier_weights():
                self.boundary.take(is_repeated)
            if self.progress.finished:
                self.holding.hold_everything()
                self.holds_last_step = True

    def drop_copy(self) -> None:
        self._last_model.forget()
        if self.holds_last_step:
            self.holds_last_step = False
            self.holding.release()

    def _scripts_state(self) -> object:
        objects = self._learner.state.scripts_objects().items()
        return fingerprint({name: it.state_dict() for name, it in objects}, "state").digest

    def _saved_state(self) -> object:
        """All that the script may change in a save, but for the generators."""
        if self.progress.finished:  # It may now merge an adapter, or cast its model.
            return self._scripts_state()
        buffers = [
            buffer
            for module in self.model.modules()
            for name, buffer in module._buffers.items()
            if name not in module._non_persistent_buffers_set
        ]
        optimizer, weights = self.rates.optimizer, self._learner.state.digest()
        held = [*tensors_in([*optimizer.state.values()])]
        dense = [it for it in held if it.layout == torch.strided]
        moments = Hashed(dense).digest(), [it._version for it in held]
        rest = fingerprint(buffers, "buffers").digest, repr(swap_options(optimizer))
        return self._scripts_state(), weights, moments, rest

    def stop(self, *, reached_target: bool = False) -> None:
        """End the job on every worker after the next step. Any one rank may call it."""
        if reached_target and not self._learner.asks_to_stop:
            self._note_target_reached()
        self._learner.stop_requested |= not reached_target
        if reached_target:
            self._learner.claim_target()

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
        present = self.holding.set_aside() if self.holds_last_step else nullcontext()
        with present, self.holding.earlier_weights():
            self._learner.state.export(Path(folder))

    @property
    def has_new_weights(self) -> bool:
        """A new stage has just replaced those that the script had."""
        return self._learner.state.has_new_weights

    def make_note(self, has_group: bool) -> bytes:
        """For a host's own checkpoint: what that would lack of the job's state."""
        return make_note(self._learner.state, has_group)

    def take_up_note(self, note: bytes) -> None:
        take_up_note(self._learner.state, note, self.rank)

    def while_running(self) -> AbstractContextManager[None]:
        """For a subclass: it is entered for as long as the job runs."""
        return nullcontext()

    def _engine(self, stack: ExitStack) -> Engine:
        learner = self._learner
        stack.enter_context(self.while_running())
        default = Setting(FULL_BITS, self._spec.default.accumulation)
        if self._placement is None and self.workers > 1:
            if not self.launch.disabled and self.rank == 0:
                warnings.warn("COTUNE_TICKET is not set: training on plain DDP", stacklevel=5)
            return OnDDP(learner, default, self.model, self.launch, self._pod)
        stack.enter_context(learner.gradients.collected_during_backward())
        if self._placement is None:
            return Alone(learner, default)
        self._decide_terms()
        if not may_stream(self.rates.optimizer):
            if self._spec.default.kind.pods_differ and self.rank == 0:
                _log.warning("the job sums in spite of its pin, as its optimizer cannot stream")
            self._spec = self._spec.as_one_model()
        may_edit = (self.script_steps or self.is_hosted) and self._limits.gives_no_word
        caution = {"opens_as_written": may_edit, "minds_drift": bool(learner.allowance)}
        ticket = self._placement.ticket
        given = {"owner": ticket.owner, "defaults": ticket.defaults}
        self._spec = msgspec.structs.replace(self._spec, **caution, **given)
        saving = self.launch.grace_s, self.boundary, self.holding
        return Tuned(learner, self._placement, self._spec, *saving, self._pod, self.peers)

    def _decide_terms(self) -> None:
        """Since the job was made, the script may have added a hook, momentum or a process group."""
        optimizer, why = self.rates.optimizer, self.cannot_mirror or self.data.unshared
        if why and self._limits.mirror and self.workers > 1:
            raise InputError(f"mirror=True is not supported: {why}")
        is_even = self.has_group or not self.data.elastic
        if (why or is_even) and self._limits.rest and self.workers > 1 and self.ticket:
            why = why or "it has a process group, or no rank can load another's batches"
            raise InputError(f"no pod of this job can rest: {why}")
        limits = replace(self._limits, can_mirror=not why, has_group=is_even)
        lack = self._lack_for_twins() if (suits_twins := self._suits_twins()) else ""
        limits = self._limits = replace(limits, can_twin=suits_twins and not lack)
        if self._spec.default.kind.predicts and self.workers > 1 and not limits.can_twin:
            raise InputError(f"the job can have no twins: {why or lack or 'see docs/mirroring.md'}")
        traits = {"whitens": may_magnify_rounding(optimizer), "safe_bound": safe_bound(optimizer)}
        spec = msgspec.structs.replace(self._spec, **traits, limits=limits.plain)
        self._spec = decide_terms(spec, limits)
        if lack and limits.mirror is None and not limits.is_pinned:
            self._spec = self._spec.without_twins(lack)

    def _lack_for_twins(self) -> str:
        """On this machine. A twinned step that finds it out sends its gradient at 32 bits."""
        if (why := containment.why_impossible()) or self._limits.is_pinned or self.workers == 1:
            return why
        return lack_of_memory(self._learner)

    def _suits_twins(self) -> bool:
        """A shard's pass needs its pod, and a trial of other sizes forks for itself."""
        is_alone = not (self._pod or self._learner.resizer.resizable)
        is_on_host = all(it.is_cpu for it in self.model.parameters())
        return is_alone and is_on_host and self.data.suits_twins

    def on_commit(self, result: StepResult) -> None:
        learner = self._learner
        learner.gauges.setting = result.setting
        learner.pass_writes.begin({}, 0)
        if result.outcome == "aborted" and not self.is_hosted:
            self.holding.take_back_passes()
        elif self.progress.finished and not self._is_closing:
            self._hold_last_model()
        if every := self._evaluates_every:
            self.progress.owes_evaluation |= (
                result.applied and self.progress.own_steps // every > self._steps_before // every
            )
        if result.applied and learner.leads and learner.goal.reached_target(self.progress):
            self._note_target_reached()

    def _note_target_reached(self) -> None:
        if self._placement and self._placement.history:
            name = self._spec.name
            with closing(HistoryWriter(self._placement.history, f"target-{name}")) as history:
                history.write(TargetReached(time.time(), name, self.progress.step))
