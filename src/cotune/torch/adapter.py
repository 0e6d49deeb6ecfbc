"""What the trainers of other libraries share, where they host a `Job`."""

import math
import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from importlib import metadata
from itertools import chain, islice
from pathlib import Path
from typing import Any, TypeVar, cast
from uuid import uuid4

import torch
import torch.distributed as dist
from packaging.requirements import Requirement
from torch import Tensor
from torch._C._distributed_c10d import PrefixStore, Store
from torch.distributed.distributed_c10d import _get_default_store
from torch.random import fork_rng

from cotune.core.environment import is_disabled, ticket_path
from cotune.core.errors import InputError
from cotune.torch.checkpoint.own_state import Stateful
from cotune.torch.contents import digest
from cotune.torch.data.batches import Batches
from cotune.torch.groups import seal_own_groups as seal_own_groups
from cotune.torch.job import Job, Step
from cotune.torch.launch import Launch
from cotune.torch.peers import interruptible_collectives
from cotune.torch.step import StepResult
from cotune.torch.tools import swapped
from cotune.torch.update.rates import Rates
from cotune.torch.zero_grad import BETWEEN_PASSES, noticing_zero_grad

T = TypeVar("T")

WHOLE_MODEL = "every worker must hold the whole model, unless the script calls `fully_shard` on it"
LOST_BEST = (
    "the best model so far was saved as {}, which rank 0's disk lacks, and the cluster's "
    "checkpoint only names it. Copy it into {}, and keep that on a disk that lasts. If it is lost, "
    "pass cotune={{'forget_lost_best': True}} to choose among the models that are still to come"
)
_OTHER_START = (
    "the stage begins with the last stage's weights, but the trainer has resumed from a checkpoint "
    "with others. Leave out resume_from_checkpoint or ckpt_path for this launch, and give each "
    "stage a folder of its own"
)
# The trainer's own process group cannot go on without a member.
DEFAULTS = {"quorum": 1.0}

# Between two looks at the process group's store, at least.
LOOK_S = 0.002

_UNSHARED = "_ddp_params_and_buffers_to_ignore"
# Makes the trainer's batches of the loader's.
Recast = Callable[[Iterator[Any]], Iterator[Any]]


class TrainerAdapter(Job[Any]):
    """A job inside a trainer's loop."""

    is_hosted = True
    # Its library passes over an optimizer's `zero_grad` within an accumulation.
    host_gates_zero_grad = False
    data: Batches[Any]
    step: Step[Any] | None

    def __init__(self, *parts: Any, own: Mapping[str, Stateful], **options: Any) -> None:
        """Unlike a shared part, one in `own` is asked for its state on all ranks."""
        self.hosts_state = own
        # The trainer is in hooks that a relaunch would call again.
        self._is_in_hooks = False
        # The option by which the script has asked that each worker keep its own buffers.
        self.own_buffers_by = ""
        # The last step in which it has made a backward pass.
        self._passed_in: Step[Any] | None = None
        self._scripts_accumulation: int = options.get("accumulation", 1)
        super().__init__(*parts, **options)
        unshared = self.workers > 1 and getattr(self.model, _UNSHARED, None)
        refuse(_UNSHARED, unshared, "all workers hold the same model")
        self.data.compares_streams, self.reader = True, self.data.reader
        self.data.finds.named += own.values()
        self._fixed: dict[str, tuple[Callable[[], object], object]] = {}

    def while_running(self) -> AbstractContextManager[None]:
        return noticing_zero_grad(self._on_zero_grad, not self.host_gates_zero_grad)

    def _on_zero_grad(self, parameters: Iterable[Tensor]) -> None:
        """Between two of the script's own batches it only tidies up, though the job joins them."""
        if not (step := self._passed_in) or step.committed or step.mirror.is_on:
            return
        if step.is_twin:  # One object is all of its steps. Its rank makes any objection.
            return
        ends_batch = not (step.is_own or step.given % self._scripts_accumulation)
        if not (ends_batch or set(self.gradients.parameters).isdisjoint(parameters)):
            self.gradients.objection = BETWEEN_PASSES

    def make_rates(self, *parts: Any) -> Rates:
        rates = super().make_rates(*parts)
        rates.steps_as_at_first = True
        return rates

    def next_step(self, ends: Callable[[], bool] = bool) -> Step[Any] | None:
        self.drop_copy()
        with ExitStack() as saving:
            saving.enter_context(self.holding.earlier_weights())

            def after_saves() -> bool:
                saving.close()
                return ends()

            return cast("Step[Any] | None", super().next_step(after_saves))

    @contextmanager
    def opening_epoch(self, is_held: bool) -> Iterator[None]:
        """Around its hooks. What they change `is_held` if a relaunch would call them again.

        A new job's first epoch opens before the job notes its start, which so includes that.
        """
        with ExitStack() as stack:
            if is_held and self.progress.step:
                stack.enter_context(self.holding.over_opening())
            if not self.progress.position:
                stack.enter_context(self.drawing_on())
            yield

    def take_snapshot(self) -> None:
        """On all ranks, before what a relaunch would do again. The first after a step stands."""
        with suppress(Exception):  # The script's state may need what its next hooks will give.
            if self.is_running:
                with self.holding.earlier_weights():
                    self.boundary.take(is_repeated=True)

    @contextmanager
    def repeatable(self) -> Iterator[None]:
        """Around hooks that a relaunch can call again. A save from in here is from before them."""
        if not (self.step and self.step.is_under_way):
            self.boundary.late_work.end()
            self.take_snapshot()
        outer, self._is_in_hooks = self._is_in_hooks, True
        yield
        self._is_in_hooks = outer

    def step_done(self) -> None:
        if self.boundary.is_open and not self._is_in_hooks:
            super().step_done()

    def export(self, folder: str | Path) -> None:
        if self._is_in_hooks and self.boundary.snapshot:
            return self.boundary.export(self.boundary.snapshot, Path(folder))
        return super().export(folder)

    def cut_epochs(self, reads_on: bool, recast: Recast = iter, most: float = math.inf) -> None:
        """At the loader's length, as stock does, and at `most` batches if that has grown."""
        batches = self.data

        def as_epoch(items: Iterator[Any]) -> Iterator[Any]:
            epoch = batches.cut(recast(items), reads_on)
            return islice(epoch, int(most)) if (batches.per_epoch or 0) > most else epoch

        self.reader.as_epoch = as_epoch

    def fix(self, **readers: Callable[[], object]) -> None:
        """What the job was given once, and so cannot follow if a hook changes it."""
        self._fixed |= {name: (read, read()) for name, read in readers.items()}

    def count_in(self, metrics: Iterable[object]) -> None:
        """These modules hold each rank's own sums, on which training does not depend."""
        self.mirror.counters = {id(vars(it)) for it in metrics}

    def refuse_changes(self) -> None:
        for name, (read, given) in self._fixed.items():
            refuse(f"changing {name} during training", read() != given, "the job has the first")

    def backward(self, loss: Tensor, weight: float, booked: float, count: float) -> None:
        """Adds `weight` times the gradient of `loss`, and `booked` to the step's sum of losses.

        The pass itself runs at the stock trainer's scale, on which hooks and 16 bits depend. That
        trainer applies any finite gradient, as that of a mean over no label is. Such a loss is
        booked as the recent mean, so that it brings no target nearer.
        """
        assert self.step
        if not math.isfinite(booked):
            booked = self.progress.loss_sum / (self.progress.loss_weight or 1) * count
        if self.step.trial or self.is_sharded:  # The job does not see this pass's own gradient.
            loss, weight = loss * weight, 1
        self._passed_in = self.step
        with self.gradients.weighing(weight):
            self.step.backward(_BookedAs.apply(loss, booked), count=count)  # type: ignore[no-untyped-call]

    def pass_over(self, count: float) -> None:
        """A micro-batch with no backward pass still has its share in the stock trainer's mean."""
        refuse("a batch with no backward pass", self.is_sharded, "its sharded pod waits for that")
        nothing = torch.zeros((), requires_grad=True)
        if self.workers > 1 and not self.ticket:  # DDP exchanges only once some gradient has come.
            nothing = 0 * self.gradients.parameters[0].sum()
        self.backward(nothing, 1, math.nan, count)

    @property
    def lockstep(self) -> dist.ProcessGroup | None:
        """The workers that shard the model with this one, and so make each pass together."""
        return self.mirror.lockstep

    @property
    def has_unsummed_gradients(self) -> bool:
        return any(each.grad is not None for each in self.gradients.frozen)

    def on_commit(self, result: StepResult) -> None:
        super().on_commit(result)
        if self.own_buffers_by and (names := self.buffers.overruled):
            self._refuse_own_buffers(min(names))

    def _refuse_own_buffers(self, name: str) -> None:
        why = f"{name} differs between workers, and the job gives all of them rank 0's buffers"
        refuse(self.own_buffers_by, self.own_buffers_by, f"{why}: leave that option out")

    def note_for_checkpoint(self) -> bytes:
        """On all ranks, as the trainer writes one of its own. `join` takes it back."""
        with self.holding.set_aside():
            return self.make_note(self.has_group)

    def join(self, has_own_checkpoint: bool = False, note: bytes = b"") -> None:
        """The hooks that begin a run then see the weights that it begins with."""
        if has_own_checkpoint and self.progress.step:
            raise InputError("resume from COTUNE_RESUME or from the trainer's checkpoint, not both")
        was_replaced = self.has_new_weights  # By an export's, over those of the trainer's own.
        self.take_up_note(note)
        super().join()
        if has_own_checkpoint and not self.progress.step and (was_replaced or self.has_new_weights):
            raise InputError(_OTHER_START)
        if self.has_group and not (self.progress.step or self.is_sharded):
            self._share_weights()

    def _share_weights(self) -> None:
        """As DDP does, before any hook can copy them. The job would only at its first step."""
        if not (differing := differing_by_rank(self.model)):
            return
        for name in sorted(differing.keys() & dict(self.model.named_buffers())):
            self._refuse_own_buffers(name)
        take_from_rank_0(differing.values())
        super().join()  # It notes the weights that it would save.

    @property
    def batches_done(self) -> int:
        """Of this epoch, in micro-batches a worker."""
        return self.progress.position // self.data.span(1)

    def start_at(self, steps: int, epoch: int, batches_done: int) -> None:
        """For a new job, if model, optimizer and scheduler hold a trainer's own checkpoint."""
        progress, batches = self.progress, self.data
        self.move_to(steps, epoch)
        if batches_done:
            with fork_rng(devices=[]), swapped(batches, keeps_marks=False):  # No step is open.
                batches.seek(epoch, 0)  # Draws the order in which to skip.
            batches.load_state_dict(batches.state_dict())
            progress.position = batches.span(batches_done)

    def end_epoch(self) -> None:
        """Drops the rest of the epoch. Call it between steps, on every rank."""
        self.drop_copy()
        # The last step of a whole epoch carries these. Stock Accelerate broadcasts them too.
        if self.has_group and (generators := self.data.offer()):
            self.data.adopt(rank_0s(generators))
        self.progress.pass_data(0, epoch_ends=True)
        self.progress.finished |= self.goal.met(self.progress)

    @property
    def global_step(self) -> int:
        """In the first launch's batches, as hooks keep such counts, and name files by them."""
        progress, most = self.progress, self.goal.max_steps
        steps = int(progress.in_first_batches(progress.batches_seen))
        return max(steps, self.max_steps or 0) if most and progress.own_steps >= most else steps

    @property
    def max_steps(self) -> int | None:
        """As `global_step` counts."""
        most = self.goal.max_steps
        return most and math.ceil(self.progress.in_first_batches(most))

    @property
    def size_ratio(self) -> float:
        """This launch's batch over the one that `global_step` counts."""
        return round(self._batch_ratio * self.progress.first_scale, 9)

    def horizon(self, steps: float, for_schedule: bool) -> int | None:
        """The job's end, if its epochs have so many of this launch's steps. None if it has none."""
        end = min(steps * self._batch_ratio, self.goal.max_steps or math.inf)
        if math.isinf(end):
            return None
        return math.ceil(round(end, 4) if for_schedule else self.progress.in_first_batches(end))

    @property
    def _batch_ratio(self) -> float:
        """This launch's batch over the one that the schedule counts in."""
        own = self.rates.own_batch
        return own / (self.progress.schedule_batch or own)

    def overhear(self, held_out_loss: Any) -> None:
        """What the trainer's own evaluation gave, if it gave that."""
        if self.held_out_target is not None and held_out_loss is not None:
            self.report(held_out_loss)

    def fill_gradients(self, skipped: StepResult) -> None:
        """A stock trainer's hooks hear of every step, and may count on its gradients."""
        for parameter in self.gradients.parameters:
            parameter.grad = torch.full_like(parameter, math.nan if skipped.non_finite_ranks else 0)

    def begin_training(self, hooks_lag: Callable[[], bool]) -> AbstractContextManager[None]:
        """Call it on all ranks together. In what it gives, no collective waits in vain.

        `hooks_lag` while some have yet to hear of the last step. Only a snapshot is then saved.
        """
        self.boundary.pending = lambda: "end the step in a hook" * hooks_lag()
        return interruptible_collectives(self.peers) if self.has_group else nullcontext()


class _BookedAs(torch.autograd.Function):
    @staticmethod
    def forward(_: Any, loss: Tensor, value: float) -> Tensor:
        return torch.full_like(loss, value, dtype=torch.float64)

    @staticmethod
    def backward(_: Any, *gradients: Tensor) -> tuple[Tensor, None]:
        return gradients[0], None


def differing_by_rank(model: torch.nn.Module) -> dict[str, Tensor]:
    """Of its parameters and buffers. Call it on all ranks."""
    tensors = dict(chain(model.named_parameters(), model.named_buffers()))
    digests = [tuple(map(digest, tensors.values()))] * dist.get_world_size()
    dist.all_gather_object(digests, digests[0])
    by_tensor = zip(tensors.items(), zip(*digests, strict=True), strict=True)
    return dict(named for named, by_rank in by_tensor if len(set(by_rank)) > 1)


def new_store() -> Store:
    """Call it on all ranks together. The process group's own may outlive a launch."""
    return PrefixStore(rank_0s(f"cotune-{uuid4()}"), _get_default_store())


def rank_0s(own: T) -> T:
    dist.broadcast_object_list(held := [own])
    return held[0]


def take_from_rank_0(tensors: Iterable[Tensor]) -> None:
    for tensor in tensors:
        dist.broadcast(whole := tensor.detach().contiguous(), 0)
        tensor.detach().copy_(whole)


def has_own_hook(owners: Iterable[object], hook: str, library: str) -> bool:
    """Whether one of them has it from elsewhere than the library."""
    homes = (getattr(getattr(owner, hook), "__module__", None) or "" for owner in owners)
    return any(home.partition(".")[0] != library for home in homes)


def require_tested_version(library: str) -> None:
    """The trainers override private methods. The extra of the library's name holds the range."""
    for requirement in map(Requirement, metadata.requires("cotune") or ()):
        in_extra = requirement.marker and requirement.marker.evaluate({"extra": library})
        if in_extra and requirement.name == library:
            found = metadata.version(library)
            if not requirement.specifier.contains(found, prereleases=True):
                wanted = f"{library}{requirement.specifier}"
                raise InputError(
                    f"cotune.{library} does not work with {library} {found}: pip install '{wanted}'"
                )


def is_asked_for() -> bool:
    """If not, the library's own loop runs. That could not resume from an export."""
    # Else the launch may be of a kind that only the library knows.
    if "COTUNE_POD" in os.environ and not (ticket_path(os.environ) or is_disabled(os.environ)):
        # Where Lightning starts the processes itself, it sets no RANK.
        lacks_rank = "WORLD_SIZE" in os.environ and not dist.is_initialized()
        Launch.read({"RANK": "0", **os.environ} if lacks_rank else os.environ).ticket_file()
    return bool(ticket_path(os.environ) or os.environ.get("COTUNE_RESUME"))


def place_as_torchrun() -> None:
    """The libraries read torchrun's variables, of which other launchers set few or none."""
    if ticket_path(os.environ) and "LOCAL_RANK" not in os.environ:
        with suppress(InputError):  # The job will say so.
            for name, value in Launch.read(os.environ).as_torchrun().items():
                os.environ.setdefault(name, str(value))


def require_same_workers(workers: int, remedy: str) -> None:
    launched = Launch.read(os.environ).workers
    if workers != launched:
        raise InputError(
            f"{launched} workers were started, but the trainer has {workers}: {remedy}"
        )


def refuse(name: str, is_asked: object, why: str) -> None:
    if is_asked:
        raise InputError(f"{name} is not supported: {why}")
