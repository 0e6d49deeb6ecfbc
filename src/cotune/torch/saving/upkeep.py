"""Whether a script has updated all of its objects since the commit, as it does after each step."""

from collections.abc import Callable, Mapping

from torch import Tensor

from cotune.core.errors import InputError
from cotune.torch.saving.hashed import glimpse
from cotune.torch.saving.own_state import Stateful
from cotune.torch.saving.trees import flatten

# Objects with more than this outside their tensors take too long to read at every step.
_MOST_TEXT = 256 * 1024

# By object and tensor. The empty name stands for all that is no tensor.
_Place = tuple[str, str]


class Upkeep:
    def __init__(self, objects: Callable[[], Mapping[str, Stateful]]) -> None:
        self._objects = objects
        self._at_commit: dict[_Place, int] = {}
        # What has changed after every step that was watched; None before the first.
        self._usual: set[_Place] | None = None
        self._is_in_vain = False

    def note_commit(self) -> None:
        self._at_commit = self._marks()

    def learn(self) -> None:
        """The script has come back for its next step."""
        changed = self._changed()
        self._usual = changed if self._usual is None else self._usual & changed
        self._is_in_vain |= {name for name, _ in self._usual} != self._objects().keys()

    @property
    def is_done(self) -> bool:
        """Never, if any object is updated only now and then, as that may be due."""
        return bool(self._usual and not self._is_in_vain and self._usual <= self._changed())

    def _changed(self) -> set[_Place]:
        return {at for at, mark in self._marks().items() if mark != self._at_commit.get(at)}

    def _marks(self) -> dict[_Place, int]:
        marks: dict[_Place, int] = {}
        for name, part in () if self._is_in_vain else self._objects().items():
            tensors: dict[str, Tensor] = {}
            try:
                text = repr(flatten(part.state_dict(), tensors, name))
            except (InputError, RecursionError):  # A save refuses it by name.
                text = ""
            self._is_in_vain |= not 0 < len(text) <= _MOST_TEXT
            marks |= {(name, where): glimpse([tensor]) for where, tensor in tensors.items()}
            marks[name, ""] = hash(text)
        return marks
