"""All that the planner needs to know about one job."""

from typing import NamedTuple

from cotune.tuning.arrays import Reals


class Outlook(NamedTuple):
    """Arrays have a value for each offered setting, in the order of the job's grid."""

    # Steps for a unit of progress, with an allowance for the risk of failure.
    log_steps: Reals
    # The standard deviation of that, less its value at the job's present setting.
    doubt: Reals
    # A step's time apart from crossing the spine, and how much of the crossing runs beside that.
    own_s: Reals
    hidden_s: float
    # Over each of the job's links, in one step.
    sent_bytes: Reals
    # Above 0 for a setting that is ruled out, and higher the more firmly.
    ruled_out: Reals
    # Lost on leaving the present rung.
    leaving_steps: float
    progress: float
    progress_left: float
    # A step's compute at the owner's own setting.
    recipe_compute_s: float
