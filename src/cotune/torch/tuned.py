"""Steps on a cluster. The step loop runs on a thread of its own, and calls the user's thread."""

import asyncio
import contextlib
import sys
from collections.abc import Awaitable, Callable, Mapping, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from queue import SimpleQueue
from threading import Thread
from typing import Any, TypeVar

from torch import Tensor

from cotune.core.configuration import Configuration, Setting
from cotune.core.gradients import Floats
from cotune.core.jobs import JobSpec
from cotune.torch import snapshots
from cotune.torch.learner import Learner
from cotune.torch.local import LocalSteps
from cotune.torch.updates import StepResult
from cotune.worker import run_worker
from cotune.worker.placement import Placement
from cotune.worker.trainer import Applied, Commit, Contribution, PodSeat, Sending

T = TypeVar("T")

# Of weights; the optimizer's state adds about twice that.
SHARD_BYTES = 32_000_000
CLOSING_S = 5.0
# Each socket call waits this long for a busy Python thread. At Python's default of 5 ms, an
# exchange beside a tokenizer takes ten times as long.
SWITCH_INTERVAL_S = 0.0005


@dataclass(frozen=True)
class _Compute:
    setting: Setting
    ready: Callable[[int], None]
    answer: Future[Contribution]


@dataclass(frozen=True)
class _Apply:
    commit: Commit
    # `Applied`, or under local steps what `apply_in_pod` gives.
    answer: Future[Any]


@dataclass(frozen=True)
class _Call:
    work: Callable[[], Any]
    answer: Future[Any]


@dataclass(frozen=True)
class _Ended:
    error: BaseException | None


_Request = _Compute | _Apply | _Call | _Ended


class _Trainer:
    """The step loop's `Trainer`. It only posts requests: no other thread touches the model."""

    def __init__(self, learner: Learner[Any]) -> None:
        self.requests: SimpleQueue[_Request] = SimpleQueue()
        self._learner = learner
        self.shapes = learner.gradients.shapes
        self.local = LocalSteps(learner)
        self.in_pod = self.local.in_pod
        self._own_step = 0
        self._shared_shards = min(learner.workers, 1 + self.gradient.nbytes // SHARD_BYTES)
        self.shards = self._shared_shards + 1
        # For a restart before the first checkpoint.
        self._start: Sequence[bytes] = learner.state.pack()

    @property
    def gradient(self) -> Floats:
        return self.local.arrays.gradient

    @property
    def result(self) -> Floats:
        return self.local.arrays.result

    async def accumulate(
        self, step: int, configuration: Configuration, ready: Callable[[int], None]
    ) -> Contribution:
        request = _Compute(configuration.setting, ready, Future())
        self.requests.put(request)
        return await asyncio.wrap_future(request.answer)

    async def apply(self, commit: Commit) -> Any:
        request = _Apply(commit, Future())
        self.requests.put(request)
        return await asyncio.wrap_future(request.answer)

    apply_in_pod = apply

    async def send(self, step: int, configuration: Configuration, seat: PodSeat) -> Sending:
        return await self._call(lambda: self.local.send(configuration.setting, seat))

    async def merge(self, commit: Commit) -> Applied:
        return await self._call(lambda: self.local.merge(commit))

    async def snapshot(self, shard: int) -> bytes:
        state = self._learner.state
        return await self._call(lambda: state.shared_shard(shard, self._shared_shards))

    async def own_part(self) -> bytes:
        state = self._learner.state
        self._own_step, part = await self._call(lambda: (state.saved_step, state.own_part()))
        return part

    def bundle(self, step: int, parts: Mapping[int, bytes]) -> bytes:
        """A checkpoint counts updates, and `step` counts rounds."""
        return snapshots.bundle(self._own_step, parts)

    async def restore(self, fetch: Callable[[int], Awaitable[bytes]] | None, shards: int) -> int:
        if fetch is None:
            packed = self._start
        else:
            packed = await asyncio.gather(*map(fetch, range(shards)))
            self._start = []
        await self._call(lambda: self._learner.restore(packed))
        await self._call(self.local.reset)
        return await self._call(self._learner.state.digest)

    async def offer_weights(self) -> None:
        await self._call(self._learner.offer_weights)

    async def adopt_weights(self) -> None:
        await self._call(self._learner.gradients.adopt_weights)

    async def offer_start(self) -> bytes | None:
        return await self._call(self._learner.offer_start)

    async def adopt_start(self, offer: bytes) -> int:
        await self._call(lambda: self._learner.adopt_start(offer))
        return await self._call(self._learner.state.digest)

    async def _call(self, work: Callable[[], T]) -> T:
        answer: Future[T] = Future()
        self.requests.put(_Call(work, answer))
        return await asyncio.wrap_future(answer)


class Tuned:
    def __init__(self, learner: Learner[Any], placement: Placement, spec: JobSpec) -> None:
        self._learner = learner
        trainer = _Trainer(learner)
        self._requests, self._local = trainer.requests, trainer.local
        self._unserved: _Request | None = None
        self._computing: _Compute | None = None
        self._stop: Future[None] = Future()
        self._thread = Thread(
            target=self._run, args=(placement, spec, trainer), name="cotune", daemon=True
        )
        sys.setswitchinterval(min(sys.getswitchinterval(), SWITCH_INTERVAL_S))
        self._thread.start()

    def next_step(self) -> Setting | None:
        while True:
            request, self._unserved = self._unserved or self._requests.get(), None
            if isinstance(request, _Ended):
                if request.error is not None:
                    raise request.error
                return None
            if not request.answer.set_running_or_notify_cancel():
                continue
            if isinstance(request, _Compute):
                self._computing = request
                return request.setting
            assert isinstance(request, _Call)
            try:
                request.answer.set_result(request.work())
            except Exception as error:  # It comes back as the end, once the others have heard.
                request.answer.set_exception(error)

    def backward(self, loss: Tensor, last: bool) -> None:
        assert self._computing is not None
        # A scaled gradient is final only once it has been unscaled.
        streams = last and not self._learner.loss_scale.scaler
        self._learner.gradients.backward(loss, self._computing.ready if streams else None)

    def end_backward(self) -> None:
        pass

    def commit(self, contribution: Contribution, setting: Setting) -> StepResult | None:
        assert self._computing is not None
        self._computing.answer.set_result(contribution)
        request = self._requests.get()
        if not isinstance(request, _Apply):
            self._unserved = request
            return None
        if not request.answer.set_running_or_notify_cancel():
            return None
        state = self._learner.state
        if setting.local_steps > 1:
            result = self._local.apply(request.commit, setting)
            request.answer.set_result(None if self._local.stepping else state.own_digest())
            return result
        result, signals = self._learner.apply(request.commit, setting)
        share = self._learner.updater.clipping.take_residual_share()
        finished, reached = state.progress.finished, self._learner.reached_target
        applied = Applied(signals, state.digest(), finished, reached=reached, residual_share=share)
        request.answer.set_result(applied)
        return result

    def close(self) -> None:
        self._stop.cancel()
        self._thread.join(CLOSING_S)

    def _run(self, placement: Placement, spec: JobSpec, trainer: _Trainer) -> None:
        async def until_stopped() -> None:
            work = asyncio.ensure_future(run_worker(placement, spec, trainer))
            asyncio.wrap_future(self._stop).add_done_callback(lambda _: work.cancel())
            with contextlib.suppress(asyncio.CancelledError):
                await work

        try:
            asyncio.run(until_stopped())
        except BaseException as error:
            self._requests.put(_Ended(error))
        else:
            self._requests.put(_Ended(None))
