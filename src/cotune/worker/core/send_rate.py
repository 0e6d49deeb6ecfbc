"""How much of a grant is left for data, once all that no gateway can pace has its room."""

from cotune.collective.core.plan import Plan
from cotune.core.configuration import Grant
from cotune.core.jobs import CONTROL_PER_RANK

# Bytes a second, enough for heartbeats. A gateway that its group has dropped may still send this.
TRICKLE = 4000.0
# Of a ceiling, or a job with a tiny one would never end a round.
_MOST_RESERVED = 0.5


def control_allowance(plan: Plan, rank: int) -> float:
    """For the pod of `rank`. Its gateways pay for their own channels as they go."""
    return TRICKLE + CONTROL_PER_RANK * (len(plan.pod(rank).ranks) - plan.gateways_per_pod)


def paced_grant(grant: Grant, share: float, allowance: float, holds_back: bool) -> Grant:
    """What a pod's gateways keep to. `share` is their launch's."""
    usable = grant.usable(share)
    ceiling = usable - min(allowance, _MOST_RESERVED * usable)
    if holds_back:
        return Grant(trickle := min(ceiling, TRICKLE), trickle)
    return grant.lowered(ceiling)
