"""Has the jobs that now run on a silent launch's machines try its doors.

A vacant one frees what that launch has stranded. Another job's word changes nothing else of it.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator
from math import inf

from cotune.controller.core.job import Job
from cotune.core.messages import machine_of
from cotune.core.tickets import Address

TRIED_EVERY_S = 10.0
_MOST_FOR_A_JOB = 32


class Vacancies:
    def __init__(self) -> None:
        self._due_at = -inf
        # By the job that was asked and the launch's token: whose generation that is.
        self._asked: dict[tuple[str, int], tuple[Job, int]] = {}

    def to_try(
        self, now: float, jobs: Collection[Job]
    ) -> Iterator[tuple[Job, tuple[tuple[int, Address], ...]]]:
        if now < self._due_at:
            return
        self._due_at, self._asked, left = now + TRIED_EVERY_S, {}, defaultdict(list)
        for job in jobs:
            for launch in job.saved.rations.silent:
                for door in launch.doors:
                    left[machine_of(door)].append((job, launch, door))
        for job in (it for it in jobs if it.running and left):
            machines = dict.fromkeys(map(machine_of, job.saved.doors))
            found = [it for machine in machines for it in left.get(machine, ())]
            # A launch that is just back from silence would take its own door for proof.
            found = [it for it in found if it[1].token != job.saved.token][:_MOST_FOR_A_JOB]
            self._asked |= {(job.name, it.token): (owner, it.generation) for owner, it, _ in found}
            if found:
                yield job, tuple((launch.token, door) for _, launch, door in found)

    def hear(self, name: str, token: int) -> None:
        if asked := self._asked.pop((name, token), None):
            asked[0].unbook(asked[1])
