"""All that the planner needs to know about one job."""

from typing import NamedTuple

from cotune.tuning.arrays import Mask, Reals


class Outlook(NamedTuple):
    """Arrays have a value for each offered setting, in the order of the job's grid."""

    # The logarithm of the rounds that a unit of progress is expected to take.
    log_rounds: Reals
    # Added to it for the chance of a failure.
    reluctance: Reals
    # And for what it costs to get there.
    switching: Reals
    # A round's time apart from crossing the spine, and how much of the crossing runs beside that.
    own_s: Reals
    hidden_s: Reals
    # Over each of the job's links, in one round.
    sent_bytes: Reals
    # The share of those that nothing can hide.
    exposed: Reals
    # The owner's own setting, and the time of a round's compute and update there. With no time,
    # the job is not drawn back to it.
    recipe: int
    recipe_work_s: float
    # Above 0 for a setting that is ruled out, and higher the more firmly.
    ruled_out: Reals
    # Can hurt, and goes beyond anything that the family has been through a trial of.
    unproven: Mask
    progress_left: float
