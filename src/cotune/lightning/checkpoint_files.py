"""The files of each `ModelCheckpoint`, which the cluster's checkpoint only names.

Each gets a mark. A job that has gone back so knows the files of the steps that it gave up. It
writes over those, and in the end they stand in for any named file that they had replaced.
journal/the-best-model.md has the reasons.
"""

import json
import os
import re
import shutil
import zipfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from typing import Any, NamedTuple
from uuid import uuid4

import torch
from lightning.fabric.utilities.cloud_io import get_filesystem
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.plugins import AsyncCheckpointIO

from cotune.core.errors import CotuneError, InputError
from cotune.torch.adapter import LOST_BEST
from cotune.torch.tools import swapped

_PATHS = "best_model_path", "kth_best_model_path", "last_model_path"
# In place of a step: the script's own way to save has left no mark, or nothing at that path.
_UNMARKED, _ELSEWHERE = -1, -2
_MARK = re.compile(rb"cotune wrote this file: (\[.*?\])\n")


class _Mark(NamedTuple):
    run: str
    job: str
    # The callback's place among the trainer's.
    saver: int
    step: int
    # None unless it was among the best.
    score: float | None
    # Its path in the callback's folder. A copy elsewhere, or a file beside it, is the script's.
    name: str


class CheckpointFiles:
    """Only rank 0 writes them. Call the methods that look at them on all ranks."""

    def __init__(self, trainer: Any, forgets_lost: bool) -> None:
        self._trainer, self._forgets_lost = trainer, forgets_lost
        self._savers = [it for it in trainer.callbacks if isinstance(it, ModelCheckpoint)]
        self._run: str = trainer.strategy.broadcast(uuid4().hex)
        # By path, the step at which the job wrote each file that it has not deleted since.
        self._written: dict[str, int] = {}
        # By callback, the folder that the checkpoint had for it.
        self._earlier: dict[int, str] = {}

    def state_dict(self) -> dict[str, Any]:
        return {"run": self._run, "written": dict(self._written)}

    def load_state_dict(self, saved: Any) -> None:
        """Up to 0.6.0 no file had a mark."""
        if saved:
            self._run, self._written = saved["run"], dict(saved["written"])

    def claim(self, checkpoint: dict[str, Any]) -> None:
        """Before it is restored. A callback would forget its scores if its folder has changed."""
        states = checkpoint.get("callbacks", {})
        for number, saver in enumerate(self._savers):
            old = states.get(saver.state_key, {}).get("dirpath")
            if not (old and saver.dirpath) or old == saver.dirpath:
                continue
            move, self._earlier[number] = partial(_moved, old, str(saver.dirpath)), old
            state = states[saver.state_key]
            state |= {name: move(state[name]) for name in state.keys() & _PATHS}
            state["best_k_models"] = {move(it): its for it, its in state["best_k_models"].items()}
            state["dirpath"] = saver.dirpath
            self._written = {move(path): step for path, step in self._written.items()}

    def take_up(self) -> None:
        """At a relaunch."""
        for number, saver in enumerate(self._savers):
            if self._trainer.is_global_zero and number in self._earlier:
                self._copy_in(number, self._earlier[number])
            kept = self._by_rank_0(partial(self._ranking, number)) if saver.best_k_models else {}
            if kept is None and not self._forgets_lost:
                named = _moved(
                    str(saver.dirpath), self._earlier.get(number, ""), saver.best_model_path
                )
                raise InputError(LOST_BEST.format(named, saver.dirpath))
            if kept is None:
                _rank(saver, self._by_rank_0(partial(self._intact, saver)))

    @contextmanager
    def marking(self) -> Iterator[None]:
        with ExitStack() as stack:
            for number, it in enumerate(self._savers):
                own = {
                    "file_exists": partial(self._is_taken, number, it.file_exists),
                    "_save_checkpoint": partial(self._save, number, it._save_checkpoint),
                    "_remove_checkpoint": partial(self._remove, it._remove_checkpoint),
                }
                stack.enter_context(swapped(it, **own))
            yield

    def finish(self, was_restored: bool) -> None:
        """If the job may have gone back, each callback then names the files that there are."""
        trainer = self._trainer
        if not trainer.strategy.reduce_boolean_decision(was_restored, all=False):
            return
        if _writes_later(trainer):
            trainer.strategy.checkpoint_io.teardown()  # It waits.
        for number, saver in enumerate(self._savers):
            if saver.best_k_models:
                if (kept := self._by_rank_0(partial(self._ranking, number))) is None:
                    raise CotuneError(f"the best model is no longer in {saver.best_model_path}")
                if kept != {it: float(score) for it, score in saver.best_k_models.items()}:
                    _rank(saver, kept)
            if trainer.is_global_zero and saver.save_top_k > 0:
                named = {*self._written, *saver.best_k_models, *map(vars(saver).get, _PATHS)}
                for path in self._given_up(number, saver.dirpath).keys() - named:
                    if saver._should_remove_checkpoint(trainer, path, ""):
                        trainer.strategy.remove_checkpoint(path)

    def _by_rank_0(self, look: Any) -> Any:
        return self._trainer.strategy.broadcast(look() if self._trainer.is_global_zero else None)

    def _ranking(self, number: int) -> dict[str, float] | None:
        """The best files that there are, by score. None if none is as good as the callback's."""
        saver = self._savers[number]
        kept, sign = self._intact(saver), 1 if saver.mode == "min" else -1
        if not (lost := len(saver.best_k_models) - len(kept)):
            return kept
        given_up = self._given_up(number, saver.dirpath).items()
        scores = {path: it.score for path, it in given_up if it.score is not None}
        kept |= sorted(scores.items(), key=lambda it: sign * it[1])[:lost]
        best = min(sign * float(it) for it in saver.best_k_models.values())
        return kept if any(sign * it <= best for it in kept.values()) else None

    def _intact(self, saver: ModelCheckpoint) -> dict[str, float]:
        def is_intact(path: str) -> bool:
            if (step := self._written.get(path, _UNMARKED)) < 0:
                return step == _ELSEWHERE or bool(get_filesystem(path).exists(path))
            mark = _mark_of(path)
            return mark is not None and (mark.run, mark.step) == (self._run, step)

        return {path: float(it) for path, it in saver.best_k_models.items() if is_intact(path)}

    def _given_up(self, number: int, folder: Any) -> dict[str, _Mark]:
        """That callback's files, of steps that the job has gone back behind."""
        marks = {it: _mark_of(it) for it in _files_in(folder, self._savers[number].FILE_EXTENSION)}
        return {
            it: mark for it, mark in marks.items() if mark and self._is_given_up(number, it, mark)
        }

    def _is_given_up(self, number: int, path: str, mark: _Mark | None) -> bool:
        if not mark or (mark.run, mark.job, mark.saver) != (self._run, self._job, number):
            return False
        if earlier := self._earlier.get(number):
            path = _moved(earlier, str(self._savers[number].dirpath), path)
        return self._name(number, path) == mark.name and self._written.get(path) != mark.step

    def _name(self, number: int, path: str) -> str:
        return path.removeprefix(os.path.join(str(self._savers[number].dirpath), ""))

    def _copy_in(self, number: int, earlier: str) -> None:
        """The logger has made a new folder, or the script has. The old one stays as it is."""
        saver = self._savers[number]
        folder = str(saver.dirpath)
        named = {*saver.best_k_models, saver.best_model_path} - {""}
        sources = {_moved(folder, earlier, it) for it in named}
        for source in sources | self._given_up(number, earlier).keys():
            theirs, ours = get_filesystem(source), get_filesystem(folder)
            if theirs.isfile(source) and not ours.exists(path := _moved(earlier, folder, source)):
                ours.makedirs(os.path.dirname(path), exist_ok=True)
                if saver.save_top_k == -1:  # They are many, and none is ever written over.
                    with suppress(OSError):
                        os.link(source, path)
                        continue
                with theirs.open(source) as old, ours.open(f"{path}.partial", "wb") as new:
                    shutil.copyfileobj(old, new)
                ours.mv(f"{path}.partial", path)

    def _is_taken(self, number: int, stock: Any, path: str, trainer: Any) -> bool:
        if not stock(path, trainer):
            return False
        is_free = self._by_rank_0(lambda: self._is_given_up(number, path, _mark_of(path)))
        return not is_free or path in self._savers[number].best_k_models

    def _save(self, number: int, stock: Any, trainer: Any, path: str) -> None:
        score, write = (
            self._savers[number].best_k_models.get(path),
            trainer.strategy.save_checkpoint,
        )
        facts = self._run, self._job, number, trainer.global_step
        mark = json.dumps(
            [*facts, None if score is None else float(score), self._name(number, path)]
        )

        def write_marked(checkpoint: dict[str, Any], *others: Any, **options: Any) -> None:
            write(checkpoint | {"cotune": f"cotune wrote this file: {mark}\n"}, *others, **options)

        def look() -> int:
            if _writes_later(trainer) or _mark_of(path):
                return int(trainer.global_step)
            return _UNMARKED if get_filesystem(path).exists(path) else _ELSEWHERE

        with swapped(trainer.strategy, save_checkpoint=write_marked):
            stock(trainer, path)
        self._written[path] = self._by_rank_0(look)

    def _remove(self, stock: Any, trainer: Any, path: str) -> None:
        self._written.pop(path, None)
        stock(trainer, path)

    @property
    def _job(self) -> str:
        """A fork has its source's run, but leaves that one's later files alone."""
        ticket = self._trainer.job.ticket
        return str(ticket.job) if ticket else ""


def _writes_later(trainer: Any) -> bool:
    return isinstance(trainer.strategy.checkpoint_io, AsyncCheckpointIO)


def _rank(saver: ModelCheckpoint, scores: dict[str, float]) -> None:
    order = sorted(scores, key=scores.__getitem__, reverse=saver.mode == "max")
    saver.best_k_models = {path: torch.tensor(scores[path]) for path in order}
    saver.best_model_path, saver.kth_best_model_path = (order[0], order[-1]) if order else ("", "")
    saver.best_model_score = saver.best_k_models.get(saver.best_model_path)
    saver.kth_value = saver.best_k_models.get(saver.kth_best_model_path, saver.kth_value)


def _moved(old: str, new: str, path: str) -> str:
    is_inside = new and path.startswith(folder := os.path.join(old, ""))
    return os.path.join(new, path.removeprefix(folder)) if is_inside else path


def _files_in(folder: Any, extension: str) -> list[str]:
    """As a callback spells them. A link is only another name."""
    if not folder:
        return []
    system = get_filesystem(folder)
    inside = os.path.join(system._strip_protocol(str(folder)), "")
    names = (it.removeprefix(inside) for it in system.find(str(folder)) if it.endswith(extension))
    return [path for it in names if not os.path.islink(path := os.path.join(folder, it))]


def _mark_of(path: str) -> _Mark | None:
    """Read from the bytes, as to unpickle another's file would run its code."""
    with (
        suppress(OSError, zipfile.BadZipFile),
        get_filesystem(path).open(path) as file,
        zipfile.ZipFile(file) as archive,
    ):
        for name in (it for it in archive.namelist() if it.endswith("/data.pkl")):
            if found := _MARK.search(archive.read(name)):
                return _Mark(*json.loads(found[1]))
    return None
