"""Under a cap, jobs that mirror lend most of their shares to those that send.

Senders borrow in proportion to their own shares, so one more of them slows the rest. The controller
raises a ceiling only into room that a cut has freed, whatever is planned here.
"""

from typing import NamedTuple

import numpy as np

from cotune.core.jobs import FleetSpec, JobSpec
from cotune.tuning.arrays import Mask, Reals
from cotune.tuning.policy import JobView

# A lender keeps this part of its share for a step that must sum after all, and so many times what
# its pings need for its votes.
_KEPT, _KEPT_PINGS = 0.25, 4
_TINY = 1e-30


class Loans(NamedTuple):
    # Jobs by links: 1 at the capped links of each job that may lend or borrow.
    uses: Reals
    # Each such job's share, and the part of it that it can spare while it mirrors.
    share: Reals
    spare: Reals

    @classmethod
    def of(cls, fleet: FleetSpec, uses: Reals, views: list[JobView | None]) -> "Loans | None":
        if not any(capped := [link.fleet_cap is not None for link in fleet.links]):
            return None
        share, spare = np.array([_share_and_spare(fleet, view) for view in views]).T
        uses = uses * capped * (share > 0)[:, None]
        return cls(uses * (uses @ (spare @ uses) > 0)[:, None], share, spare)

    @property
    def takes_part(self) -> Mask:
        return np.asarray(self.uses.any(axis=1))

    def ceilings(self, sends: Mask, lends: Mask) -> Reals:
        """What each job is due, were it to send."""
        boost = np.where(self.uses, self._boosts(sends, lends)[0], np.inf).min(axis=1)
        return np.asarray(np.where(self.takes_part, boost, 1.0) * self.share)

    def dilution(self, sends: Mask, lends: Mask, harm: Reals) -> Reals:
        """What it costs the others that each job sends, if an e-fold less ceiling costs `harm`."""
        sending, lending = self._boosts(sends, lends)
        others = harm @ self.uses - harm[:, None]
        return np.asarray((self.uses * others * np.log(lending / sending)).max(axis=1))

    def due(self, sends: Mask, lends: Mask) -> Reals:
        """Nothing is lent on links where no job sends."""
        is_wanted = self.uses @ (sends @ self.uses) > 0
        kept = self.share - self.spare * lends * is_wanted
        return np.where(sends, self.ceilings(sends, lends), kept)

    def _boosts(self, sends: Mask, lends: Mask) -> tuple[Reals, Reals]:
        """Jobs by links: a sender's ceiling over its share, if this job sends, and if it lends."""
        lent, among = (
            np.maximum(each @ self.uses - each[:, None], 0.0)
            for each in (self.spare * lends, self.share * sends)
        )
        sending = 1 + lent / (among + self.share[:, None] + _TINY)
        return sending, np.where(among, 1 + (lent + self.spare[:, None]) / (among + _TINY), sending)


def _share_and_spare(fleet: FleetSpec, view: JobView | None) -> tuple[float, float]:
    if not view or view.share is None or view.spec.mode == "observe":
        return 0.0, 0.0
    if not view.spec.may_mirror or view.current.grant.stranded or _saves_across(fleet, view.spec):
        return view.share, 0.0
    kept = max(_KEPT * view.share, _KEPT_PINGS * fleet.least_ceiling(view.spec))
    return view.share, max(view.share - kept, 0.0)


def _saves_across(fleet: FleetSpec, spec: JobSpec) -> bool:
    """Then a signal's save needs its whole share."""
    return any(fleet.links_used([pod]) for pod in spec.pod_sizes)
