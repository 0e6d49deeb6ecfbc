"""Lets all of a pod's workers do a piece of work, or none.

A sharded pass or update waits in collectives for all of them. But a generation may end just as
some have been given that work and others not, and its own connections end with it.
journal/sharded-pods.md has the options.
"""

import asyncio
import time
from collections.abc import Callable
from concurrent.futures import Future
from queue import SimpleQueue
from threading import Thread

import torch
import torch.distributed as dist

from cotune.core.errors import CotuneError

_TURNS_IN_A_GENERATION, _CLOSED = 1 << 36, 1 << 62
_CLOSING_S, _LOOK_S = 2.0, 0.005
_BROKEN = "its pod has lost a worker, which no process group can take back: launch all again"

_last_tensors: list[torch.Tensor] = []


class Lockstep:
    """Workers tell each other how far they are, as one number, until they agree or one is ahead."""

    def __init__(self, group: dist.ProcessGroup, on_break: Callable[[Exception], object]) -> None:
        self._group, self._on_break, self._furthest = group, on_break, 0
        self._calls: SimpleQueue[tuple[int, Future[bool] | None]] = SimpleQueue()
        self._thread = Thread(target=self._serve, name="cotune-lockstep", daemon=True)
        self._thread.start()

    def meet(self, generation: int, turn: int) -> asyncio.Future[bool]:
        """Whether all have come to this turn. They all get the same answer."""
        (answer := Future[bool]()).set_running_or_notify_cancel()
        self._calls.put((generation * _TURNS_IN_A_GENERATION + turn, answer))
        return asyncio.wrap_future(answer)

    def leave(self, generation: int) -> None:
        self._calls.put(((generation + 1) * _TURNS_IN_A_GENERATION - 1, None))

    def close(self) -> None:
        """Leaves no collective open, which would hold up the end of the process."""
        self._calls.put((_CLOSED, Future()))
        self._thread.join(_CLOSING_S)

    def _serve(self) -> None:
        place = 0
        while place != _CLOSED:
            place, answer = self._calls.get()
            have_met = False
            try:
                while self._furthest <= place and not (have_met := self._tell(place)) and answer:
                    pass
            except RuntimeError:
                self._furthest = _CLOSED + 1
                self._on_break(CotuneError(_BROKEN))
            if answer:
                answer.set_result(have_met)

    def _tell(self, place: int) -> bool:
        ends, options = torch.tensor([place, -place]), dist.AllreduceOptions()
        options.reduceOp = dist.ReduceOp.MAX  # type: ignore[assignment]
        work = self._group._get_backend(ends.device).allreduce([ends], options)  # type: ignore[attr-defined]
        if place == _CLOSED:
            # A thread that wants the interpreter from native code as that ends aborts the process.
            # So this one waits outside, and gloo's own is not left to free the tensor.
            _last_tensors.append(ends)
            while not work.is_completed():
                time.sleep(_LOOK_S)
        work.wait()
        self._furthest, behind = ends.tolist()
        return bool(self._furthest == -behind)
