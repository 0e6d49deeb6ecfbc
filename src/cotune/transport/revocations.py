"""The jobs whose tickets a listener no longer honours. The set only grows."""

from collections.abc import Callable, Iterable
from typing import Literal

from cotune.core.messages import JOB
from cotune.transport.tls import Revoked

Act = Literal["add", "read", "remove"]


class Revocations:
    def __init__(self, current: bool = True) -> None:
        self.jobs: frozenset[str] = frozenset()
        # False while the set may be from an old disk.
        self.current = current
        # Each is given every identity that is newly revoked, to hang up on it.
        self.watchers: list[Callable[[str], None]] = []

    def add(self, jobs: Iterable[str]) -> None:
        new = frozenset(jobs) - self.jobs
        self.jobs |= new
        for job in new:
            for watcher in self.watchers:
                watcher(JOB + job)

    def check(self, identity: str) -> None:
        if not identity.startswith(JOB):
            return
        if (job := identity.removeprefix(JOB)) in self.jobs:
            raise Revoked(f"an operator has revoked the ticket of job {job!r}")
        if not self.current:
            raise ConnectionError("it has yet to learn which tickets are revoked")

    async def confirm(self, identity: str, act: Act = "remove") -> None:
        """As `check`, before an act. A listener that may have missed a revocation asks first."""
        self.check(identity)
