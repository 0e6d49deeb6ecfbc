"""What the job asks of a script's data, so that a resume never has other data without a word.

A part of a loader is stock, has a `state_dict`, or is declared to follow from the epoch. A sampler
or a stream may be none of these, as every resume checks the order that it gives.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal, TypeAlias, get_args

from cotune.core.errors import InputError
from cotune.torch.data import anatomy

# The owner's word: the data follows from the epoch and the seeds; or a resume may have any order.
DataOrder: TypeAlias = Literal["epoch", "any"]
# By the part's number and the attribute's name. Up to 0.4.0 a value could also be a list.
Numbers: TypeAlias = dict[tuple[int, str], Any]

ACCEPT = 'To go on from this checkpoint all the same, pass data_order="any"'
ADD_STATE = "give it state_dict and load_state_dict"


class OtherOrder(Exception):
    """A replay has not given what the checkpoint's epoch gave."""


def refuse_other_order() -> InputError:
    return InputError(
        "the loader does not repeat the order of the checkpoint's epoch. Keep its seeds as they "
        f"were, and let the order of a sampler or stream follow from set_epoch, or {ADD_STATE}. "
        f"{ACCEPT}"
    )


def require_data_order(data_order: object) -> None:
    if data_order is not None and data_order not in get_args(DataOrder):
        raise InputError(f'data_order is "epoch" or "any", not {data_order!r}')


def refuse_unchecked(told: Iterable[object]) -> None:
    """No check of the order shows what `set_epoch` does to a dataset's samples."""
    for part in told:
        if not (anatomy.gives_order(part) or anatomy.is_librarys(part, "set_epoch")):
            raise InputError(
                f"{type(part).__name__} has a set_epoch, and a resume could not tell what its "
                'earlier calls have done. Pass data_order="epoch" if set_epoch(n) alone makes it '
                f"ready for epoch n; or else {ADD_STATE}"
            )


class Unsaved:
    """Notices a number that a script has set in a sampler or stream, which a resume would lose."""

    def __init__(self, parts: Sequence[object]) -> None:
        self._parts = parts
        self._own = {
            number: vars(part)
            for number, part in enumerate(parts)
            if hasattr(part, "__dict__") and not anatomy.is_librarys(part, "__iter__")
        }
        self._first = self._read()

    def changes(self) -> Numbers:
        return {key: it for key, it in self._read().items() if it != self._first.get(key, it)}

    def refuse_lost(self, saved: Numbers) -> None:
        """Call it after the replay, which moves those that the part itself counts in."""
        for number, name in sorted((saved.keys() & self._first.keys()) - self.changes().keys()):
            if not anatomy.has_state(part := self._parts[number]):
                raise InputError(
                    f"{type(part).__name__}.{name} was {saved[number, name]} at the checkpoint, "
                    f"and a resume cannot restore that: {ADD_STATE}. {ACCEPT}"
                )

    def _read(self) -> Mapping[tuple[int, str], float]:
        held = (((n, name), it) for n, its in self._own.items() for name, it in [*its.items()])
        return {key: it for key, it in held if type(it) in (int, float) and abs(it) < 2**63}
