"""A job's epochs, inside a loop that the script has written for Accelerate."""

import logging
import math
import os
import sys
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import accelerate
import torch
from accelerate.utils import gather_object

from cotune.accelerate.copies import KINDS
from cotune.accelerate.data import follow_accelerate, share_generators, unprepare
from cotune.accelerate.folders import Folder
from cotune.accelerate.hooks import StateHooks
from cotune.accelerate.job import AcceleratorJob
from cotune.accelerate.other_loaders import OtherLoaders, Reading
from cotune.accelerate.place import Place
from cotune.accelerate.resuming import HOW, AfterBreak, Resume
from cotune.accelerate.shuffling import Shuffling
from cotune.accelerate.steps import Steps
from cotune.core.errors import CotuneError, InputError
from cotune.torch import Step
from cotune.torch.adapter import rank_0s, refuse
from cotune.torch.boundary import Snapshot
from cotune.torch.holding import Copies
from cotune.torch.tools import at_exit, swapped

_BUDGETS = {"epochs", "max_steps", "max_samples"}
_SAY_END = "say where the loop ends, as in Accelerator(cotune={'epochs': 3}) or {'max_steps': 900}"
_EMPTY_PASSES = 100_000
_PREPARED = "_models", "_optimizers", "_schedulers", "_custom_objects"

_log = logging.getLogger(__name__)


class Loop:
    steps: Steps

    def __init__(self, accelerator: Any, options: Mapping[str, Any]) -> None:
        self._accelerator, self._options = accelerator, {**options}
        self._epoch_changes = self._options.pop("epoch_changes", ())
        if not (isinstance(self._epoch_changes, Collection) and {*self._epoch_changes} <= {*KINDS}):
            raise InputError(f"epoch_changes must be a list of some of {KINDS}")
        self._hooks = StateHooks(accelerator, self._options.pop("load_hooks", None))
        for name in "max_accumulation", "max_global_batch", "extra_training":
            is_blind = options.get(name) and _BUDGETS.isdisjoint(options)
            refuse(f"{name} with no budget", is_blind, _SAY_END)
        self.loader: Any = None
        self.job: AcceleratorJob | None = None
        self.shuffling, self.others = Shuffling(), OtherLoaders()
        self._running = ExitStack()
        # The epochs that the script has begun, in all launches; and its calls of `iter`.
        self._passes = self._reading = 0
        # It has begun to read the loader; has said that it resumes; and began after a step.
        self.has_begun = self._resumes = self.has_resumed = False
        self._resume: Resume | None = None
        self._place = Place()
        # It holds a copy while the script is away from the loader, and then tells what has changed.
        self._away, self._changed = ExitStack(), Copies()
        self._is_away = True
        # The last epoch whose closing code changed the job's state.
        self._changed_in = -1
        # The snapshot of `step_done`, if the loop was left after that.
        self._done: Snapshot | None = None
        self._parts: set[int] = set()
        self._has_read_inside = False

    def resume(self, after_break: AfterBreak | None) -> Place:
        refuse("resume in the loop", self.has_begun, "call it before the first training batch")
        if not (self.loader is not None and self._accelerator._optimizers):
            raise InputError("prepare the model, its optimizer and the loader before resume()")
        self._resumes = bool(self.job or self._start())
        if self._resume:
            self._resume.require_whole(self._hooks)
        return self._resume.tell(after_break) if self._resume else self._place

    def load_state(self, path: Path, load: Callable[[], object]) -> None:
        """`load` is the stock way. The job goes on from the later of its checkpoint and that."""
        if self.has_begun or self.loader is None or not self._accelerator._optimizers:
            load()
            return
        if (resume := self._resume) and resume.has_place:  # As of a best state, after the loop.
            resume.loaded_since = path
            load()
            return
        job, self._resumes = self.job or self._start(), True
        folder = Folder.read(path, job.rank)
        goes_back = any(gather_object([self._hooks.need_folder]))
        if all(gather_object([folder.can_replace(job, goes_back)])):
            self._stay(job)
            self._load(job, load)
            folder.move(job)
            self._await_script(job, folder)
        elif self._resume:
            self._resume.stale = folder
            self._resume.require_whole(self._hooks)
        else:
            has_place = folder.note or (path / "dl_state_dict.bin").exists()
            why = "the job cannot follow its place. Launch as many workers, or load only its model"
            refuse(f"{path}, as a new job's start,", has_place, why)
            self._load(job, load)

    def _load(self, job: AcceleratorJob, load: Callable[[], object]) -> None:
        """Without the training loader's state, as the job keeps that place."""
        stand_in, loaders = SimpleNamespace(dataset=None), self._accelerator._dataloaders
        loaders = [stand_in if it is self.loader else it for it in loaders]
        with swapped(self._accelerator, _dataloaders=loaders):
            load()
        job.join()  # It notes the weights.

    def save_place(self, folder: Path) -> None:
        if not (job := self.job) or self._resume:
            return
        if job.is_running:
            job.others.note()
        is_away = self._is_away or not job.is_running
        Folder.write(folder, job, job.marker.batches, is_away, not self.steps.open_step)

    def read(self, as_stock: Reading, skipped: int) -> Iterator[Any]:
        if not torch.is_grad_enabled():
            self._has_read_inside |= not self._is_away
            return as_stock()
        batches, self._reading = self._epoch(as_stock, skipped), self._reading + 1
        # An `islice` with no batch left asks for none.
        return iter([*batches]) if self._resume and self._resume.is_empty(skipped) else batches

    def _epoch(self, as_stock: Reading, skipped: int) -> Iterator[Any]:
        job = self.job or self._start()
        if not self._resume and skipped >= (job.data.per_epoch or math.inf):
            yield from as_stock()  # A job has no empty epoch.
            return
        with self._ending_at_errors():
            is_over = self._open(job, skipped)
            epoch, self._passes, reading = self._passes, self._passes + 1, self._reading
            try:
                yield from self._pass(job, epoch, is_over)
            except GeneratorExit:
                # One that is dropped only for the next has been kept over the closing code.
                if self._reading == reading and job.is_running and not self.steps.unstepped:
                    self._leave_early(job, epoch)
                raise
            finally:
                while self.loader in self.loader.gradient_state.dataloader_references:
                    self.loader.end()

    def _open(self, job: AcceleratorJob, skipped: int) -> bool:
        """True if the job has trained on all that the script takes of this epoch."""
        resume, is_over = self._resume, False
        if resume and resume.loaded_since:
            what = f"training on from {resume.loaded_since}, which was loaded after the resume,"
            refuse(
                what, True, "the loop has one place. Leave out that load_state, or call it first"
            )
        if not resume:
            job.openings.end(self._passes)
        if resume and resume.goes_on_to_next_epoch(skipped):
            self._passes += 1
            self._come_back(job, skipped)
            self._close(job)  # No checkpoint has the folder's state, to go back to.
            self._stay(job)
        elif resume:
            self._stay(job)
            resume.put_back()
            self._require_place(job, resume, skipped)
            resume.require_same_opening(self._epoch_changes)
            is_over = resume.skips_rest()
            if not (is_over or job.marker.word == "closed"):
                job.marker.say("")
        elif job.is_running:
            self._come_back(job, skipped)
        elif self._passes > job.progress.epoch + _EMPTY_PASSES:
            raise InputError("the job has spent its budget, but the loop still asks for batches")
        if not self.has_begun:
            self._require_resumable(job)
        self._resume, self.has_begun, self._place.is_past = None, True, True
        return is_over

    def _require_place(self, job: AcceleratorJob, resume: Resume, skipped: int) -> None:
        resume.require_whole(self._hooks)
        why = resume.refusal(skipped, self.loader.use_stateful_dataloader)
        if why and resume.stale and not resume.is_told and not resume.is_owed_an_end:
            path = self._save_for_script(job, resume, resume.stale)
            why += f". Or else resume from {path}, under the name that the script would give it"
        if why:
            raise InputError(why)

    def _save_for_script(self, job: AcceleratorJob, resume: Resume, stale: Folder) -> Path:
        """The checkpoint, as `save_state` would have written it."""
        accelerator, path = self._accelerator, stale.later(job.global_step)
        if not any(gather_object([path.exists()])):
            naming = {"automatic_checkpoint_naming": False}
            with swapped(accelerator.project_configuration, **naming), job.drawing_on():
                accelerator.wait_for_everyone()
                accelerate.Accelerator.save_state(accelerator, path)
            Folder.write(path, job, resume.place.batch, is_away=False, is_whole=True)
            accelerator.wait_for_everyone()
        return path

    def _require_resumable(self, job: AcceleratorJob) -> None:
        why = "it would begin again at a relaunch. Prepare or register it before you resume"
        if self._resumes:
            refuse("a scheduler that is not saved", job.has_unsaved_scheduler, why)
        elif job.ticket and job.rank == 0:
            words = "a relaunch will be refused, unless it calls load_state or resume(). %s"
            _log.warning(words, HOW)

    def require_repeatable(self) -> None:
        why = "a relaunch would lack it. Do so before the loop, and before you resume"
        late = "training on after a model, optimizer, scheduler or object was added"
        refuse(late, not self._parts >= self._parts_now(), why)
        why = "that draws from its shuffle. To evaluate there, prepare a second loader of its data"
        refuse("training on after the loader was read in its own epoch", self._has_read_inside, why)

    def _parts_now(self) -> set[int]:
        return {id(it) for kind in _PREPARED for it in getattr(self._accelerator, kind)}

    def _pass(self, job: AcceleratorJob, epoch: int, is_over: bool) -> Iterator[Any]:
        self._is_away = False
        job.epochs.begin(epoch)
        while job.is_running and job.progress.epoch <= epoch and not is_over:
            if step := self._next_step(job):
                self._done = None
                yield from self.steps.batches(step)
                if self.steps.ahead:
                    return
        if job.progress.finished:
            self._give_loader_back(job, epoch)
            self.finish()
        else:
            job.boundary.late_work.end()  # A relaunch repeats the code that closes the epoch.
            self._leave(job, epoch)

    def _next_step(self, job: AcceleratorJob) -> Step[Any] | None:
        """The script cannot go back with the job. A relaunch begins where the job is."""
        progress = job.progress
        before = progress.step, progress.epoch, progress.position
        if not (step := job.next_step()):
            self._running.close()
        elif (now := job.progress) is not progress and (
            (now.step, now.epoch, now.position) != before or job.marker.epoch <= self._changed_in
        ):
            raise CotuneError(
                f"the job has gone back to step {job.global_step}, where the script's loop cannot "
                "follow: launch it again"
            )
        return step

    def _give_loader_back(self, job: AcceleratorJob, epoch: int) -> None:
        self._is_away = True
        job.epochs.end(epoch)
        self.shuffling.as_stock()

    def _leave(self, job: AcceleratorJob, epoch: int) -> None:
        self._give_loader_back(job, epoch)
        job.drop_copy()
        job.buffers.catch_up()
        # A streaming pod holds its own weights inside a step.
        step = self.steps.open_step
        if not (self._resume or (step and step.setting.kind.pods_differ)):
            job.take_snapshot()
        self._hold(job)
        self._away.enter_context(job.drawing_on())
        job.openings.begin()

    def _hold(self, job: AcceleratorJob) -> None:
        """What the script now does is in no checkpoint until a further step is done."""
        self._changed = self._away.enter_context(job.holding.over_opening(untrained=True))

    def _stay(self, job: AcceleratorJob) -> None:
        """At the checkpoint's place, with nothing held from before it."""
        self._away.close()
        self._changed = Copies()
        job.holding.release()

    def _leave_early(self, job: AcceleratorJob, epoch: int) -> None:
        """By a `break`, or by an error. A generator cannot tell which."""
        if step := self.steps.open_step:  # A relaunch begins that step again, and so decides again.
            step.mirror.end_pass()
            job.buffers.undo()
        elif self.steps.step:  # Or else it was aborted.
            job.note()
            if job.progress.position and not job.progress.finished:
                job.marker.say("left")
        self._done = job.boundary.claim() if job.boundary.is_done else None
        self._leave(job, epoch)

    def _come_back(self, job: AcceleratorJob, skipped: int) -> None:
        epoch = self._passes
        job.refuse_changes()
        self.steps.end_update()
        if not self._is_away:  # The script has kept its iterator.
            self._give_loader_back(job, epoch - 1)
            self._close(job)
        share_generators(self.loader)
        self._away.close()
        job.epochs.open(epoch, skipped)
        job.others.end_epoch()
        if epoch and epoch == job.progress.epoch and not job.progress.position:
            job.data.open_next_from(rank_0s)
        changed, self._changed = self._changed, Copies()
        if changed.weights or changed.states.keys() - {"data"}:
            self._changed_in = epoch - 1
        if step := self.steps.open_step:
            self.steps.drop(step)
            self._close(job)
            job.holding.release()
            step.commit()
        if job.progress.epoch < epoch and not job.progress.finished:  # It was left by a `break`.
            job.marker.cut_at = job.marker.batches
            job.end_epoch()
        if job.progress.finished:
            self.finish()

    def _close(self, job: AcceleratorJob) -> None:
        """From now on a checkpoint is from after the code that closed the epoch."""
        job.marker.say("closed")
        job.note()

    @contextmanager
    def _ending_at_errors(self) -> Iterator[None]:
        try:
            yield
        except Exception:
            self._running.__exit__(*sys.exc_info())
            raise

    def end_training(self) -> None:
        """A script may call it in a `finally`."""
        job, has_failed = self.job, not isinstance(sys.exception(), SystemExit | None)
        if job and job.is_running and has_failed:
            if self._may_be_torn and job.objects:
                self._after_error(job)
                if not job.boundary.snapshot:
                    self._running.__exit__(*sys.exc_info())
            else:
                self._unsay_break(job)
        self._finish_for_good()

    def _finish_for_good(self) -> None:
        if self.job and self.job.is_let_go:  # It is being ended, and a relaunch is to go on.
            return self._running.close()
        if (job := self.job) and job.is_running and job.peers and job.has_group:
            job.peers.end_collectives()
        self.finish()

    def finish(self) -> None:
        """Saves the job, and ends it on all ranks."""
        if not ((job := self.job) and job.is_running):
            return
        with self._ending_at_errors():
            if self._resume and (why := self._resume.refusal(None, False)):
                raise InputError(why)
            self.steps.end_update()
            if not (self._is_away or self.steps.open_step or job.progress.position):
                job.marker.say("past")  # The script has kept its iterator.
            if self.steps.open_step:  # Apart from the save, so that the copy follows a settling.
                with job.holding.to_the_end():
                    job.buffers.begin()  # As in `Steps.drop`.
                    job.end_now()
            with job.holding.to_the_end():
                job.holds_last_step = False  # The copy that `step_done` has made stays.
                job.next_step(ends=lambda: True)
        self._running.close()
        self._away = ExitStack()
        job.holding.release()

    def _start(self) -> AcceleratorJob:
        accelerator, prepared = self._accelerator, self.loader
        self.shuffling.close_first_epoch(prepared.base_dataloader, unprepare(prepared)[0])
        share_generators(prepared)
        with self.shuffling.making_job():
            self.job = job = AcceleratorJob(accelerator, prepared, self.others, self._options)
        self.steps = Steps(accelerator, job, prepared, lambda: self._next_step(job))
        self._parts = self._parts_now()
        follow_accelerate(job, accelerator, prepared, job.loader, "broadcast_buffers")
        job.epochs.attach(job, prepared, job.loader, job.has_own_part)
        self.shuffling.attach(job)
        job.fix(gradient_accumulation_steps=lambda: accelerator.gradient_accumulation_steps)
        is_uneven = (job.data.per_epoch or 1) % accelerator.gradient_accumulation_steps
        spans = is_uneven and not accelerator.gradient_state.sync_with_dataloader
        refuse("sync_with_dataloader=False", spans, "no step of a job spans two epochs")
        with ExitStack() as joined:
            joined.enter_context(job.running())
            job.join()
            job.require_same_order()
            joined.enter_context(self.steps.pacing())
            self._running.enter_context(job.begin_training(hooks_lag=lambda: True))
            self._running.enter_context(joined.pop_all())
        at_exit(self._finish_at_exit)
        job.openings.begin()
        if job.progress.step:
            self._await_script(job)
        return job

    def _await_script(self, job: AcceleratorJob, folder: Folder | None = None) -> None:
        self._resume = resume = Resume(job, folder)
        self._place, self._passes, self.has_resumed = resume.place, resume.place.epoch, True
        if not folder:
            return self._hold(job)
        # The script may go straight on to the next epoch, with the folder's random numbers.
        job.modes.take_up()
        self._leave(job, resume.place.epoch)

    @property
    def _may_be_torn(self) -> bool:
        """If an error has left the loop: it may have cut the script's work for a step short."""
        return bool(self.steps.step and self.steps.step.committed)

    def _after_error(self, job: AcceleratorJob) -> None:
        """The job then saves only what it can trust."""
        self._unsay_break(job)
        if self._may_be_torn and self._is_away:
            job.holding.release()
            job.boundary.snapshot = self._done

    def _unsay_break(self, job: AcceleratorJob) -> None:
        """An error has left the loop. One before a relaunch's first reading tells nothing."""
        if job.marker.word == "left" and not self._resume:
            job.marker.say("")

    def _finish_at_exit(self) -> None:
        if self.job and (hasattr(sys, "last_value") or self.steps.unstepped):
            return self._after_error(self.job)
        if self.steps.ahead:  # The others may be in this batch, so it leaves as any worker does.
            return None
        try:
            self._finish_for_good()
        except InputError as error:  # Python would only print it, and exit with 0.
            _log.error("%s", error)
            sys.stdout.flush()
            os._exit(1)
