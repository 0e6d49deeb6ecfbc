"""Steps on a cluster. The step loop posts requests, which the user's thread serves."""

import asyncio
import contextlib
import sys
import time
from asyncio import Future
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from queue import SimpleQueue
from typing import Any, TypeVar

from torch import Tensor

from cotune.codecs.streaming import Piece
from cotune.core.configuration import Configuration, Setting
from cotune.core.gradients import Floats
from cotune.core.jobs import JobSpec
from cotune.torch.engines.preemption import Preemption
from cotune.torch.engines.shared_loop import SharedLoop
from cotune.torch.learner import Learner, Offer
from cotune.torch.methods.streamed import Streamed
from cotune.torch.methods.summed import apply_sum
from cotune.torch.saving import snapshots
from cotune.torch.update.tally import Tally
from cotune.torch.update.updater import StepResult
from cotune.worker import run_worker
from cotune.worker.core.handover import shard_count
from cotune.worker.membership.notice import Notice
from cotune.worker.placement import Placement
from cotune.worker.trainer import (
    ANY_STEP,
    Applied,
    Arrivals,
    Blob,
    Commit,
    Contribution,
    Fetch,
    Sending,
    Shift,
)

T = TypeVar("T")

CLOSING_S = 5.0
# The weights, two moments and a streaming pod's own weights; and some slack for the rest.
_COPIES_IN_A_STATE, _SLACK_BYTES = 4, 1 << 22
# A script may raise because another worker has died, just before torchrun ends this one.
SIGNAL_LAG_S = 0.5
# Each socket call waits this long for a busy Python thread. At Python's default of 5 ms, an
# exchange beside a tokenizer takes ten times as long.
SWITCH_INTERVAL_S = 0.0005


@dataclass(frozen=True)
class _Compute:
    setting: Setting
    shift: Shift
    ready: Callable[[int], None]
    answer: Future[Contribution]
    hear_early: Callable[[Contribution], None] | None


@dataclass(frozen=True)
class _Apply:
    """Part of the script's `commit`. The last part also gives the step's result."""

    work: Callable[[Setting], tuple[StepResult | None, Any]]
    answer: Future[Any]


@dataclass(frozen=True)
class _Call:
    work: Callable[[], Any]
    shift: Shift
    answer: Future[Any]


@dataclass(frozen=True)
class _Ended:
    error: BaseException | None


class _Released:
    """The job is saved, or waiting for that is of no more use."""


_Request = _Compute | _Apply | _Call | _Ended


class _Trainer:
    """The step loop's `Trainer`. It only posts requests: no other thread touches the model."""

    def __init__(self, learner: Learner[Any], pod: int) -> None:
        self.requests: SimpleQueue[_Request | _Released] = SimpleQueue()
        self._learner = learner
        self.shapes = learner.gradients.shapes
        self.alternates = learner.gradients.alternates
        self.paired = learner.gradients.halves.paired
        self.streamed, self.measured = Streamed(learner, pod), learner.gauges.add
        self._own_step, self.state_bytes = (
            0,
            _COPIES_IN_A_STATE * self.gradient.nbytes + _SLACK_BYTES,
        )
        self._shared_shards = shard_count(learner.workers, self.gradient.nbytes)
        self.shards = self._shared_shards + 1
        self.elastic, self._shift = learner.batches.elastic, learner.shift
        self._keepsake: bytes | None = None
        self._order_kept: object = None
        self._hear_early: Callable[[Contribution], None] | None = None
        # For a restart before the first checkpoint.
        self._start: snapshots.Spilled | None = None

    @property
    def gradient(self) -> Floats:
        return self._learner.gradients.local

    @property
    def result(self) -> Floats:
        return self._learner.gradients.summed

    @property
    def resizable(self) -> int:
        return self._learner.resizer.resizable

    def note_start(self) -> snapshots.Spilled:
        self._start = self._start or snapshots.Spilled(self._learner.state.pack())
        return self._start

    def assign(self, shift: Shift) -> None:
        self._shift = shift

    def foretell(self, hear: Callable[[Contribution], None]) -> None:
        self._hear_early = hear

    async def accumulate(
        self, step: int, configuration: Configuration, ready: Callable[[int], None]
    ) -> Contribution:
        hear, self._hear_early = self._hear_early, None
        request = _Compute(configuration.setting, self._shift, ready, Future(), hear)
        self.requests.put(request)
        return await request.answer

    async def apply(self, commit: Commit) -> Applied:
        applied = await self._in_commit(partial(apply_sum, self._learner, commit))
        self._learner.gradients.alternate()
        return applied

    async def update(self, commit: Commit, sending: Sending) -> tuple[Contribution, list[Piece]]:
        return await self._in_commit(lambda at: (None, self.streamed.update(commit, at, sending)))

    async def land(self, arrivals: Arrivals) -> Applied:
        return await self._in_commit(partial(self.streamed.land, arrivals))

    async def send_rest(self, sending: Sending) -> list[Piece]:
        return await self._call(lambda: self.streamed.send_rest(sending))

    async def settle(self, arrivals: Arrivals) -> int:
        return await self._call(lambda: self.streamed.settle(arrivals))

    async def snapshot(self, shard: int) -> bytes:
        pack = self._learner.state.shared_shard
        return await self._of_pod(lambda: pack(shard, self._shared_shards))

    async def lend(self, shard: int, apart: bool) -> Sequence[Blob]:
        lend, stream = self._learner.state.lend, self.streamed.state if apart else lambda: None
        return await self._call(lambda: lend(shard, self._shared_shards, stream()))

    async def pod_digest(self) -> int:
        return await self._of_pod(self._learner.state.digest)

    async def own_part(self) -> bytes:
        state = self._learner.state
        self._own_step, part = await self._call(lambda: (state.progress.step, state.own_part()))
        return part

    def keepsake(self) -> bytes | None:
        keepsake, self._keepsake = self._keepsake, None
        return keepsake

    def note_order(self, anew: bool = False) -> None:
        """On the user's thread, before the step loop asks for a keepsake."""
        batches = self._learner.batches
        if not self.elastic and (anew or batches.order_drawn != self._order_kept):
            data = {"bookmark": batches.bookmark().freeze()()}
            self._order_kept = batches.order_drawn
            self._keepsake = snapshots.pack({"own": {"data": data}})

    def bundle(self, step: int, parts: Mapping[int, bytes]) -> bytes:
        """A checkpoint counts updates, and `step` counts rounds."""
        self._learner.state.check_resumable(parts.values())
        return snapshots.bundle(step if step == ANY_STEP else self._own_step, parts)

    async def resume(self) -> int:
        await self._call(self._resume)
        return await self._call(self._learner.state.digest)

    def _resume(self) -> None:
        self.streamed.drop_step()
        self._learner.resume()

    def _load(self, shards: Sequence[Blob]) -> None:
        self.streamed.reset()
        self.streamed.load(self._learner.restore(shards))

    async def restore(self, fetch: Fetch | None, shards: int) -> int:
        packed: Sequence[Blob]
        if fetch is None:
            packed = await asyncio.to_thread((await self._call(self.note_start)).read)
        else:
            packed = await asyncio.gather(*map(fetch, range(shards)))
        await self._call(lambda: self._load(packed))
        return await self._call(self._learner.state.digest)

    async def offer_weights(self) -> None:
        await self._call(self._learner.offer_weights)

    async def adopt_weights(self) -> None:
        await self._call(self._learner.gradients.adopt_weights)

    async def offer_start(self) -> bytes | None:
        return await self._call(self._learner.offer_start)

    async def adopt_start(self, offer: bytes) -> int:
        await self._call(lambda: self._learner.adopt_start(offer))
        await self._call(lambda: self.note_order(anew=True))
        return await self._call(self._learner.state.digest)

    async def _in_commit(self, work: Callable[[Setting], tuple[StepResult | None, T]]) -> T:
        answer: Future[T] = Future()
        self.requests.put(_Apply(work, answer))
        return await answer

    async def _of_pod(self, work: Callable[[], T]) -> T:
        def with_its_weights() -> T:
            with self.streamed.pod_weights():
                return work()

        return await self._call(with_its_weights)

    async def _call(self, work: Callable[[], T]) -> T:
        answer: Future[T] = Future()
        self.requests.put(_Call(work, self._shift, answer))
        return await answer


class Tuned:
    def __init__(
        self, learner: Learner[Any], placement: Placement, spec: JobSpec, grace_s: float
    ) -> None:
        self._learner = learner
        self._trainer = trainer = _Trainer(learner, placement.pod)
        learner.batches.keeps_marks = True
        learner.foretell = self._foretell
        self._requests, self._streamed = trainer.requests, trainer.streamed
        self._unserved: _Request | None = None
        self._computing: _Compute | None = None
        self._digest: int | None = None
        # The script's thread is in here; and the job is over for it, or it has been let go.
        self.inside = self._over = False
        self._left_at = time.monotonic()
        self._notice = notice = Notice(self._release)
        self._loop = SharedLoop(
            lambda: run_worker(placement, spec, trainer, notice=notice),
            lambda error: self._requests.put(_Ended(error)),
        )
        self._preemption = Preemption(
            grace_s,
            on_signal=lambda: self._loop.tell(self._notice.give),
            on_overdue=self._interrupt,
            on_deadline=self._release,
            when_safe=self._loop.outside,
        )
        sys.setswitchinterval(min(sys.getswitchinterval(), SWITCH_INTERVAL_S))
        self._loop.start()

    def join(self) -> None:
        """Returns once the job's checkpoint is restored, or it is known that there is none."""
        beginnings = self._trainer.note_start, self._learner.offer_start
        while isinstance(request := self._next_request(), _Call) and request.work not in beginnings:
            self._serve(request)
        if isinstance(request, _Ended) and request.error is not None:
            self._end(request)
        self._unserved = request

    def next_step(self) -> Setting | None:
        self._trainer.note_start()
        self._preemption.arm()
        with self._serving():
            while True:
                request = self._next_request()
                if isinstance(request, _Ended):
                    self._end(request)
                    return None
                if isinstance(request, _Call):
                    self._serve(request)
                elif not request.answer.cancelled():
                    assert isinstance(request, _Compute)
                    self._computing, self._learner.shift = request, request.shift
                    return request.setting

    def begin(self, setting: Setting) -> None:
        if setting.streams:
            self._digest = None
            self._streamed.begin()

    def backward(self, loss: Tensor, last: bool) -> None:
        assert self._computing is not None
        # A scaled gradient is final only once it has been unscaled.
        streams = last and not self._learner.loss_scale.scaler
        self._learner.gradients.backward(loss, self._computing.ready if streams else None, last)

    def _foretell(self, account: Callable[[], tuple[Tally, Offer]]) -> None:
        request = self._computing
        assert request
        if (hear := request.hear_early) and (news := self._streamed.foretell(*account())):
            # The loop's own thread sends it, as the backward pass leaves the interpreter free.
            self._loop.tell(lambda: None if request.answer.done() else hear(news))

    def end_backward(self) -> None:
        pass

    def commit(self, contribution: Contribution, setting: Setting) -> StepResult | None:
        assert self._computing is not None
        with self._serving():
            self._trainer.note_order()
            self._answer(self._computing.answer, contribution)
            result = None
            while not result and isinstance(request := self._next_request(), _Apply):
                if not request.answer.cancelled():
                    result = self._apply(request, setting)
            if not result:
                self._unserved = request
                self._streamed.drop_step()
            # A script that saves its model after the last step must get the mean of the pods'.
            while self._streamed.owes_settling and not self._unserved:
                if isinstance(request := self._next_request(), _Call):
                    self._serve(request)
                else:
                    self._unserved = request
            if self._streamed.owes_settling and isinstance(self._unserved, _Ended):
                self._end(self._unserved)
            return result

    def _end(self, ended: _Ended) -> None:
        self._over = True
        if ended.error is not None:
            raise ended.error

    def _apply(self, request: _Apply, setting: Setting) -> StepResult | None:
        self._over, self._digest = True, None  # If it fails halfway, there is nothing to save.
        result, answer = request.work(setting)
        self._over, self._digest = False, answer.digest or None if result else None
        self._answer(request.answer, answer)
        return result

    def close(self) -> None:
        error, preemption = sys.exception(), self._preemption
        try:
            if not self._over:
                may_follow = self._learner.workers > 1 and not preemption.pending
                with preemption.deaf_to_children():
                    time.sleep(SIGNAL_LAG_S * may_follow)
                    if preemption.pending:
                        self._save()
            if isinstance(error, Exception) and not preemption.pending:
                self._loop.tell(lambda: self._notice.fail(error))
                self._loop.join(CLOSING_S)
        finally:
            self._loop.cancel()
            self._loop.join(CLOSING_S)
            preemption.disarm()
        preemption.deliver()

    @contextlib.contextmanager
    def _serving(self) -> Iterator[None]:
        self.inside = True
        try:
            with self._preemption.deaf_to_children():
                yield
                self._run_loop(until=lambda: True)
        finally:
            self._loop.hand_over()
            self._left_at, self.inside = time.monotonic(), False

    def _run_loop(self, until: Callable[[], bool]) -> None:
        """A handler of the script's could raise in the middle of the protocol, or hold it up."""
        if self._preemption.handles_all():
            self._loop.run(until)
        else:
            self._loop.hand_over()

    def _answer(self, answer: Future[T], value: T) -> None:
        self._loop.post(lambda: None if answer.cancelled() else answer.set_result(value))

    def _receive(self) -> _Request | _Released:
        request, self._unserved = self._unserved, None
        self._run_loop(until=lambda: bool(request) or not self._requests.empty())
        return request or self._requests.get()

    def _release(self) -> None:
        self._requests.put(_Released())
        self._loop.tell(bool)

    def _next_request(self) -> _Request:
        request = self._receive()
        if isinstance(request, _Released):
            self._let_go()
            return self._next_request()
        return request

    def _serve(self, call: _Call) -> None:
        if not (answer := call.answer).cancelled():
            self._learner.shift, self._digest = call.shift, None
            try:
                self._answer(answer, call.work())
            except Exception as error:  # It comes back as the end, once the others have heard.
                self._loop.post(partial(_fail, answer, error))

    def _interrupt(self) -> None:
        """The script is busy with something else, which may be using other weights."""
        if self.inside or self._over:
            return
        if self._preemption.is_too_late:
            self._let_go()
        elif not self._preemption.is_overdue(self._left_at):
            return
        elif self._digest in (None, self._learner.state.digest()):
            self._save()
            self._let_go()

    def _save(self) -> None:
        with self._serving():
            unserved = None
            while not isinstance(unserved, _Ended):
                if isinstance(request := self._receive(), _Released):
                    break
                if isinstance(request, _Call):
                    self._serve(request)
                else:
                    unserved = request
            self._unserved = unserved

    def _let_go(self) -> None:
        """Returns only if the script's own handler does, and then training goes on."""
        if self._preemption.pending:
            self._over = True
            self._preemption.deliver()
            self._over = False
            self._loop.tell(self._notice.withdraw)


def _fail(answer: Future[Any], error: Exception) -> None:
    if not answer.cancelled():
        answer.set_exception(error)
