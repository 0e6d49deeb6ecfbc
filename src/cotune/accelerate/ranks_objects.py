"""Each rank's own copy of the registered objects, as its sums differ from another's.

All ranks first get one shared copy. A rank whose own is missing, and is known to have differed,
does not train on with that.
"""

from collections.abc import Callable, Collection, Mapping
from typing import Any

from torch.utils._pytree import tree_leaves

from cotune.torch.adapter import TrainerAdapter
from cotune.torch.checkpoint.trees import fingerprint, with_factories
from cotune.torch.holding import is_same

# In a rank's own part of a checkpoint; and in its backup, which crosses the spine at every step.
_ROOM_BYTES, _BACKUP_BYTES = 64 * 1024, 4096
# A rank that dies may be some steps behind, and have yet to close an epoch.
_NOTED_BACKUPS = 6


class RanksObjects:
    def __init__(
        self, job: TrainerAdapter, registered: Mapping[str, Any], watched: Collection[str]
    ) -> None:
        """For the `watched` ones, no other rank's copy will do."""
        self._job, self._registered, self._watched = job, registered, watched
        self._backed_up = [*watched]
        # By their moments, the hashes of what this rank's last backups held.
        self._backups: dict[str, dict[str, int]] = {}
        # The objects for which the last load had only another rank's copy.
        self.foreign: set[str] = set()

    def back_up(self, word: str) -> None:
        """Where a checkpoint may be of. One that has outgrown the room is not tried again."""
        job = self._job
        if not (self._backed_up and job.ticket and job.workers > 1):
            return
        states, digests = self._fitting(self._backed_up, _BACKUP_BYTES)
        self._backed_up, moment = [*states], f"{job.progress.step} {word}"
        self._backups = dict([*self._backups.items(), (moment, digests)][-_NOTED_BACKUPS:])
        job.back_up({"registered": {"moment": moment, "states": states, "hashes": digests}})

    def state_dict(self) -> dict[str, Any]:
        states, digests = self._fitting(self._registered, _ROOM_BYTES)
        if self._job.workers > 1 and not self._job.is_sharded:
            large = (name for name in self._watched if name not in states)
            digests |= {name: fingerprint(self._state_of(name), name).digest for name in large}
        notes = {"digests": digests, "backups": dict(self._backups)}
        return {"place": self._place, "states": states, **notes}

    def of_all(self, given: Any, of_rank: Callable[[int], Any], had: int, at: Any) -> Any:
        """Adds what this rank has backed up, if it died, and which objects differed by rank."""
        if not (given and self._watched and "digests" in given):  # Up to 0.6.0 there were none.
            return given
        parts = [of_rank(rank) or {} for rank in range(had)]
        live, notes = [it["digests"] for it in parts if "digests" in it], given["backups"]
        pairs = [(it, given["digests"]) for it in live]
        pairs += [(it["hashes"], notes.get(it["moment"], {})) for it in parts if "moment" in it]
        differing = {name for one, other in pairs for name in one if _differs(one, other, name)}
        own = parts[self._job.rank] if had == self._job.workers else {}
        noted = notes.get(moment := own.get("moment", ""), {})
        is_latest = moment.startswith(f"{at.step} ") and moment == [*notes, ""][len(notes) - 1]
        unchanged = (name for name in noted if not _differs(noted, given["digests"], name))
        kept = own["states"].keys() & unchanged if is_latest else set()
        if "digests" in own:  # At another batch too.
            kept = own["states"].keys() & self._watched
        return given | {"own": {name: own["states"][name] for name in kept}, "differing": differing}

    def load_state_dict(self, saved: Any, /) -> None:
        """After the copy that all ranks get."""
        saved = saved or {}
        states = saved["states"] if saved.get("place") == self._place else saved.get("own", {})
        self.foreign = {*saved.get("differing", ())}.intersection(self._watched) - states.keys()
        for name, each in self._registered.items():
            if name in states and not is_same(states[name], present := each.state_dict()):
                each.load_state_dict(with_factories(states[name], present))

    def _fitting(self, names: Collection[str], room: int) -> tuple[dict[str, Any], dict[str, int]]:
        """Their states, and the hashes of those."""
        states, digests = {}, {}
        for name in names:
            state = self._state_of(name)
            is_small = sum(getattr(it, "nbytes", 1) for it in tree_leaves(state)) <= room
            if is_small and (found := fingerprint(state, name)).size <= room:
                states[name], digests[name], room = state, found.digest, room - found.size
        return states, digests

    def _state_of(self, name: str) -> Any:
        return self._job.holding.state_of(f"shared {name}")

    @property
    def _place(self) -> list[int]:
        job = self._job
        return [job.rank, job.workers, job.rates.own_batch, job.progress.samples]


def _differs(one: Mapping[str, int], other: Mapping[str, int], name: str) -> bool:
    return one[name] != other.get(name, one[name])
