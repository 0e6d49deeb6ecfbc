"""The folder of the trainer's best model, which the cluster's checkpoint only names.

A job that has gone back may find that its later steps had replaced that folder by a better one.
That one stands in, until the job finds a better again. journal/the-best-model.md has the reasons.
"""

import json
import shutil
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from accelerate.utils import gather_object
from transformers import utils

from cotune.core.errors import CotuneError, InputError
from cotune.torch.adapter import LOST_BEST

_WEIGHTS = [utils.SAFE_WEIGHTS_NAME, utils.SAFE_WEIGHTS_INDEX_NAME, utils.ADAPTER_SAFE_WEIGHTS_NAME]
_WEIGHTS += utils.WEIGHTS_NAME, utils.WEIGHTS_INDEX_NAME, utils.ADAPTER_WEIGHTS_NAME


class BestCheckpoint:
    """Call each method on all ranks."""

    def __init__(self, trainer: Any, forgets_lost: bool) -> None:
        self._trainer, self._forgets_lost = trainer, forgets_lost
        self._folder = Path(trainer._get_output_dir(None))

    def take_up(self, is_same_job: bool) -> None:
        """At a relaunch. Another job's later folders, as of a fork's source, stand in for none."""
        state = self._trainer.state
        if not (named := state.best_model_checkpoint) or self._find(is_same_job):
            return
        if not self._forgets_lost:
            raise InputError(LOST_BEST.format(named, self._folder))
        state.best_model_checkpoint = state.best_metric = state.best_global_step = None

    def is_written(self) -> bool:
        """Before a save: whether the folder that stands in is this very step's, and must stay."""
        state = self._trainer.state
        if not state.best_global_step:
            return False
        told = self._find()
        return bool(told and told.get("global_step") == state.global_step and self._adopt(told))

    def note_save(self) -> None:
        """A rank with a disk of its own has not seen the folder, but may be the one to be saved."""
        if (state := self._trainer.state).best_global_step:
            state.best_model_checkpoint = gather_object([state.best_model_checkpoint])[0]

    def finish(self, was_restored: bool) -> None:
        state, args = self._trainer.state, self._trainer.args
        if not state.best_global_step:
            return
        if told := self._find():
            self._adopt(told)
        elif was_restored and state.best_model_checkpoint and args.load_best_model_at_end:
            # The trainer would keep the last model.
            raise CotuneError(f"the best model is no longer in {state.best_model_checkpoint}")

    def _adopt(self, told: dict[str, Any]) -> bool:
        """True if that is of a better model than the job has found since it went back."""
        state, sign = self._trainer.state, 1 if self._trainer.args.greater_is_better else -1
        if not (self._was_best(told) and sign * told["best_metric"] > sign * state.best_metric):
            return False
        state.best_metric, state.best_global_step = told["best_metric"], told["global_step"]
        return True

    def _find(self, is_same_job: bool = False) -> dict[str, Any] | None:
        """Points the state at the folder, and gives what that says. None if a saver lacks it."""
        trainer, own = self._trainer, []
        if trainer.args.should_save:
            folder = trainer.state.best_model_checkpoint and self._locate(is_same_job)
            told = _state_in(folder) if folder else {}
            facts = {it: told.get(it) for it in ("global_step", "best_global_step", "best_metric")}
            own.append(folder and facts | {"folder": str(self._copy_in(folder))})
        if not all(found := gather_object(own)):
            return None
        trainer.state.best_model_checkpoint = found[0]["folder"]
        return dict(found[0])

    def _locate(self, is_same_job: bool) -> Path | None:
        named = Path(self._trainer.state.best_model_checkpoint)
        for folder in self._folder / named.name, named:
            if self._is_this_runs(folder):
                return folder
        homes = {self._folder, *[named.parent] * is_same_job}
        folders = (it for home in homes for it in home.glob("checkpoint-*"))
        states = {it: _state_in(it) for it in folders if self._is_this_runs(it)}
        since = self._trainer.state.best_global_step or 0
        steps = {it: told["global_step"] for it, told in states.items() if self._was_best(told)}
        return max((it for it in steps if steps[it] > since), key=steps.__getitem__, default=None)

    def _is_this_runs(self, folder: Path) -> bool:
        """It is whole, and has come by way of the evaluation that the job knows as its best."""
        if not (told := _state_in(folder)):  # A subclass may write none.
            return any((folder / name).exists() for name in _WEIGHTS)
        state = self._trainer.state
        if self._was_best(told) and told["best_metric"] == state.best_metric:
            return True
        step = min(told["global_step"], state.best_global_step or told["global_step"])
        return self._score(told["log_history"], step) == self._score(state.log_history, step)

    def _score(self, logs: list[dict[str, Any]], step: int) -> object:
        name = f"eval_{(self._trainer.args.metric_for_best_model or '').removeprefix('eval_')}"
        return next((it[name] for it in logs if it.get("step") == step and name in it), None)

    @staticmethod
    def _was_best(told: dict[str, Any]) -> bool:
        """As it was saved."""
        return bool(told.get("global_step")) and told["global_step"] == told.get("best_global_step")

    def _copy_in(self, folder: Path) -> Path:
        """From another `output_dir`, whose owner may yet delete it."""
        if (own := self._folder / folder.name).exists():
            return folder
        self._folder.mkdir(parents=True, exist_ok=True)
        with TemporaryDirectory(dir=self._folder) as partial:
            copy = shutil.copytree(folder, Path(partial, folder.name))
            with suppress(OSError):  # A machine that shares this disk has been quicker.
                copy.rename(own)
        return own


def _state_in(folder: Path) -> dict[str, Any]:
    """Empty unless the trainer has written all of the folder."""
    try:
        return dict(json.loads((folder / "trainer_state.json").read_bytes()))
    except (OSError, ValueError):
        return {}
