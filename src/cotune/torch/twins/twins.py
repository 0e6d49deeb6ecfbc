"""A worker's twins: one for each rank whose gradient it is to predict.

The worker's own step is a plain sum's, to the bit. A prediction is used only if its hash is that of
the rank's own gradient. So a twin may be stale, wrong or dead, and that costs only time.
"""

import asyncio
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np
from torch import Tensor

from cotune.core.configuration import Setting
from cotune.core.gradients import Floats
from cotune.torch.containment import Copy, holding_signals, why_impossible
from cotune.torch.generators import States
from cotune.torch.learner import Learner
from cotune.torch.tensors.buffers import Value
from cotune.torch.twins import room
from cotune.torch.twins.process import Process, Weights
from cotune.torch.twins.twin import Answer, Order, Twin
from cotune.worker.predictions import FOR_GOOD

# A twin is given up after this many seconds, and this many times its worker's own passes.
_PATIENCE_S, _PATIENCE = 3.0, 8
# Twins that go stale twice within so many steps are forked for each step, for at least so many.
_STALE_WITHIN, _FRESH_STEPS = 12, 256
_ENDED = "a twin ended in its pass, as at an error, a `break` or a write to a file"
_HUNG = "a twin hung in its pass, as it would if that waits for another thread or process"
# A rank's hint if it has no micro-batch. Any other holds the states that its twins lack.
_IDLE = b"\0"
_decode = msgspec.msgpack.Decoder(States).decode


@dataclass
class _Forked:
    process: Process
    # As it was last told them.
    buffers: Mapping[str, Value]
    is_busy: bool = False
    is_new: bool = True


class Twins:
    """A step is `begin` and `end` on the script's thread, and then `predict` in the step loop.

    On that thread signals are held back, or a handler's exception would pass for a twin's failure.
    """

    def __init__(self, learner: Learner[Any]) -> None:
        self._learner = learner
        self._forked: dict[int, _Forked] = {}
        # By rank, the last twin that was killed. It takes a while to give its memory back.
        self._killed: dict[int, Copy | None] = {}
        self._weights: Weights | None = None
        # Steps: this worker's first, and the last for which it was denied a twin.
        self._first_step: int | None = None
        self._denied_at = -2
        self._opening_bytes = room.peak_bytes()
        # The twins serve only the step that this describes.
        self._due: object = None
        self._order: Order | None = None
        # Steps: of the last fork, of the last miss by an older twin, and from which twins may last.
        self._forked_at, self._stale_at, self._lasting_from = 0, -_STALE_WITHIN, 0
        # By rank, its generators before its next passes; and this rank's, as others hold them.
        self._theirs: dict[int, States] = {}
        self._told: States = {}
        self._before: States | None = None
        self._had_hints = self._has_answered = self.has_missed = False
        self._began_at = self._passes_s = 0.0
        # Why the last prediction was lacking.
        self.trouble = ""

    def begin(self, setting: Setting, moving: Sequence[Tensor], may_write: bool) -> Twin | None:
        """Before a step's first micro-batch is loaded. It returns a twin only in that twin.

        `moving` are the untrained weights that training changes. Passes `may_write` to any weights.
        """
        return holding_signals(lambda: self._begin(setting, moving, may_write))

    def _begin(self, setting: Setting, moving: Sequence[Tensor], may_write: bool) -> Twin | None:
        learner, progress = self._learner, self._learner.state.progress
        # Much of what a script changes between steps, it changes once an epoch.
        course = progress.epoch, learner.assignment.predicts, len(moving), may_write
        if self.has_missed and progress.step > self._forked_at + 1:
            if progress.step < self._stale_at + _STALE_WITHIN:
                self._lasting_from = progress.step + max(_FRESH_STEPS, progress.step)
            self._stale_at = progress.step
        if self.has_missed or self._due != (progress.step, course):
            self.close()
        self._due, self._before = (progress.step + 1, course), learner.batches.states()
        self._began_at, self.trouble, buffers = time.monotonic(), "", learner.buffers.present()
        try:
            if learner.assignment.predicts and not self._weights:
                self._weights = Weights([*learner.gradients.parameters, *moving], may_write)
            if self._weights and (twin := self._fork(self._weights, buffers)):
                return twin
        except Exception as error:  # As for a kind of tensor that cannot be copied.
            self.close()
            self._deny(f"no twin could be forked: {error}")
        scaler = learner.loss_scale.scaler.state_dict() if learner.loss_scale.scaler else {}
        assignment = msgspec.structs.replace(learner.assignment, spec=None)
        must_hear = self._order and self._order.heard
        self._order = Order(setting, assignment, progress, scaler, buffers, learner.heard, {})
        self._start_ahead(0 if must_hear else room.passes_at_once() - 1)
        return None

    @property
    def copies(self) -> Mapping[Tensor, Tensor]:
        """Of the weights as the step under way began, if no twin can write to them."""
        is_current = self._forked and self._before is not None
        return self._weights.unwritten if self._weights and is_current else {}

    def end(self, has_passed: bool, are_in_doubt: bool) -> bytes:
        """After the last pass. It returns the hint for this rank's twins, which may have died."""
        data, before, self._before = self._learner.batches, self._before, None
        if self._first_step is None:
            self._first_step = self._learner.state.progress.step
        if before is None:  # The step is of another kind, or the script has not entered its loop.
            self.close()
            return _IDLE * self._learner.assignment.twinned
        self._passes_s, before = time.monotonic() - self._began_at, data.first_states() | before
        moved = dict(data.states().items() - before.items())
        needed = (moved.keys() | self._told) & before.keys()
        untold = {name: before[name] for name in needed if before[name] != self._told.get(name)}
        self._told |= untold | moved
        self._had_hints |= bool(untold)
        holding_signals(lambda: self._start_ahead(room.passes_at_once()))
        hint = {name: before[name] for name in needed} if are_in_doubt else untold
        return (msgspec.msgpack.encode(hint) if hint else b"") if has_passed else _IDLE

    async def predict(self, hints: Mapping[int, bytes]) -> dict[int, Floats]:
        """By rank. One whose twin has failed is left out."""
        found, self._had_hints = {}, False
        for rank, hint in hints.items():
            states = _decode(hint) if hint not in (b"", _IDLE) else {}
            held = self._theirs.get(rank, {})
            is_news, self._theirs[rank] = bool(states.items() - held.items()), held | states
            self._had_hints |= is_news
            # One that has begun has drawn from the wrong states, and must do its passes again.
            is_wrong = is_news and rank in self._forked and self._forked[rank].is_busy
            if is_wrong and await self._answer(rank) and not self._is_ready(self._forked[rank]):
                self._drop(rank, _ENDED)
        for rank, hint in hints.items():
            self._start(room.passes_at_once(), among=[it for it in hints if it not in found])
            if rank in self._forked and (answer := await self._answer(rank)):
                found[rank] = self._forked[rank].process.gradient
                self._theirs[rank] |= answer.states
                if answer.peak_bytes > room.GROWTH * room.peak_bytes():
                    self._drop(rank)  # It may add to a list that the script empties between steps.
            elif hint == _IDLE:
                found[rank] = np.zeros_like(self._learner.gradients.local)
        if not self._forked:
            self._weights = None  # Memory may be short, and the update is yet to come.
        return found

    def close(self) -> None:
        for rank in [*self._forked]:
            self._drop(rank)
        self._weights = self._due = None
        self._told = dict.fromkeys(self._told, b"")
        self._had_hints, self.has_missed = True, False

    def _fork(self, weights: Weights, buffers: Mapping[str, Value]) -> Twin | None:
        """Any that are lacking, and gives all the step's weights."""
        gradients, step = self._learner.gradients, self._learner.state.progress.step
        for rank in self._learner.assignment.predicts:
            twin = self._forked.get(rank)
            if twin and (step < self._lasting_from or not self._is_ready(twin)):
                self._drop(rank)
            if rank not in self._forked and self._has_memory():
                if (process := Process(weights, len(gradients.local))).is_copy:
                    return Twin(self._learner, rank, process, weights)
                self._forked[rank], self._forked_at = _Forked(process, buffers), step
        if self._forked:
            weights.publish()
        return None

    def _is_ready(self, twin: _Forked) -> bool:
        """One that has failed since its last answer can still be replaced."""
        try:
            is_idle = not (twin.is_busy or twin.is_new or twin.process.receive())
            return is_idle and not twin.process.has_stirred()
        except OSError:
            return False

    def _has_memory(self) -> bool:
        new = self._learner.assignment.predicts
        count = sum(it not in self._forked or self._forked[it].is_new for it in new)
        has_stepped = self._first_step not in (None, self._learner.state.progress.step)
        given = self._learner, count, None if has_stepped else self._opening_bytes
        if _lack_of_memory(*given):
            while self._killed:
                if copy := self._killed.popitem()[1]:
                    copy.await_end(_PATIENCE_S)
            if why := _lack_of_memory(*given):
                self._deny(why)
                return False
        return True

    def _deny(self, why: str) -> None:
        """It may be by chance once, as while others load a state, or after twins have worked."""
        step = self._learner.state.progress.step
        is_again = self._denied_at == step - 1 and not self._has_answered
        is_final = is_again or self.trouble.startswith(FOR_GOOD) or bool(why_impossible())
        self.trouble, self._denied_at = FOR_GOOD * is_final + why, step

    def _start_ahead(self, most: int) -> None:
        """Unless hints are likely, as a pass that is made twice would upset a script's counts."""
        has_drawn = any(self._told.get(n, it) != it for n, it in (self._before or {}).items())
        self._had_hints |= has_drawn
        if not self._had_hints:
            self._start(most, among=[*self._forked])

    def _start(self, most: int, among: Sequence[int]) -> None:
        """Those of the first so many that are not at work yet."""
        for rank in [it for it in among if it in self._forked][:most]:
            twin, order = self._forked[rank], self._order
            if twin.is_busy or not order:
                continue
            if twin.is_new and not self._has_memory():  # A first pass has shown what it takes.
                self._drop(rank)
                continue
            changed = {
                n: it for n, it in order.buffers.items() if not it.equals(twin.buffers.get(n))
            }
            twin.buffers, twin.is_busy, twin.is_new = order.buffers, True, False
            try:
                twin.process.send(
                    order._replace(buffers=changed, states=self._theirs.get(rank, {}))
                )
            except OSError:
                self._drop(rank, _ENDED)

    async def _answer(self, rank: int) -> Answer | None:
        twin = self._forked[rank]
        try:
            async with asyncio.timeout(_PATIENCE_S + _PATIENCE * self._passes_s):
                await twin.process.has_sent()
            answer: Answer = twin.process.receive()
        except OSError as error:
            self._drop(rank, _HUNG if isinstance(error, TimeoutError) else _ENDED)
            return None
        twin.is_busy, self._has_answered = False, True
        return answer

    def _drop(self, rank: int, why: str = "") -> None:
        self._killed[rank] = self._forked.pop(rank).process.kill()
        self.trouble = why or self.trouble


def lack_of_memory(learner: Learner[Any]) -> str:
    """Why a job that has yet to begin could not have one twin. Empty if it could."""
    return _lack_of_memory(learner, 1, room.peak_bytes())


def _lack_of_memory(learner: Learner[Any], twins: int, opening: int | None) -> str:
    optimizer = learner.updater.schedule.optimizer
    return room.lack_of_memory(twins, learner.gradients, optimizer, learner.workers, opening)
