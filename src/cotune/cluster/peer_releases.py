"""Which release each replica last ran. One that is down may come back as it was, and lead."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

from msgspec import Struct

from cotune.cluster.calls import NodeReport, Unreachable
from cotune.cluster.checked import decode_checked, encode_checked
from cotune.cluster.files import write_private
from cotune.core.releases import Release


class _File(Struct):
    releases: dict[int, Release] = {}


class PeerReleases:
    def __init__(self, disk: Path) -> None:
        self._path, self._saved = disk / "releases.json", _File()
        with contextlib.suppress(OSError):
            self._saved = decode_checked(self._path.read_bytes(), _File, needs_hash=True) or _File()
        self.known = dict(self._saved.releases)

    def learn(self, reports: Sequence[NodeReport | Unreachable]) -> None:
        self.known = releases_in(reports, self.known)
        if (file := _File(self.known)) != self._saved:
            with contextlib.suppress(OSError):
                write_private(self._path, encode_checked(file))
                self._saved = file


def releases_in(
    reports: Sequence[NodeReport | Unreachable], known: dict[int, Release]
) -> dict[int, Release]:
    """Of a silent replica, the oldest that any remembers. One that none has seen is left out."""
    answers = {number: it for number, it in enumerate(reports) if isinstance(it, NodeReport)}
    found = dict(known)
    for answer in answers.values():
        for number, release in (answer.releases or {}).items():
            found[number] = min(release, found.get(number, release))
    return found | {number: answer.release for number, answer in answers.items()}
