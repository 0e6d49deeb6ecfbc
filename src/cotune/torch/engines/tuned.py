"""Steps on a cluster. The step loop posts requests, which the user's thread serves."""

import contextlib
import logging
import sys
import threading
import time
from asyncio import Future
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from typing import Any, TypeVar

from msgspec.structs import replace

from cotune.core.configuration import Setting
from cotune.core.errors import CotuneError, Unsound
from cotune.core.jobs import JobSpec
from cotune.torch import huge_pages
from cotune.torch.boundary import StepBoundary
from cotune.torch.checkpoint.late_work import COMMIT
from cotune.torch.engines.engine import Engine, OwesEvaluation
from cotune.torch.engines.matching import with_digest
from cotune.torch.engines.posting import (
    GIVEN_UP,
    Apply,
    Call,
    Compute,
    Ended,
    PostingTrainer,
    Released,
    Request,
)
from cotune.torch.engines.preemption import LeftStep, Preemption
from cotune.torch.engines.shared_loop import SharedLoop
from cotune.torch.holding import Holding
from cotune.torch.hybrid.pod import ShardedPod
from cotune.torch.hybrid.trainer import SlicedTrainer
from cotune.torch.kinds import Stepping
from cotune.torch.learner import Learner
from cotune.torch.peers import Peers, Phase, Waits
from cotune.torch.rate_limiter import RateLimiter
from cotune.torch.tensors.hashes import Glimpse
from cotune.torch.tensors.thread_pool import mend_thread_pool
from cotune.torch.tools import at_exit, swapped
from cotune.torch.update.updater import StepResult, Updating
from cotune.transport.standin import may_be_busy
from cotune.worker import run_worker
from cotune.worker.core.life import Custody
from cotune.worker.membership.notice import Notice
from cotune.worker.placement import Placement
from cotune.worker.trainer import Contribution

T = TypeVar("T")

CLOSING_S, _GOODBYE_S = 5.0, 1.0
# A script may raise because another worker has died, just before torchrun ends this one.
SIGNAL_LAG_S = 0.5
# Each socket call waits this long for a busy Python thread. At Python's default of 5 ms, an
# exchange beside a tokenizer takes ten times as long.
SWITCH_INTERVAL_S = 0.0005
# A script that leaves by itself is saved only after so many steps. It may be leaving because of
# the weights that it began with, and each save pushes out a sound checkpoint.
_FIRST_STEPS = 4
# Passes may begin to write to the weights in any step. A copy of more costs too much memory.
_ALWAYS_COPIED_BYTES = 16 << 20
# Of the grace: after a signal, a step's collective that takes longer waits for a rank that saves.
_VAIN_SHARE = 0.3
# After a step that takes longer than this share of it, the next begins with a snapshot.
_SLOW_SHARE = 0.25
_LOOK_S = 0.5

_log = logging.getLogger(__name__)


class Tuned(Engine):
    def __init__(
        self,
        learner: Learner[Any],
        placement: Placement,
        spec: JobSpec,
        grace_s: float,
        boundary: StepBoundary,
        holding: Holding,
        pod: ShardedPod | None,
        peers: Peers | None,
    ) -> None:
        self._learner, self._boundary, self._holding = learner, boundary, holding
        self._trainer = trainer = (
            SlicedTrainer(learner, placement, boundary, pod, self._fail)
            if pod
            else PostingTrainer(learner, placement.pod, boundary)
        )
        learner.batches.keeps_marks, RateLimiter.current = True, trainer.limiter
        self._requests, self._streamed = trainer.requests, trainer.streamed
        self._terms = spec.given
        self._unserved: Request | None = None
        self._computing: Compute | None = None
        # Of the weights that the script was given last. A streamed step takes only a glimpse.
        self._digest: int | None = None
        self._glimpse: int | None = None
        self._few = Glimpse(learner.gradients.parameters)
        # Of the weights at the last commit, unless they have been hashed since.
        self._signs: int | None = None
        # Of the weights as the script was given its step.
        self._signs_at_top, self._given_at = 0, 0.0
        # Only a summed step shows whether its passes write.
        self._script_writes = self._has_summed = False
        self._is_small = 4 * learner.gradients.packing.size < _ALWAYS_COPIED_BYTES
        self._applied_steps, self._groups = 0, self._groups_now()
        self._grace_s, self._keeps_checkpoints = grace_s, placement.keeps_checkpoints
        self._custody, self._peers = Custody(), peers
        # The script's handler has returned from the signal for that loss.
        self._has_outlived_peer = False
        self._notice = notice = Notice(self._release)
        self._loop = SharedLoop(
            lambda: run_worker(placement, spec, trainer, notice=notice),
            self._on_end,
        )
        self._preemption = Preemption(
            grace_s,
            self._on_signal,
            self._find_script,
            self._give_up,
            self._loop.outside,
            self._is_stuck,
        )
        sys.setswitchinterval(min(sys.getswitchinterval(), SWITCH_INTERVAL_S))
        mend_thread_pool()
        Waits.on_long = self._leave_vain_wait
        may_be_busy(True)
        self._loop.start()
        at_exit(self.close)  # Whatever holds on to `job.steps()` would put that off for too long.

    def _on_end(self, error: BaseException | None) -> None:
        self._trainer.limiter.end(error)
        self._requests.put(Ended(error))

    def join(self) -> None:
        beginnings: list[object] = [self._trainer.start.offer]
        # An export is taken up whole, as a checkpoint is.
        if not self._learner.state.progress.step:
            beginnings.append(self._trainer.note_start)
        while isinstance(request := self._next_request(), Call) and request.work not in beginnings:
            self._serve(request)
        if isinstance(request, Ended) and request.error is not None:
            self._end(request)
        self._unserved = request
        self.note_weights()

    def note_weights(self) -> None:
        self._digest, self._signs = self._learner.state.digest(), None

    def back_up(self, own: Mapping[str, object]) -> None:
        self._trainer.note_backup(own)
        self._loop.tell(lambda: self._trainer.on_backup())

    def next_step(self) -> Setting | None:
        self._trainer.is_set_up = True
        self._preemption.arm()
        if self.is_let_go:  # The script has caught what its handler raised.
            self._go_on()
        self._reach(Phase.ASKED)
        with self._serving():
            self._look_over()
            while True:
                request = self._next_request()
                if isinstance(request, Ended):
                    self._end(request)
                    return None
                if self._follows_evaluation(request):
                    self._unserved = request
                    break
                if isinstance(request, Call):
                    self._serve(request)
                elif not request.answer.cancelled() or getattr(request, "is_binding", False):
                    assert isinstance(request, Compute)
                    self._trainer.note_start_if_needed()
                    is_ending = self._learner.state.progress.finished or self._learner.asks_to_stop
                    self._boundary.form.note(is_ending)
                    self._computing, self._learner.assignment = request, request.assignment
                    if (spec := request.assignment.spec) and spec.given != self._terms:
                        self._terms = spec.given
                        self._learner.heed(spec)
                    self._reach(Phase.ASKED)  # A restore may have moved the step.
                    self._signs_at_top = self._few.signs_of_writes()
                    self._given_at = time.monotonic()
                    return request.setting
        state = self._learner.state
        state.loaded_digest = state.loaded_digest or state.digest()
        self._boundary.open()
        raise OwesEvaluation

    def _follows_evaluation(self, request: Request) -> bool:
        """Whether it must wait for one that a state which was just loaded still owes."""
        if not (self.evaluates and self._learner.state.progress.owes_evaluation):
            return False
        openings = self._trainer.stand_by, self._trainer.start.offer
        return not isinstance(request, Call) or request.work in openings

    def _reach(self, phase: Phase) -> None:
        if self._peers:
            self._peers.reach(self._learner.state.progress.step, phase)

    def _look_over(self) -> None:
        """The script has done what it does after a step, so all of its state is of that step."""
        was_between_steps, state = self._boundary.is_open, self._learner.state
        steps = state.progress.step - self._trainer.opened_at
        if was_between_steps and steps.bit_count() == 1:  # Ever more seldom.
            if self._keeps_checkpoints:
                state.check_storable()
            self._trainer.soundness.note()
        if self._preemption.pending or (was_between_steps and self._suspects_write(steps)):
            given = self._digest
            self.note_weights()
            self._boundary.has_seen_write |= was_between_steps and given not in (None, self._digest)
        self._boundary.close()

    def _suspects_write(self, steps: int) -> bool:
        """If not, a hash is saved. The step takes one anyway, which would show a write."""
        if self._script_writes or steps.bit_count() == 1:
            return True
        return self._signs != self._few.signs_of_writes()

    def _holds_its_weights(self) -> bool:
        if self._digest is None:
            return self._glimpse in (None, self._few.digest())
        return self._digest == self._learner.state.digest()

    @property
    def step_is_aborted(self) -> bool:
        """Before its commit."""
        return bool(self._computing and self._computing.answer.cancelled())

    @property
    def is_let_go(self) -> bool:
        return self._custody.state == "let go"

    def stepping(self, setting: Setting) -> Stepping:
        return self._trainer.kinds[setting.kind]

    def fork_twins(self, setting: Setting) -> Iterator[tuple[Engine, Setting]]:
        if not self._learner.assignment.twinned:
            return iter(())
        moving = self._holding.untrained.weights * self._holding.untrained.moves
        may_write = bool(self._script_writes or moving or self._learner.is_hosted)
        twin = self._trainer.twins.begin(setting, moving, may_write)
        return twin.steps() if twin else iter(())

    def begin(self, setting: Setting) -> None:
        self._boundary.is_done = False
        may_be_busy(False)
        # A streaming pod, or a trainer, takes its own writes back.
        learner = self._learner
        is_ours = not (setting.kind.pods_differ or learner.is_hosted)
        has_written = is_ours and self._signs_at_top != self._few.signs_of_writes()
        is_suspect = self._script_writes or has_written or not self._has_summed
        may_write = is_ours and (is_suspect or self._is_small or learner.mirror.is_on)
        digest, made = self._digest if is_ours else None, self._trainer.twins.copies
        copies = self._holding.begin_passes(may_write, digest, made)
        own_passes = setting.accumulation if learner.assignment.quotas else 0
        if learner.mirror.is_on:  # The last hash may lack a write that left no sign.
            learner.mirror.weights = learner.state.digest()
        learner.pass_writes.begin(copies if is_ours else {}, own_passes)
        self._trainer.is_in_step = True
        self._reach(Phase.COMPUTING)
        self._script_writes |= self.stepping(setting).begin()
        self._boundary.has_seen_write |= self._script_writes
        if setting.kind.pods_differ:  # The model now holds the pod's own weights.
            self._digest, self._glimpse = None, self._few.digest()

    def backward_pass(self, last: bool) -> contextlib.AbstractContextManager[None]:
        assert self._computing is not None
        # A scaled gradient is final only once it has been unscaled.
        streams = last and not self._learner.loss_scale.scaler
        return self._learner.gradients.backward_pass(
            self._computing.ready if streams else None, last
        )

    def end_backward(self) -> None:
        self._trainer.is_in_step = False
        is_slow = time.monotonic() - self._given_at > _SLOW_SHARE * self._grace_s
        self.is_slow = is_slow and self._keeps_checkpoints

    def commit(self, contribution: Contribution, setting: Setting) -> Updating[StepResult | None]:
        assert self._computing is not None
        self._reach(Phase.COMMITTING)
        has_passed = contribution.offer is not None
        if hint := self._trainer.twins.end(has_passed, self._trainer.may_have_missed):
            contribution = replace(contribution, hint=hint)
        with self._serving():
            self._trainer.note_order()
            digest = self.stepping(setting).vote()
            self._answer(self._computing.answer, with_digest(contribution, digest))
            result = None
            while not result and isinstance(request := self._next_request(), Apply):
                if not request.answer.cancelled():
                    result = yield from self._apply(request, setting)
            if not result:
                self._unserved = request
                self.stepping(setting).drop_step()
            # A script that saves its model after the last step must get the mean of the pods'.
            self._learner.state.awaits_script = bool(result)
            while self._streamed.owes_settling and not self._unserved:
                request = self._next_request()
                if isinstance(request, Call) and not (result and self._hands_on(request)):
                    self._serve(request)
                else:
                    self._unserved = request
            self._learner.state.awaits_script = False
            if self._streamed.owes_settling and isinstance(self._unserved, Ended):
                self._end(self._unserved)
            if result:
                self._require_final_weights()
                self._boundary.open()
                self._boundary.late_work.begin(COMMIT)
                self._signs = self._few.signs_of_writes()
            self._learner.state.saw_unsettled = self._streamed.owes_settling
            may_be_busy(True)
            if result and result.applied:
                self._applied_steps += 1
                huge_pages.after_steps(self._applied_steps)
                self._trainer.soundness.confirm(result.lr, result.grad_norm)
            return result

    def _require_final_weights(self) -> None:
        """Of a last commit, unless the job is about to give that step up."""
        goes_back = isinstance(self._unserved, Call) and self._unserved.follows_script
        if self._learner.has_ended and self._streamed.is_unsettled and not goes_back:
            self._custody.on("end")
            raise CotuneError(
                "a fault kept the pods from settling after the last step, so the model does not "
                "hold the final weights. Launch the job again"
            )

    def _hands_on(self, call: Call) -> bool:
        """A new generation may pass on the script's objects, which must first count the step."""
        may_do_so = call.packs if self._learner.has_ended else call.work == self._trainer.stand_by
        return call.follows_script or (may_do_so and self._learner.state.has_scripts_objects)

    def _end(self, ended: Ended) -> None:
        self._custody.on("end")
        if ended.error is not None:
            raise ended.error
        if self._notice.is_left_behind:  # Its weights are stale, so its script must not go on.
            raise SystemExit(0)

    def _apply(self, request: Apply, setting: Setting) -> Updating[StepResult | None]:
        self._custody.on("update")
        given, self._digest = self._digest, None
        voted = self._learner.voted_digest
        result, answer = yield from request.work(setting)
        self._digest = answer.digest or None if result else None
        if result:
            self._boundary.drop()
        self._custody.on("updated")
        if result and not setting.kind.pods_differ:
            self._script_writes |= voted != given
            self._boundary.has_seen_write |= self._script_writes
            self._has_summed |= result.applied
        self._answer(request.answer, answer)
        return result

    def close(self) -> None:
        """However the script leaves, its last step is saved first, if a resume could rely on it."""
        if not self._custody.allows("close"):
            return
        self._custody.on("close")
        error, preemption = sys.exception(), self._preemption
        try:
            if self._custody.has_step:
                if self._peers and not isinstance(error, Exception):  # That ends the job by itself.
                    self._reach(Phase.STEPPED)
                    self._peers.leave()
                may_follow = self._learner.workers > 1 and not preemption.pending
                if may_follow and not isinstance(error, Exception):
                    self._loop.tell(self._notice.leave)
                with preemption.deaf_to_children():
                    time.sleep(SIGNAL_LAG_S * may_follow)
                    if preemption.pending:
                        self._save_unasked()
                    elif self._keeps_checkpoints:
                        error = self._leave_by_itself() or error
            if isinstance(error, Exception) and not preemption.pending:
                self._fail(error)
                self._loop.join(CLOSING_S)
        finally:
            RateLimiter.current, Waits.on_long = None, bool
            self._loop.cancel()
            self._loop.join(CLOSING_S)
            self._trainer.close()
            self._trainer.twins.close()
            preemption.disarm()
        with swapped(self, is_in_job=isinstance(error, LeftStep)):
            preemption.deliver()

    def _fail(self, error: Exception) -> None:
        self._loop.tell(lambda: self._notice.fail(error))

    def _leave_by_itself(self) -> Unsound | None:
        """A script may leave over a high loss, and then no other rank is to save those weights."""
        rank, progress = self._learner.rank, self._learner.state.progress
        if self._applied_steps and progress.spikes.owed:
            why = f"its script left just after a leap, so step {progress.own_steps} is not saved"
            _log.warning("rank %d ends the job: %s", rank, why)
            return Unsound(why)
        if self._applied_steps < _FIRST_STEPS:
            _log.warning("rank %d leaves unsaved, as it has only begun", rank)
            return None
        self._save_unasked()
        return None

    def _save_unasked(self) -> None:
        """The script has left its loop, so a step that is not whole by now never will be."""
        trainer, boundary = self._trainer, self._boundary
        if self._groups_now() != self._groups:
            return _log.error("no launch could load a save, as the optimizer's groups have changed")
        is_done = threading.Event()
        threading.Thread(target=self._keep_deadline, args=(is_done,), daemon=True).start()
        try:
            with self._holding.earlier_weights():
                doubt = self._other_state() or boundary.doubt()
                if doubt or (boundary.is_done and boundary.snapshot):
                    trainer.leave_loop()
                # Another rank that is done may supply all but this one's own part.
                is_needed = not trainer.can_be_left_out or self._learner.workers == 1
                if doubt and is_needed and not boundary.snapshot:
                    return self._say_unsaved(doubt)
                self._save()
        finally:
            is_done.set()

    def _keep_deadline(self, is_done: threading.Event) -> None:
        """The grace stands still while a pod that follows has yet to take the last step."""
        left_s, now = self._grace_s, time.monotonic()
        while not is_done.wait(min(left_s, _LOOK_S)):
            before, now = now, time.monotonic()
            left_s -= 0.0 if self._notice.awaits_others() else now - before
            if left_s <= 0:
                return self._release()
        return None

    @contextlib.contextmanager
    def _serving(self) -> Iterator[None]:
        self._glimpse, was_in_job, self.is_in_job = None, self.is_in_job, True
        self._trainer.is_serving = True
        try:
            with self._preemption.deaf_to_children():
                yield
                if self._digest is None and self._custody.has_step:
                    self._digest = self._learner.state.digest()
                self._run_loop(until=lambda: True)
        finally:
            self._loop.hand_over()
            self.is_in_job, self._trainer.is_serving = was_in_job, False

    def _run_loop(self, until: Callable[[], bool]) -> None:
        """A handler of the script's could raise in the middle of the protocol, or hold it up."""
        if self._preemption.handles_all():
            self._loop.run(until)
        else:
            self._loop.hand_over()

    def _answer(self, answer: Future[T], value: T) -> None:
        self._loop.post(lambda: None if answer.cancelled() else answer.set_result(value))

    def _receive(self) -> Request | Released:
        request, self._unserved = self._unserved, None
        self._run_loop(until=lambda: bool(request) or not self._requests.empty())
        return request or self._requests.get()

    def _release(self) -> None:
        if group := self._learner.updater.sharding.group:
            group.interrupt()
        self._preemption.due.set()
        self._requests.put(Released())
        self._loop.tell(bool)

    def _next_request(self) -> Request:
        while not self._has_outlived_peer:
            if not isinstance(request := self._receive(), Released):
                return request
            if self._preemption.due.is_set():  # Or else it is of an earlier signal.
                self._let_go()
        raise CotuneError("a worker is lost to the process group: launch all again")

    def _serve(self, call: Call) -> None:
        if not (answer := call.answer).cancelled():
            self._learner.assignment = call.assignment
            try:
                self._answer(answer, self._keeping_digest(call))
            except Exception as error:  # It comes back as the end, once the others have heard.
                self._loop.post(partial(_fail, answer, error))

    def _keeping_digest(self, call: Call) -> object:
        """Where it can, as hashing a large model again would lengthen a snapshot's stall."""
        digest, self._digest = self._digest, None
        signs = self._few.signs_of_writes() if call.only_reads else None
        result = call.work()
        if call.work == self._learner.state.digest:
            self._digest = result
        elif call.only_reads and signs == self._few.signs_of_writes():  # A hook may have written.
            self._digest = digest
        return result

    def _on_signal(self) -> None:
        if self._peers and self._preemption.pending:
            self._peers.tell(self._preemption.pending)
        self._loop.tell(self._notice.give)

    def _is_stuck(self) -> bool:
        """Its last step is whole, but only the script can give that, by leaving its loop."""
        is_away = self._custody.state == "whole" and not self.is_in_job
        boundary, snapshot = self._boundary, self._boundary.snapshot
        is_current = snapshot and (snapshot.is_repeated or boundary.is_done)
        return is_away and not (boundary.is_open or is_current)

    def _leave_vain_wait(self, waited_s: float) -> None:
        """A signal has kept some rank from beginning this step. Leaving saves the one before."""
        if self._is_stuck() and self._preemption.pending and waited_s > _VAIN_SHARE * self._grace_s:
            raise LeftStep(128 + self._preemption.pending)

    def _give_up(self) -> None:
        if not (self.is_in_job or self._boundary.snapshot):
            self._say_unsaved(self._boundary.doubt() or "its script is busy")
        if self._preemption.is_fatal and not self.is_in_job:  # A lead must say its goodbye.
            self._loop.cancel()
            self._loop.join(_GOODBYE_S)
        self._release()

    def _find_script(self) -> None:
        """In the handler, once the save is over: the signal takes its course where that is."""
        if self._custody.state == "whole" and not self.is_in_job:
            with swapped(self, is_in_job=True):
                self._let_go()

    def _other_state(self) -> str:
        """Why this rank holds no part of the last step, or empty."""
        if lost := self._holding.uncopied_change():
            return f"the script has since changed {lost}"
        return "" if self._holds_its_weights() else "its model holds other weights just now"

    def _save(self) -> None:
        if not self._preemption.pending:
            self._preemption.due.clear()
            self._loop.tell(lambda: self._notice.give(can_wait=True))
        with self._serving():
            while not self._preemption.due.is_set():
                if isinstance(request := self._receive(), Call) and not self._trainer.has_left:
                    self._serve(request)
                elif isinstance(request, Ended):
                    words = "the job ended before this worker could save it: %s"
                    return _log.error(words, request.error) if request.error else None
        return None

    def _groups_now(self) -> list[int]:
        groups = self._learner.updater.schedule.optimizer.param_groups
        return [len(group["params"]) for group in groups]

    def _say_unsaved(self, why: str) -> None:
        if why and self._keeps_checkpoints:
            _log.error(GIVEN_UP, self._learner.rank, self._learner.state.progress.own_steps, why)

    def _let_go(self) -> None:
        """Returns only if the script's own handler does, and then training goes on."""
        if self._preemption.pending:
            self._custody.on("let go")
            if self._peers:
                self._peers.take_leave()
            self._preemption.deliver()
            self._go_on()

    def _go_on(self) -> None:
        self._custody.on("go on")
        self._loop.tell(self._notice.withdraw)
        if self._peers:
            self._has_outlived_peer = self._peers.has_lost_one
            self._peers.stay()


def _fail(answer: Future[Any], error: Exception) -> None:
    if not answer.cancelled():
        answer.set_exception(error)
