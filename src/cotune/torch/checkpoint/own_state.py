"""The script's `state`, which may differ by rank: what a rank saves of it, and gets back."""

import logging
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, Protocol

from cotune.core.errors import InputError
from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.likeness import Likeness, Trail
from cotune.torch.checkpoint.trees import fingerprint
from cotune.worker.trainer import ANY_STEP, Blob

# Every rank sends its own part to the lead, in one message.
OWN_EXTRA_BYTES = 256 * 1024
# An object with more than this outside its tensors takes too long to hash at every step.
_FOLLOWED_TEXT_BYTES = 16 * 1024

# Ranks' own parts, by step and rank.
Parts = Mapping[tuple[int, int], bytes]

_log = logging.getLogger(__name__)


class Stateful(Protocol):
    def state_dict(self) -> Mapping[str, Any]: ...

    def load_state_dict(self, state: Any, /) -> object: ...


class OwnState:
    """Objects that do not fit a rank's own part are saved once, with the shared state."""

    def __init__(self, objects: Mapping[str, Stateful], rank: int) -> None:
        self.objects, self._rank = objects, rank
        self._likeness, self._trail = Likeness(), Trail()
        self._followed = set(objects)

    def follow(self, step: int) -> None:
        """After each step, once the script has updated its objects."""
        digests = {}
        for name in sorted(self._followed):
            digests[name], size, text_size = fingerprint(self.objects[name].state_dict(), name)
            if size > OWN_EXTRA_BYTES or text_size > _FOLLOWED_TEXT_BYTES:
                self._followed.remove(name)
        self._trail.step(step, digests)

    def end_generation(self) -> None:
        self._trail.end_generation()

    def sample(self, step: int) -> None:
        """All ranks must call it after the same steps."""
        if self.objects:
            self._likeness.add({step: {self._rank: self.digests()}})

    def digests(self) -> dict[str, int]:
        return self._survey(0)[0]

    def too_large(self) -> dict[str, int]:
        """The hashes of the objects that are saved only once, and so must not differ."""
        digests, fitting = self._survey(OWN_EXTRA_BYTES)
        return _left_out({"digests": digests, "copies": fitting})

    def saved(self, room: float) -> dict[str, Any]:
        """All objects by their hash, and as many as fit in full."""
        digests, fitting = self._survey(room)
        copies = {name: snapshots.pack({"copy": state}) for name, state in fitting.items()}
        self._trail.keep({name: digests[name] for name in fitting})
        past = {"samples": self._likeness.samples, "trail": self._trail.kept}
        return {"digests": digests, "copies": copies, **past}

    def _survey(self, room: float) -> tuple[dict[str, int], dict[str, Any]]:
        digests, fitting = {}, {}
        for name in sorted(self.objects):
            state = self.objects[name].state_dict()
            digests[name], size, _ = fingerprint(state, f"state {name}")
            if size <= room:
                fitting[name], room = state, room - size
        return digests, fitting

    def choose(self, tree: Any, parts: Parts, left_at: int) -> tuple[dict[str, Any], Any]:
        """The states to load, without those that stay as they are; and the rest of the own part.

        `tree` is the shared state. `left_at` is the step that this process had come to, or 0.
        """
        step, rank = tree["progress"]["step"], self._rank
        shared = {name: tree["parts"][name] for name in self.objects}
        mine = _tree_of(parts.get((step, rank)) or parts.get((ANY_STEP, rank)))
        if "digests" in mine:
            if misfits := _misfits(tree, mine) & self.objects.keys():
                raise refuse_differing_state(misfits)
            self._likeness.forget_after(0)
            self._likeness.add(mine.get("samples", {}))
            self._trail.kept = mine.get("trail", {})
            states = shared | self._copies(mine)
            if mine.get("interrupted") and not (donor := _donor(parts, step)).get("interrupted"):
                self._likeness.add(donor.get("samples", {}))
                later = self._copies(donor).items()
                states |= {n: it for n, it in later if self._is_outdone(n, mine["digests"], donor)}
            return states, mine
        # A backup holds a rank's data alone, so the rest comes from another.
        donor = _donor(parts, step)
        earlier = max((at for at, its in parts if its == rank and 0 <= at < step), default=None)
        older = _tree_of(parts[earlier, rank]) if earlier is not None else {}
        is_in_memory = left_at > 0 and (left_at <= step or "digests" not in older)
        # The hashes in a part of an earlier release cannot be compared.
        older = older if "trail" in older else {}
        kept = dict.fromkeys(self.objects) if is_in_memory else self._copies(older)
        digests = self.digests() if is_in_memory else older.get("digests", {})
        self._likeness.forget_after(step)
        for part in older, donor:
            self._likeness.add(part.get("samples", {}))
        small = shared.keys() - (_left_out(donor).keys() if donor else set())
        own = {name for name in kept.keys() & small if not self._is_outdone(name, digests, donor)}
        trail = self._trail.kept if is_in_memory else older.get("trail", {})
        self._trail.kept = donor.get("trail", {}) | {n: trail[n] for n in own & trail.keys()}
        # An object that was alike when last seen may have begun to differ since.
        if not is_in_memory and (taken := sorted(small - own)):
            words = "rank %d takes another's %s: any change of its own after step %d is lost"
            _log.warning(words, rank, ", ".join(taken), earlier if older else 0)
        if own:
            words = "rank %d goes on after step %d with its own %s of step %d"
            age = left_at if is_in_memory else earlier
            _log.warning(words, rank, step, ", ".join(sorted(own)), age)
        states = {
            name: its for name, its in (shared | self._copies(donor)).items() if name not in own
        }
        states |= {} if is_in_memory else {name: kept[name] for name in own}
        rest = donor.get("own", {})
        if backup := mine.get("own"):
            rest = rest | {"data": backup["data"] | {"later": rest.get("data"), "step": step}}
        return states, donor | {"own": rest}

    def _copies(self, part: Any) -> dict[str, Any]:
        copies = part.get("copies", {}).items()
        return {name: _tree_of(packed)["copy"] for name, packed in copies if name in self.objects}

    def _is_outdone(self, name: str, own: Mapping[str, int], donor: Any) -> bool:
        """Whether the donor has gone on from this rank's copy, and no two ranks' have differed."""
        forms = {own.get(name), *self._trail.earlier_ends(name)}
        has_held_it = not forms.isdisjoint(donor.get("trail", {}).get(name, ()))
        return has_held_it and not self._likeness.has_differed(name)


def _misfits(tree: Any, part: Any) -> set[str]:
    """The objects that an own part has left to the shared state, though that has others."""
    may_lag = tree.get("interrupted") or part.get("interrupted") or part.get("unsettled")
    if may_lag or tree["progress"].get("parted"):
        return set()
    # Earlier releases noted no hashes there, and made those in own parts differently.
    if "digests" not in tree or "samples" not in part:
        return set()
    return {name for name, its in _left_out(part).items() if tree["digests"].get(name) != its}


def check_loadable(shards: Sequence[Blob], rank: int) -> None:
    """As far as can be told without loading, and so whatever script is launched."""
    tree, parts = snapshots.unpack(shards)
    if misfits := _misfits(tree, _tree_of(parts.get((tree["progress"]["step"], rank)))):
        raise refuse_differing_state(misfits)


def check_alike(parts: Iterable[bytes]) -> None:
    """Refuses own parts that leave different objects to the one shared state."""
    trees = (tree for tree in map(_tree_of, parts) if "digests" in tree)
    each = [_left_out(tree).items() for tree in trees if not tree.get("interrupted")]
    if names := {name for other in each[1:] for name, _ in other ^ each[0]}:
        raise refuse_differing_state(names)


def refuse_differing_state(names: Iterable[str]) -> InputError:
    return InputError(
        f"state {' or '.join(map(repr, sorted(names)))} differs by rank, but a checkpoint holds at "
        f"most {OWN_EXTRA_BYTES:,} bytes for each; pass it in `shared` if one rank's copy will do, "
        "or save it yourself"
    )


def is_whole(part: bytes) -> bool:
    """False for a backup."""
    return "digests" in _tree_of(part)


def _tree_of(part: bytes | None) -> Any:
    return snapshots.unpack([part])[0] if part else {}


def _donor(parts: Parts, step: int) -> Any:
    """The lowest rank's part, unless its script was interrupted and another's was not."""

    def whole() -> Iterator[Any]:
        trees = (_tree_of(part) for (at, _), part in sorted(parts.items()) if at == step)
        return (tree for tree in trees if "digests" in tree)

    return next((it for it in whole() if not it.get("interrupted")), None) or next(whole(), {})


def _left_out(part: Any) -> dict[str, int]:
    return {name: its for name, its in part["digests"].items() if name not in part["copies"]}
