"""The script's `state`, which may differ by rank: what a rank saves of it, and gets back.

No other rank's copy stands in for it. journal/rank-state.md has the reasons.
"""

import logging
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain
from typing import Any, Protocol

from cotune.core.errors import InputError
from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.trees import fingerprint
from cotune.worker.trainer import ANY_STEP, Blob

# Every rank sends its own part to the lead, in one message.
OWN_EXTRA_BYTES = 256 * 1024
# In `shared`. Checkpoints up to 0.5.0 lack them, and still open.
REFERENCE, COMPLETIONS = "trainer's reference model", "trainer's completions"
PREPARED_LATE = "trainer's late parts"
LATER_PARTS = REFERENCE, COMPLETIONS, PREPARED_LATE

# Ranks' own parts, by step and rank.
Parts = Mapping[tuple[int, int], bytes]

_log = logging.getLogger(__name__)


class Stateful(Protocol):
    def state_dict(self) -> Mapping[str, Any]: ...

    def load_state_dict(self, state: Any, /) -> object: ...


class OwnState:
    """Objects that do not fit a rank's own part are saved once, with the shared state."""

    def __init__(self, objects: Mapping[str, Stateful], rank: int, workers: int) -> None:
        self.objects, self._rank, self._workers = objects, rank, workers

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
        return {"digests": digests, "copies": copies, "workers": self._workers}

    def _survey(self, room: float) -> tuple[dict[str, int], dict[str, Any]]:
        digests, fitting = {}, {}
        for name in sorted(self.objects):
            state = self.objects[name].state_dict()
            digests[name], size, _ = fingerprint(state, f"state {name}")
            if size <= room:
                fitting[name], room = state, room - size
        return digests, fitting

    def choose(self, tree: Any, parts: Parts) -> tuple[dict[str, Any], Any]:
        """The objects' states, and the rest of this rank's part. `tree` is the shared state."""
        step, rank = tree["progress"]["step"], self._rank
        shared = {name: tree["parts"][name] for name in self.objects}
        mine = _tree_of(parts.get((step, rank)) or parts.get((ANY_STEP, rank)))
        if "digests" in mine:
            if misfits := _misfits(tree, mine) & self.objects.keys():
                raise refuse_differing_state(misfits)
            if "trail" in mine and mine.get("interrupted"):
                return shared | self._caught_up(mine, first_part(parts, step)), mine
            return shared | self._copies(mine), mine
        # A backup holds a rank's data alone, so the rest comes from another.
        other = first_part(parts, step)
        rest = other.get("own", {})
        if backup := mine.get("own", {}).get("data"):
            rest = rest | {"data": backup | {"later": rest.get("data"), "step": step}}
        return shared | self._without_own_part(step, parts, other), other | {"own": rest}

    def _without_own_part(self, step: int, parts: Parts, other: Any) -> dict[str, Any]:
        """For a rank that is new to the job, or was away when an earlier release saved it."""
        rank, copies = self._rank, self._copies(other)
        if not (names := ", ".join(sorted(copies))):
            return {}
        if rank < other.get("workers", 0):
            raise InputError(
                f"the state of step {step} lacks rank {rank}'s own {names}. If it is an export, "
                f"copy rank-{rank}-step-{step}.shard from that rank's machine. If another rank's "
                "copy will do, pass those objects in `shared`"
            )
        earlier = max((at for at, its in parts if its == rank and 0 <= at < step), default=None)
        if earlier is not None and "trail" in (older := _tree_of(parts[earlier, rank])):
            words = "rank %d was away when step %d was saved, so its own `state` is of step %d"
            _log.warning(words, rank, step, earlier)
            return self._caught_up(older, other)
        _log.warning("rank %d is not in the checkpoint, and begins with another's %s", rank, names)
        return copies

    def _caught_up(self, behind: Any, ahead: Any) -> dict[str, Any]:
        """0.4.0 saved parts that lagged, with hashes that show which objects were alike."""
        samples = [*behind["samples"].items(), *ahead.get("samples", {}).items()]

        def was_alike(name: str) -> bool:
            seen = {(at, its.get(name)) for at, by_rank in samples for its in by_rank.values()}
            has_held_it = behind["digests"].get(name) in ahead.get("trail", {}).get(name, ())
            return has_held_it and len(seen) == len(dict(seen))

        later = (
            {} if ahead.get("interrupted") and behind.get("interrupted") else self._copies(ahead)
        )
        return self._copies(behind) | {name: its for name, its in later.items() if was_alike(name)}

    def _copies(self, part: Any) -> dict[str, Any]:
        copies = part.get("copies", {}).items()
        return {name: _tree_of(packed)["copy"] for name, packed in copies if name in self.objects}


def _misfits(tree: Any, part: Any) -> set[str]:
    """The objects that an own part has left to the shared state, though that has others."""
    may_lag = tree.get("interrupted") or part.get("interrupted") or part.get("unsettled")
    if may_lag or tree["progress"].get("parted"):
        return set()
    # Releases up to 0.3.0 noted no hashes there, and made those in own parts differently.
    if "digests" not in tree or part.keys().isdisjoint(("workers", "samples")):
        return set()
    return {name for name, its in _left_out(part).items() if tree["digests"].get(name) != its}


def check_loadable(shards: Sequence[Blob], rank: int) -> int:
    """As far as can be told without loading. Gives the number of workers that saved it, or 0."""
    tree, parts = snapshots.unpack(shards, only_reads=True)
    if misfits := _misfits(tree, _tree_of(parts.get((step := tree["progress"]["step"], rank)))):
        raise refuse_differing_state(misfits)
    return int(first_part(parts, step).get("workers", 0))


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


def data_of_all(parts: Parts, step: int, workers: int) -> Iterator[Any]:
    for rank in range(workers):
        if "digests" not in (its := _tree_of(parts.get((step, rank)))):
            raise InputError(
                f"the checkpoint lacks the state of rank {rank}'s data, so that cannot be split "
                f"anew. Launch {workers} workers once more; or for an export, copy all ranks' files"
            )
        yield its["own"]["data"]


def own_of(parts: Parts, step: int, name: str, rank: int) -> Any:
    """From that rank's own part, or else its backup. None if there is neither."""
    part = parts.get((step, rank)) or parts.get((ANY_STEP, rank))
    return _tree_of(part).get("own", {}).get(name)


def before_hook(part: bytes, moment: int) -> tuple[bytes, dict[str, Any]]:
    """Of 0.5.1's stash: the own part, and any other shared parts, from before a trainer's hook."""
    earlier = _tree_of(part).get("before hooks", ())[moment - 1 : moment]
    return next(((its["part"], its["shared"]) for its in earlier), (part, {}))


def for_replacement(part: bytes, workers: int) -> bytes:
    """A checkpoint's part, beside a live state that may have been fitted to another batch since.

    Empty for a backup, and for a part of another number of workers.
    """
    if "digests" not in (tree := _tree_of(part)) or tree.get("workers", workers) != workers:
        return b""
    tree["own"].pop("recipe", None)
    return snapshots.pack(tree)


def recipe_in(parts: Parts, step: int) -> Any:
    first = [first_part(parts, step)]
    trees = chain(first, (_tree_of(it) for (at, _), it in sorted(parts.items()) if at == step))
    return next(filter(None, (tree.get("own", {}).get("recipe") for tree in trees)), {})


def _tree_of(part: bytes | None) -> Any:
    return snapshots.unpack([part])[0] if part else {}


def first_part(parts: Parts, step: int) -> Any:
    """The lowest rank's part, unless its script was interrupted and another's was not."""

    def whole() -> Iterator[Any]:
        trees = (_tree_of(part) for (at, _), part in sorted(parts.items()) if at == step)
        return (tree for tree in trees if "digests" in tree)

    finished = (it for it in whole() if not (it.get("interrupted") or it.get("unfinished")))
    return next(finished, None) or next(whole(), {})


def _left_out(part: Any) -> dict[str, int]:
    return {name: its for name, its in part["digests"].items() if name not in part["copies"]}
