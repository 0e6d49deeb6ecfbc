"""The lead of a job that has no controller."""

from cotune.core.configuration import Configuration, Grant, Position, Reason
from cotune.core.entries import Ending, Entry, GivenUp, LossCause
from cotune.core.jobs import JobSpec, StartCause
from cotune.core.tickets import Address
from cotune.worker.core.lead import Lead
from cotune.worker.core.lead_work import Work

UNLIMITED = Grant(ceiling=1e15, floor=1e15)


class SoloLead(Lead):
    """It has the job's own setting, no limit on rate, and no checkpoints."""

    def request_generation(
        self,
        now: float,
        spec: JobSpec,
        cause: StartCause,
        token: int,
        after: int = 0,
        held: tuple[Position | None, Position | None] = (None, None),
        unopposed: bool = True,
        whole: bool = True,
        doors: tuple[Address, ...] = (),
        stashed: Position | None = None,
        stashed_life: int = 0,
        only_saves: bool = False,
        unheard_pods: int = 0,
        upload: Position | None = None,
        lost: LossCause | None = None,
        rested_in: int = 0,
    ) -> list[Work]:
        if not unopposed:  # There is no ledger to choose between two groups.
            return []
        self._spec, live = spec, held[0]
        reason = Reason("no-controller", "the job's own setting, as it has no controller")
        generation = max(self._generation, after) + 1
        step = live[1] + 1 if live else 1
        own = Configuration(spec.name, generation, 1, step, spec.default, UNLIMITED, reason)
        gone = GivenUp(self._holds[1], lost) if lost and self._holds and self._holds[1] else None
        return [self._begin(now, Entry(generation, "generation", own, carried=live, given_up=gone))]

    def snapshot_due(self, now: float, step: int, every: float) -> bool:
        return False

    def finish(self, now: float, ending: Ending) -> list[Work]:
        return self._stop(Reason("finished", "the job has finished"))

    def _report(self, now: float, is_stuck: bool = False) -> list[Work]:
        self._backlog.unsent.clear()
        return []
