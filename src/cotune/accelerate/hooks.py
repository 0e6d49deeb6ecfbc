"""The script's hooks for `save_state` and `load_state`. Only a folder has what they keep."""

from pathlib import Path
from typing import Any, Literal, get_args

from accelerate.utils import gather_object

from cotune.core.errors import InputError

Word = Literal["run", "skip"]

_SKIP = (
    "If the hooks keep nothing but what is prepared or registered, pass "
    "cotune={'load_hooks': 'skip'}"
)


class StateHooks:
    def __init__(self, accelerator: Any, word: Word | None) -> None:
        if word not in (None, *get_args(Word)):
            raise InputError(f"load_hooks must be one of {get_args(Word)}")
        self._accelerator, self._word = accelerator, word
        # The job goes on from the script's folder, though its own checkpoint be later.
        self.need_folder = word == "run"

    def require_skippable(self, step: int, stale: Path | None) -> None:
        """The job is to go on from its own checkpoint, and not from any `stale` folder."""
        accelerator = self._accelerator
        # A script that has a folder may read what a hook has saved there by itself.
        hooks = accelerator._load_model_state_pre_hook or (
            stale and accelerator._save_model_state_pre_hook
        )
        if self._word == "skip" or not any(gather_object([bool(hooks)])):
            return
        if stale and not self.need_folder:
            cure = f"To go back to {stale}, as stock does, pass cotune={{'load_hooks': 'run'}}"
        elif stale:
            cure = f"To go back to {stale}, launch as many workers as have saved it after a step"
        else:
            cure = "Pass it to register_for_checkpointing, last, or else start a new job"
        raise InputError(
            f"the job's checkpoint, of step {step}, lacks whatever the script's hooks for "
            f"save_state and load_state keep. {cure}. {_SKIP}"
        )
