"""Under Lightning, the trainer and the script's hooks call `set_epoch`.

A relaunch in mid-epoch runs neither, so the job makes that call, or restores the part's state.
"""

from typing import Any

from torch.utils.data import IterableDataset

from cotune.core.errors import InputError
from cotune.torch.data import anatomy, contract
from cotune.torch.data.reader import Reader


def leave_to_hooks(reader: Reader) -> None:
    parts = {path: it for path, it in reader.data.items() if hasattr(it, "set_epoch")}
    holders = tuple(f"{path}." for path in parts)
    reader.told = [
        part
        for path, part in parts.items()
        if not path.startswith(holders) or path.endswith(".sampler")
        if path not in reader.parts.parts or path.endswith(".sampler")
    ]
    epochs = {f"{path}'s epoch": _Epoch(part) for path, part in parts.items() if _notes_epoch(part)}
    reader.parts.parts, reader.trainer_tells = epochs | reader.parts.parts, True


def _notes_epoch(part: object) -> bool:
    has_epoch = type(getattr(part, "epoch", None)) is int
    return has_epoch and anatomy.gives_order(part) and not anatomy.has_state(part)


class _Epoch:
    """A hook may tell a sampler or a stream any number, or none. The order's check vets this."""

    def __init__(self, part: Any) -> None:
        self._part = part

    def state_dict(self) -> int:
        return int(self._part.epoch)

    def load_state_dict(self, epoch: int) -> None:
        self._part.set_epoch(epoch)


class LoggedCalls:
    """0.4.0 saved the hooks' calls, to repeat them. Its checkpoint must need none but the job's."""

    def __init__(self) -> None:
        self._reader: Reader | None = None
        self._saved: Any = None

    def attach(self, reader: Reader) -> None:
        self._reader = reader
        self.load_state_dict(self._saved)

    def state_dict(self) -> dict[str, Any]:
        return {}

    def load_state_dict(self, saved: Any, /) -> None:
        self._saved, reader = saved, self._reader
        if not (reader and saved) or saved["tells all"] or reader.data_order == "any":
            return
        calls = [call for call in saved["calls"] if not call[0].endswith("sampler")]
        if not calls:
            reader.told = [it for it in reader.told if not isinstance(it, IterableDataset)]
            return
        # Each has the part, the epoch, its number, the generators drawn from, and more arguments.
        are_plain = all(call[1] == call[2] and not any(call[3:6]) for call in calls)
        others = (it for path, it in reader.parts.parts.items() if not path.endswith("sampler"))
        if not are_plain or any(hasattr(it, "set_epoch") for it in others):
            raise InputError(
                "the checkpoint is of 0.4.0, and lacks what your hooks' calls of set_epoch have "
                f"done to the data. {contract.ACCEPT}"
            )
