"""What a rank's stash holds from before each of a trainer's hooks after the last step.

A rank stashes before it knows whether another will be stopped in one of them. The relaunch knows.
"""

from typing import Any

from cotune.torch.checkpoint import snapshots

_KEY = "before hooks"


def with_earlier(part: bytes, earlier: list[tuple[bytes, dict[str, Any]]]) -> bytes:
    """By hook: the rank's own part, and the shared parts that have changed since."""
    each = [{"part": its, "shared": shared} for its, shared in earlier]
    return snapshots.pack(snapshots.unpack([part])[0] | {_KEY: each}) if each else part


def go_back(part: bytes, moment: int) -> tuple[bytes, dict[str, Any]]:
    """The same two, for a hook that is counted from 1."""
    earlier = snapshots.unpack([part])[0].get(_KEY, ())[moment - 1 : moment]
    return next(((its["part"], its["shared"]) for its in earlier), (part, {}))
