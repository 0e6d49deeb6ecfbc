"""Pieces the logs together: the ledger as it was read, and the rounds as the workers saw them."""

import math
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from itertools import product

from benchmarks.audit.plan import JobPlan

# The losses are added in fp32.
LOSS_TOLERANCE = 1e-6


@dataclass
class Entry:
    """It was saved between `absent`, when the last read that lacked it began, and `seen`."""

    number: int
    kind: str
    generation: int
    version: int
    step: int
    setting: list
    ceiling: float
    checkpoint: int
    absent: float
    seen: float


@dataclass
class Life:
    """What one process did from one restore to the next."""

    restore: dict
    steps: list[tuple[dict, dict | None]] = field(default_factory=list)

    @property
    def done(self) -> list[tuple[dict, dict]]:
        return [(sent, got) for sent, got in self.steps if got and got["outcome"] != "aborted"]


class Record:
    def __init__(self, events: list[dict]):
        self._by_kind = defaultdict(list)
        for event in events:
            self.add(event)

    def add(self, event: dict) -> None:
        self._by_kind[event["kind"]].append(event)

    def of(self, *kinds: str, **fields: object) -> list[dict]:
        found = (event for kind in kinds for event in self._by_kind[kind])
        found = (event for event in found if all(event[k] == v for k, v in fields.items()))
        return sorted(found, key=lambda event: event["at"])


class JobRecord:
    def __init__(self, record: Record, plan: JobPlan):
        self.record, self.plan, self.name = record, plan, plan.name

    def of(self, *kinds: str) -> list[dict]:
        return self.record.of(*kinds, job=self.name)

    @cached_property
    def entries(self) -> list[Entry]:
        reads, found = self.record.of("read"), {}
        for read in reads:
            for raw in read["new"]:
                number, c = raw["number"], raw["configuration"]
                if c["job"] == self.name and number not in found:
                    lacking = (r["began"] for r in reads if r["heads"].get(self.name, 0) < number)
                    found[number] = Entry(
                        *(number, raw["kind"], c["generation"], c["version"], c["effective_step"]),
                        *(c["setting"], c["grant"]["ceiling"]),
                        checkpoint=(raw["checkpoint"] or {"step": 0})["step"],
                        absent=max(lacking, default=0.0),
                        seen=read["at"],
                    )
        return [found[number] for number in sorted(found)]

    @cached_property
    def generations(self) -> dict[int, list[Entry]]:
        """Each generation's versions in order, each as the entry that last named its step."""
        found = defaultdict(dict)
        for entry in self.entries:
            if entry.kind in ("generation", "change", "deferral"):
                found[entry.generation][entry.version] = entry
        return {number: list(versions.values()) for number, versions in found.items()}

    def was_carried_over(self, entry: Entry) -> bool:
        """Still pending at a restart, so the lead may never have heard of it."""
        following = self.generations.get(entry.generation + 1)
        return bool(following) and following[0].version == entry.version

    def acknowledged_by(self, when: float) -> int:
        return max((entry.checkpoint for entry in self.entries if entry.seen < when), default=0)

    @cached_property
    def lives(self) -> list[Life]:
        lives, current = [], {}
        for event in self.of("restore", "sent", "got"):
            process = event["rank"], event["process"]
            if event["kind"] == "restore":
                lives.append(Life(event))
                current[process] = lives[-1]
            elif event["kind"] == "sent":
                current[process].steps.append((event, None))
            else:
                current[process].steps[-1] = current[process].steps[-1][0], event
        return lives

    @cached_property
    def rounds(self) -> list[tuple[dict, list[dict], list[dict] | None]]:
        """Each applied round: a result, all ranks' results, and what each rank had sent into it.

        A rank that died before logging the result is known by what is missing from the loss.
        """
        groups, unanswered = defaultdict(lambda: [{}]), defaultdict(list)
        steps = [step for life in self.lives for step in life.steps]
        for sent, got in sorted(steps, key=lambda step: (step[1] or step[0])["at"]):
            if got and got["outcome"] == "applied":
                alike = groups[got["step"], got["loss"]]
                if got["rank"] in alike[-1]:
                    alike.append({})
                alike[-1][got["rank"]] = sent, got
            elif not got or got["outcome"] == "aborted":
                unanswered[sent["step"], sent["rank"]].append(sent)
        rounds = []
        for (step, loss), alike in groups.items():
            for group in alike:
                ranks = range(len(self.plan.pods))
                choices = [[group[r][0]] if r in group else unanswered[step, r] for r in ranks]
                sends = next((c for c in product(*choices) if _mean_loss_is(c, loss)), None)
                gots = [got for _, got in group.values()]
                rounds.append((gots[0], gots, sends))
        return rounds

    @cached_property
    def weights_after(self) -> set[tuple[int, str]]:
        return {(got["step"], got["after"]) for life in self.lives for _, got in life.done}


def in_force(versions: list[Entry], step: int) -> Entry:
    return versions[max(0, bisect_right(versions, step, key=lambda entry: entry.step) - 1)]


def _mean_loss_is(sends, loss: float) -> bool:
    mean = sum(sent["loss"] for sent in sends) / sum(len(sent["samples"]) for sent in sends)
    return math.isclose(mean, loss, rel_tol=LOSS_TOLERANCE)
