"""The trainer's `training_step`, with its loss weighed as the stock loop would weigh it.

The stock loop tells the model the number of labels in the whole step, on all workers, which takes
an exchange. Here the model is told what that would be if all workers had as many as this one. If
it divides by that, the job weighs the micro-batch by its labels, and otherwise like any other.

Python code in a backward pass may add a gradient that does not come through the loss, or depend on
the loss's scale. Such a pass waits for the true number, and runs at the stock loop's own scale.
"""

import math
import sys
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from itertools import compress, zip_longest
from typing import Any

import torch
from torch import Tensor, nn
from torch.autograd.function import BackwardCFunction

from cotune.torch import Step
from cotune.torch.adapter import TrainerAdapter, refuse
from cotune.torch.tools import nodes_of, swapped
from cotune.transformers.counts import Counts
from cotune.transformers.trial import Trial


class Passes:
    def __init__(self, trainer: Any, model: nn.Module, epoch_batches: int) -> None:
        self._trainer, self._model, self._epoch_batches = trainer, model, epoch_batches
        args = trainer.args
        self._workers = args.world_size if args.average_tokens_across_devices else 1
        # None until a pass has shown it. Many models accept the number of labels, and ignore it.
        self._divides: bool | None = None
        self._counts = Counts() if self._workers > 1 else None
        self._has_own_backward = False
        # The number of the first micro-batch in the owner's step under way.
        self._first = 0
        # Of this worker's latest step: its operations, weighted losses and, by rank, input tokens.
        self.flops, self.tokens = 0.0, Counter[int]()
        self.losses: list[float] = []

    def run(self, job: TrainerAdapter, step: Step[Any]) -> Iterator[bool]:
        """Pauses before each of this rank's passes; or once, with False, if it has none."""
        trainer, own = self._trainer, self._trainer.args.gradient_accumulation_steps
        self._job, self.tokens, self.flops, self.losses = job, Counter({job.rank: 0}), 0.0, []
        # A worker with no batch must gather the same type as the others.
        trainer.current_flos = float(trainer.current_flos)
        batches = max(1, min(own, self._epoch_batches - job.batches_done // own * own))
        self._step, step.mirror.holders = step, [trainer]
        if step.is_twin:
            self._counts = None
        if self._counts:
            self._counts.begin(job.progress.step)
        if not step.peek_at(job.rank, 1):
            yield False
        while step.has_more:
            loaded = {rank: step.peek_at(rank, own) for rank in step.mirror.lane}
            groups = {rank: self._group(it, batches) for rank, it in loaded.items() if it}
            self._first, labels = step.given, groups[job.rank][0][1] if job.rank in groups else None
            if self._counts and not step.trial:  # A copy of the process shares its connection.
                is_all = sum(map(len, groups.values())) == len(step.loaded)
                self._counts.post(float(labels or 0), is_all and step.taken >= step.micro_batches)
            for row in zip_longest(*groups.values()):
                if job.rank in compress(groups, row):
                    yield True
                for inputs, labels, share, whole in filter(None, row):
                    trainer.current_gradient_accumulation_steps = whole
                    step.next_batch()
                    is_last = step.is_last if step.mirror.is_on else not step.has_more
                    trainer.accelerator.sync_gradients = is_last
                    with swapped(trainer, **{"log": _unheard} if step.is_replica else {}):
                        self._pass(inputs, labels, share, whole)
                    step.mirror.end_pass()
                    self._count(inputs)
        if self._counts and not step.trial:
            self._counts.end()

    def _group(self, loaded: Sequence[Any], batches: int) -> list[tuple[Any, Any, Any, int]]:
        """The arguments of each `_pass`, for one rank's batches in one of the owner's steps."""
        group, labels, shares = self._prepare(loaded)
        if self._step.is_own:
            batches = len(loaded)
        elif labels is not None:
            labels = labels * (batches / len(loaded))
        return [(it, labels, share, batches) for it, share in zip(group, shares, strict=True)]

    def _prepare(self, loaded: Sequence[Any]) -> tuple[list[Any], Any, Sequence[float | None]]:
        """The inputs, their labels' number, and each one's share if that lacks other workers'."""
        trainer, device = self._trainer, self._trainer.args.device
        gathered: list[float] = []

        def gather(value: Tensor) -> Tensor:
            if isinstance(value, Tensor):
                gathered.append(float(value.sum()))
            return value

        with swapped(trainer.accelerator, **{"gather": gather} if self._workers > 1 else {}):
            group, labels = trainer.get_batch_samples(iter(loaded), len(loaded), device)
            if labels is None or not gathered:
                return group, labels, [None] * len(loaded)
            # It may have been kept from being 0.
            is_sum = any(abs(float(labels) - each) <= 1 for each in gathered)
            why = "workers learn each other's numbers only after a step: return accelerator.gather"
            refuse("this count of num_items_in_batch", not is_sum, f"{why}(own_count).sum()")
            shares = [float(trainer._get_num_items_in_batch([it], device) or 0) for it in group]
        if not math.isclose(sum(shares), float(labels)):  # A subclass counts in its own way.
            shares = [float(labels) / len(loaded)] * len(loaded)
        return group, labels, shares

    def _pass(self, inputs: Any, labels: Any, share: float | None, batches: int) -> None:
        if share is None:  # The model is told the truth.
            if not self._train(inputs, labels, lambda loss: self._add(loss, batches, 1)):
                self._job.pass_over(1)
            return
        # An integer, as stock's is: FSDP2 would cast a float to its own precision.
        told, pod = torch.tensor(max(1, round(float(labels))) * self._workers), self._job.lockstep
        trial = Trial(told, pod) if self._divides is None and (share or pod) else None

        def backward(loss: Tensor) -> None:
            if trial:
                self._divides = trial.divides(loss, lambda other: self._try(inputs, other))
            if self._divides is False:
                self._add(loss, batches, 1)
            elif total := self._true_count(loss):
                loss = loss * (float(told) / total)
                # With no label there is no loss, and a job passes over a loss of 0.
                self._add(loss, total / self._workers, share, least=sys.float_info.min)
            else:
                self._add(loss, float(told) / self._workers, share)

        with self._noting_hooks(), trial or nullcontext():
            has_passed = self._train(inputs, trial.watched if trial else told, backward)
        if not has_passed:
            self._job.pass_over(1 if self._divides is False else share)

    def _true_count(self, loss: Tensor) -> float | None:
        """If the pass needs it."""
        if not self._has_own_backward:
            self._has_own_backward = any(isinstance(it, BackwardCFunction) for it in nodes_of(loss))
        step, totals = self._step, self._step.heard
        if self._has_own_backward and self._counts and not (totals.get(self._first) or step.trial):
            totals[self._first] = self._counts.total(lambda: step.is_aborted)
        return totals.get(self._first)

    @contextmanager
    def _noting_hooks(self) -> Iterator[None]:
        """A graph does not show the hooks on its tensors."""
        stock = Tensor.register_hook

        def register_hook(tensor: Tensor, hook: Any) -> Any:
            self._has_own_backward |= not tensor.is_leaf  # A parameter's acts alike on all workers.
            return stock(tensor, hook)  # type: ignore[no-untyped-call]

        Tensor.register_hook = register_hook  # type: ignore[method-assign]
        try:
            yield
        finally:
            Tensor.register_hook = stock  # type: ignore[method-assign]

    def _add(self, loss: Tensor, weight: float, count: float, least: float = 0.0) -> None:
        weighed = loss.item() * weight or least
        self._job.backward(loss, weight, weighed, count)
        if not self._step.is_replica:
            self.losses.append(weighed if count else 0.0)

    def _train(self, inputs: Any, labels: Any, backward: Callable[[Tensor], None]) -> bool:
        """Whether there was a backward pass."""
        has_passed = False

        def noted(loss: Tensor, **_: Any) -> None:
            nonlocal has_passed
            has_passed = True
            backward(loss)

        with swapped(self._trainer.accelerator, backward=noted):
            self._trainer.training_step(self._model, inputs, labels)
        return has_passed

    def _try(self, inputs: Any, labels: Tensor) -> float:
        """The loss of a pass that leaves no trace in the model."""
        losses: list[float] = []
        buffers = [(buffer, buffer.clone()) for buffer in self._model.buffers()]
        self._train(inputs, labels, lambda loss: losses.append(loss.item()))
        for buffer, before in buffers:
            buffer.data = before  # The pass under way must not see that it was written to.
        return sum(losses)

    def _count(self, inputs: Any) -> None:
        trainer, step = self._trainer, self._step
        if not step.is_replica:
            self.flops += float(trainer.floating_point_ops(inputs))
        if trainer.args.include_num_input_tokens_seen != "no":
            with (
                swapped(trainer.accelerator, gather=_own),
                swapped(trainer.state, num_input_tokens_seen=0),
            ):
                trainer._track_num_input_tokens(inputs)
                rank = step.mirror.place_of(step.given - 1) if step.is_replica else self._job.rank
                self.tokens[rank] += trainer.state.num_input_tokens_seen


def _unheard(*_: object, **__: object) -> None:
    """The rank that owns the batch logs it."""


def _own(value: Tensor) -> Tensor:
    return value
