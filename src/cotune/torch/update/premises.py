"""Collects what a run has shown against the lossy settings that its owner did not name."""

from dataclasses import dataclass

from cotune.core.harm import Doubt


@dataclass
class Premises:
    """Only the lead's count, so workers need not agree."""

    # Those that the owner's options do not overrule.
    heeded: frozenset[Doubt] = frozenset()
    doubts: tuple[Doubt, ...] = ()

    def note(self, doubt: Doubt, is_seen: bool) -> None:
        if is_seen and self.minds(doubt):
            self.doubts += (doubt,)

    def minds(self, doubt: Doubt) -> bool:
        return doubt in self.heeded and doubt not in self.doubts
