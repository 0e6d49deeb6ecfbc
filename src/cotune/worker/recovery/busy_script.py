"""How long a signal's save waits for a busy script, before it takes that script's snapshot.

A script that has none is left out, if others can do without it. journal/saving-at-boundaries.md
has the reasons.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any, NamedTuple

from cotune.worker.context import Context
from cotune.worker.core.round_messages import Start
from cotune.worker.rounds import Rounds
from cotune.worker.trainer import Snapshot, TakesRoom, TakesSnapshots, is_in_step

# Shares of the grace: for code that a relaunch would repeat, and for a script with no snapshot.
# The first is below the share after which that snapshot is stashed, so no stash is of another.
_REPEATED_SHARE, _PATIENT_SHARE = 0.1, 0.5
# What follows `step_done` is in no snapshot, so it has all the time that the save can spare.
_SAVING_S, _SAVING_RATE = 4.0, 25e6
# For a rank to stash its own part.
_LAST_S = 2.0
_LOOK_S = 0.1


class Busy(NamedTuple):
    """The script has not come back in time."""

    snapshot: Snapshot | None


class BusyScript:
    def __init__(self, context: Context) -> None:
        self._context, self._holdings = context, context.holdings
        trainer, self._grace = context.trainer, context.placement.grace
        self._script = trainer if isinstance(trainer, TakesSnapshots) else None

    def snapshot(self) -> Snapshot | None:
        return self._script.claim_snapshot() if self._script else None

    def patience_s(self, can_save: bool) -> float:
        """How long a signal's save waits for a live rank. `can_save`: it could do without it."""
        return _PATIENT_SHARE * self._grace if can_save else self._longest_wait_s

    @property
    def has_whole_step(self) -> bool:
        return not self._script or self._is_back or self._has_left or bool(self.snapshot())

    def may_stay_away(self, start: Start) -> bool:
        """Only from a generation that saves, and in which this rank need load nothing."""
        live, carried = self._holdings.live, start.carried
        if not (self._script and start.saving and live and carried and carried.shards is None):
            return False
        holds_it = live.position == carried.position and live.apart <= carried.apart
        return holds_it and bool(self._context.slices or not any(start.sources))

    @contextmanager
    def calling(self, rounds: Rounds, is_finished: bool) -> Iterator[None]:
        """Around the wait for the other ranks. They hear when this one could do without them."""

        async def call() -> None:
            while not self._has_waited(_PATIENT_SHARE * self._grace):
                await asyncio.sleep(_LOOK_S)
            rounds.hurry(self._context.placement.pod)

        with ExitStack() as stack:
            if is_finished:
                stack.callback(self._context.tasks.start(call()).cancel)
            yield

    async def for_save(
        self, work: Coroutine[Any, Any, None], start: Start, rounds: Rounds
    ) -> Busy | None:
        """Awaits work that needs the script, unless the save must do without that."""
        context, is_apart = self._context, bool(start.carried and start.carried.pods)

        sizes = Counter(start.pods[rank] for rank in start.participants)
        # Its pod's collectives can never end, and another pod has all the slices.
        is_stranded = sizes[context.placement.pod] < context.slices <= max(sizes.values())

        def is_over(snapshot: Snapshot | None) -> bool:
            can_go = snapshot or (self._script and self._script.can_be_left_out)
            is_stuck = is_stranded and can_go and is_in_step(context.trainer)
            if is_stuck or (snapshot and snapshot.is_repeated):
                return self._has_left or self._has_waited(_REPEATED_SHARE * self._grace)
            if snapshot and (is_stranded or is_in_step(context.trainer)):  # It may never come back.
                return self._has_left or self._has_waited(_PATIENT_SHARE * self._grace)
            if snapshot:
                return self._has_left or self._has_waited(self._longest_wait_s)
            if not (self._script and self._script.can_be_left_out):
                return False
            is_spared = context.placement.pod in rounds.hurried if is_apart else rounds.hurried
            has_time = context.slices and not self._has_waited(self._longest_wait_s)
            return self._has_left or bool(is_spared and (is_stranded or not has_time))

        return await self._unless(is_over, work)

    async def for_stash(self, work: Coroutine[Any, Any, None]) -> Busy | None:
        """No rank knows what the others stash, so each takes its snapshot if it has one."""

        def is_over(snapshot: Snapshot | None) -> bool:
            is_late = self._holdings.was_left_out or self._has_waited(self._grace - _LAST_S)
            return bool(snapshot) or self._has_left or (is_late and not self._is_back)

        return await self._unless(is_over, work)

    async def _unless(
        self, is_over: Callable[[Snapshot | None], bool], work: Awaitable[None]
    ) -> Busy | None:
        if not self._script:
            await work
            return None
        task = asyncio.ensure_future(work)
        try:
            while not task.done():
                if is_over(snapshot := self.snapshot()):
                    return Busy(snapshot)
                await asyncio.wait([task], timeout=_LOOK_S)
            task.result()
            return None
        finally:
            task.cancel()

    @property
    def _has_left(self) -> bool:
        return bool(self._script and self._script.has_left)

    @property
    def _is_back(self) -> bool:
        return bool(self._script and self._script.is_serving)

    @property
    def _longest_wait_s(self) -> float:
        trainer = self._context.trainer
        size = trainer.state_bytes if isinstance(trainer, TakesRoom) else 0
        return max(_PATIENT_SHARE * self._grace, self._grace - _SAVING_S - size / _SAVING_RATE)

    def _has_waited(self, seconds: float) -> bool:
        """Since any rank's signal. A save for a second launch waits for as long as it takes."""
        now = asyncio.get_running_loop().time()
        began = self._holdings.signals_began_at, self._holdings.departure_began_at
        return any(seconds <= now - at < self._grace for at in began)
