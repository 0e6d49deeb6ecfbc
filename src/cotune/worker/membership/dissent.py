"""What a lead does about weights that differ: it expels unlike latecomers, or fails the job."""

from collections.abc import Callable

from cotune.core.jobs import StartCause
from cotune.worker.core.digests import differing_step, latecomers, unlike_latecomers
from cotune.worker.core.lead import Lead
from cotune.worker.core.round_messages import Differing, Stop
from cotune.worker.core.round_roster import Roster
from cotune.worker.membership.gathering import Gathering
from cotune.worker.membership.shutdown import Shutdown

_UNLIKE = (
    "after step {}, this worker's weights differ from those of the workers before it, so the job "
    "does without it. Other threads, processors or builds make PyTorch round differently"
)


class Dissent:
    def __init__(
        self,
        lead: Lead,
        roster: Roster,
        gathering: Gathering,
        shutdown: Shutdown,
        end_generation: Callable[[StartCause, str], None],
    ) -> None:
        self._lead, self._roster, self._gathering = lead, roster, gathering
        self._shutdown, self._end_generation = shutdown, end_generation
        gathering.on_differing = self.hear
        # What a vote has shown, until the roll call explains it.
        self._unexplained = ""

    def hear(self, differing: Differing) -> None:
        if not (self._roster.running and differing.generation == self._lead.generation):
            return
        if not latecomers(self._roster.answers):
            return self._fail(differing.why)
        self._unexplained = differing.why
        self._end_generation("lost-worker", differing.why)

    def holds_job_up(self) -> bool:
        """Call whenever the answers may have changed, while no generation runs."""
        answers = self._roster.answers
        if not ((step := differing_step(answers.values())) or self._unexplained):
            return False
        may_be_explained = self._unexplained or latecomers(answers)
        if may_be_explained and self._roster.connected - self._roster.apart - answers.keys():
            return True
        if not (unlike := unlike_latecomers(answers)):
            self._fail(self._unexplained or f"the workers' weights differ after step {step}")
            return True
        self._unexplained = ""
        self._lead.drop_snapshot()
        for rank in unlike:
            self._gathering.turn_away(rank, Stop(_UNLIKE.format(step), is_expulsion=True))
        return False

    def _fail(self, why: str) -> None:
        self._shutdown.end_job(Stop(why, is_unsound=True))
