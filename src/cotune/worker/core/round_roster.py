"""The lead's list of the job's processes, and so the start and end of generations.

A generation ends with a roll call, and the next starts only once every rank has answered it, so two
never run at once. Silence ends none: a job needs all its ranks, so waiting for a paused or cut-off
worker is never slower than restarting with it. A worker is lost when a new process claims its rank.
"""

from collections.abc import Sequence

from cotune.core.jobs import StartCause
from cotune.worker.core.round_messages import (
    Finished,
    FromLead,
    Hello,
    Present,
    RollCall,
    Setback,
    Start,
    Stop,
)

# (rank, message). Mail for a rank that is not connected may be dropped: see `Roster.hello`.
Mail = list[tuple[int, FromLead]]


class Roster:
    """`first_call` is drawn at random, so that no two lead processes number a call alike."""

    def __init__(self, workers: int, fingerprint: int, first_call: int) -> None:
        self._workers = workers
        self._fingerprint = fingerprint
        self._call = RollCall(first_call, "the job's lead has started")
        self.cause: StartCause = "first"
        self._processes: dict[int, int] = {}
        # By rank, processes that lost it to one that has not yet shown itself to be alive.
        self._displaced: dict[int, set[int]] = {}
        self._retired: set[int] = set()
        self._present: dict[int, Present] = {}
        # By rank, while a generation runs.
        self._starts: Sequence[Start] = ()
        # Training is over and its state is stored, so a lost worker no longer matters.
        self.closed = False
        self.ending: Finished | Stop | None = None

    @property
    def call(self) -> int:
        return self._call.call

    @property
    def why(self) -> str:
        return self._call.why

    @property
    def running(self) -> bool:
        return bool(self._starts) and not self.ending

    def gathered(self) -> list[Present] | None:
        """Every rank's answer, once all have answered and while no generation runs."""
        if self._starts or self.ending or len(self._present) < self._workers:
            return None
        return [self._present[rank] for rank in range(self._workers)]

    def refusal(self, hello: Hello) -> Stop | None:
        """Why this process may not join. The job goes on without it."""
        if hello.workers != self._workers or not 0 <= hello.rank < self._workers:
            return Stop(
                f"this is rank {hello.rank} of {hello.workers}, "
                f"but the job's lead counts {self._workers} workers"
            )
        if hello.fingerprint != self._fingerprint:
            return Stop(f"rank {hello.rank} has another model or other settings than rank 0")
        if hello.process in self._retired:
            return Stop(f"another process has taken over rank {hello.rank}")
        if self.closed and self._processes.get(hello.rank) != hello.process:
            return Stop("the job has already finished")
        return None

    def hello(self, hello: Hello) -> Mail:
        """A process has connected, or connected again: tell it where the job stands."""
        rank = hello.rank
        if self.ending:
            return [(rank, self.ending)]
        before = self._processes.setdefault(rank, hello.process)
        if before != hello.process:
            self._processes[rank] = hello.process
            self._displaced.setdefault(rank, set()).add(before)
            self._present.pop(rank, None)
            if self._starts:
                return self.end_generation("lost-worker", f"rank {rank} was restarted")
        return [(rank, self._starts[rank] if self._starts else self._call)]

    def answer(self, rank: int, present: Present) -> None:
        if present.call != self.call or self._starts:
            return
        self._present[rank] = present
        # A dead process's hello may arrive late, but only a live one answers.
        self._retired |= self._displaced.pop(rank, set()) - {self._processes[rank]}
        if present.last_generation and self.cause == "first":
            self.cause = "lost-worker"

    def disconnected(self, rank: int) -> None:
        """It may be dead, so it must answer again before a generation starts."""
        self._present.pop(rank, None)

    def start(self, starts: Sequence[Start]) -> Mail:
        assert self.gathered(), "a generation needs every rank"
        self._starts = starts
        return list(enumerate(starts))

    def end_generation(self, cause: StartCause, why: str) -> Mail:
        self.cause = cause
        self._call = RollCall(self.call + 1, why)
        self._present = {}
        self._starts = ()
        return self._to_all(self._call)

    def end_job(self, ending: Finished | Stop) -> Mail:
        if self.ending:
            return []
        self.ending = ending
        return self._to_all(ending)

    def share(self, setback: Setback) -> Mail:
        return self._to_all(setback)

    def _to_all(self, message: FromLead) -> Mail:
        return [(rank, message) for rank in self._processes]
