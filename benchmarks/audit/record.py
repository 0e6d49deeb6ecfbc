"""Pieces the logs together: the ledger as it was read, and the rounds as the workers saw them."""

import math
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cache, cached_property, partial
from itertools import pairwise, product

from benchmarks.audit.plan import PODS, STREAMED_LANDINGS, JobPlan

# The losses are added in fp32.
LOSS_TOLERANCE = 1e-6
CLOCKS_AGREE_S = 0.1
# A holder whose cut had healed this long before the job went on was within reach.
RETURN_S = 10.0
PARTITIONS = "cut", "split", "reject"
# W12 says "about" 8 s and 4 s.
DROPS_PAUSED_S, DROPS_CUT_OFF_S = 7.0, 3.5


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
    # The last step done before its generation began.
    resumes: int
    undoes: int
    risky: bool
    warrant: str | None
    absent: float
    seen: float
    is_empty: bool = False


@dataclass
class Life:
    """What one process did from its start, or a restore, to the next restore."""

    restore: dict
    steps: list[tuple[dict, dict | None]] = field(default_factory=list)

    @property
    def done(self) -> list[tuple[dict, dict]]:
        return [(sent, got) for sent, got in self.steps if got and got["outcome"] != "aborted"]


@dataclass(repr=False, eq=False)
class Round:
    """An applied step: the results that were logged, and the contributions that it summed."""

    gots: list[dict]
    # None if no choice of contributions explains the result.
    sends: list[dict] | None
    # By rank.
    pods: tuple[int, ...]

    def __repr__(self) -> str:
        ranks = [sent["rank"] for sent in self.sends or ()]
        return f"step {self.step} at {self.got['at']:.1f} ({self.got['setting']}, ranks {ranks})"

    @property
    def step(self) -> int:
        return self.got["step"]

    @property
    def streams(self) -> bool:
        return self.got["setting"][2] in STREAMED_LANDINGS

    @property
    def kind(self) -> str:
        bits, _, landing = self.got["setting"]
        summed = "coded" if bits < 16 else f"{bits:g} bits"
        return "streamed" if self.streams else landing or summed

    @property
    def mirrors(self) -> bool:
        return bool(self.sends) and self.counted is not self.sends

    @cached_property
    def counted(self) -> list[dict]:
        """The contributions that its result has: all, or those of one mirroring pod."""
        return _counted(self.sends, self.got, self.pods)

    @cached_property
    def samples(self) -> list[int]:
        return sorted(sample for sent in self.counted for sample in sent["samples"])

    @cached_property
    def by_pod(self) -> dict[int, list[dict]]:
        """The contributions that had samples."""
        found = defaultdict(list)
        for sent in filter(lambda sent: sent["samples"], self.sends):
            found[self.pods[sent["rank"]]].append(sent)
        return dict(found)

    @cached_property
    def shares(self) -> dict[int, float]:
        return {
            pod: sum(len(sent["samples"]) for sent in sends) / len(self.samples)
            for pod, sends in self.by_pod.items()
        }

    @property
    def got(self) -> dict:
        return self.gots[0]

    @property
    def began(self) -> float:
        """When the first of its workers began it."""
        return min(sent["began"] for sent in self.sends)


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
        self.of = cache(partial(record.of, job=plan.name))

    def pod_of(self, event: dict) -> int:
        return self.plan.pods[event["rank"]]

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
                        *(setting_in(c["setting"]), c["grant"]["ceiling"]),
                        checkpoint=(saved := (raw["checkpoint"] or {"step": 0})["step"]),
                        resumes=raw["carried"][1] if raw["carried"] else saved,
                        **{name: c[name] for name in ("undoes", "risky", "warrant")},
                        absent=max(lacking, default=0.0),
                        seen=read["at"],
                        is_empty=bool(c.get("why_empty")),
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
        for event in self.of("start", "restore", "sent", "got"):
            process = process_of(event)
            if event["kind"] in ("start", "restore"):
                lives.append(Life({"step": 0} | event))
                current[process] = lives[-1]
            elif event["kind"] == "sent":
                current[process].steps.append((event, None))
            else:
                current[process].steps[-1] = current[process].steps[-1][0], event
        return lives

    @cached_property
    def rounds(self) -> list[Round]:
        """A rank that logged no result is known by its part of the loss, if it took part."""
        groups, unanswered = defaultdict(dict), defaultdict(list)
        steps = [step for life in self.lives for step in life.steps]
        for sent, got in sorted(steps, key=lambda step: (step[1] or step[0])["at"]):
            if got and got["outcome"] == "applied":
                groups[got["step"], got["loss"]][got["rank"]] = sent, got
            elif not got or got["outcome"] == "aborted":
                unanswered[sent["step"], sent["rank"]].append(sent)
        rounds = []
        for (step, _), group in groups.items():
            gots = [got for _, got in group.values()]
            choices = [
                [group[rank][0]] if rank in group else [None, *unanswered[step, rank]]
                for rank in range(len(self.plan.pods))
            ]
            worker_groups = (list(filter(None, choice)) for choice in product(*choices))
            sends = next(
                (it for it in worker_groups if _counted(it, gots[0], self.plan.pods)), None
            )
            # A script's own count of steps is part of its state, and must come back with the rest.
            is_counted = all(sent["step"] == step for sent in sends or ())
            rounds.append(Round(gots, sends if is_counted else None, self.plan.pods))
        return rounds

    @cached_property
    def explained_rounds(self) -> list[Round]:
        return [each for each in self.rounds if each.sends]

    @cached_property
    def lost_alone(self) -> set[int]:
        """The `id`s of contributions to steps that promise 3 does not count.

        With `mirror=True`, one pod took them in a generation that had others. The next was given
        to another side, while that pod was out of reach. They end once it can hear of that.
        """
        options, found = self.plan.options, set()
        may_go_alone = options.get("mirror") or "mirror" in options.get("pin", ())
        begun = [it for it in self.entries if it.kind == "generation"] if may_go_alone else []
        shared = [it for it in self.explained_rounds if len({*map(self.pod_of, it.gots)}) > 1]
        for before, new in pairwise(begun):
            last = [it for it in shared if before.absent < it.got["at"] and it.began < new.absent]
            if not last:
                continue
            # A pod that alone began the next generation has won, and its steps count.
            first = {
                self.pod_of(it)
                for it in self.of("sent", step=new.resumes + 1)
                if it["at"] > new.absent
            }
            lives = (
                it
                for it in self.lives
                if it.restore["at"] < new.seen and first != {self.pod_of(it.restore)}
            )
            ahead = (it for life in lives for it, _ in life.done if it["step"] > last[-1].step)
            found |= {
                id(sent)
                for sent in ahead
                if sent["step"] > new.resumes and sent["at"] > last[-1].began
                if self.was_silent(
                    sent | {"at": sent["at"] - RETURN_S}, new.seen, new.absent - RETURN_S
                )
            }
        return found - {id(sent) for it in shared for sent in it.sends}

    @cached_property
    def standing_rounds(self) -> list[Round]:
        rounds = self.explained_rounds
        return [it for it in rounds if self.lost_alone.isdisjoint(map(id, it.sends))]

    @cached_property
    def streamed_rounds(self) -> list[Round]:
        return [each for each in self.explained_rounds if each.streams]

    @cached_property
    def longest_step(self) -> float:
        """The root mean square of a streaming pod's update, where it had the fewest samples."""
        rounds = self.streamed_rounds
        return min(len(it.samples) * share for it in rounds for share in it.shares.values()) ** -0.5

    @cached_property
    def rounds_at(self) -> dict[int, list[Round]]:
        """By step."""
        found = defaultdict(list)
        for each in self.explained_rounds:
            found[each.step].append(each)
        return found

    def attempts(self, step: int, before: str, pod: int) -> list[dict]:
        """A pod's contributions to a streamed step from these agreed weights, aborted or not."""
        sends = self.streamed_at[step]
        return [sent for sent in sends if sent["before"] == before and self.pod_of(sent) == pod]

    @cached_property
    def streamed_at(self) -> dict[int, list[dict]]:
        found = defaultdict(list)
        for sent in filter(lambda sent: "own" in sent, self.of("sent")):
            found[sent["step"]].append(sent)
        return found

    def has_died(self, last: dict, until: float) -> bool:
        """Its process was killed, or lost power."""
        kills = (it for it in self.of("signal", action="kill") if it["at"] < until)
        cuts = self._power_cuts[PODS[self.pod_of(last)]]
        return process_of(last) in map(process_of, kills) or any(
            last["at"] < up and down < until for down, up in cuts
        )

    def was_silent(
        self, last: dict, until: float, healed_after: float, awaited_s: float = 0.0
    ) -> bool:
        """It was paused or cut off for long enough to be dropped (W12), and for `awaited_s`."""
        signals = (it for it in self.of("signal") if process_of(it) == process_of(last))
        pauses = [it for it in signals if it["action"] in ("pause", "replace")]
        faults = self.record.of("fault", host=PODS[self.pod_of(last)])
        cuts = [it for it in faults if it["action"] in PARTITIONS]
        kinds = (pauses, DROPS_PAUSED_S), (cuts, DROPS_CUT_OFF_S)
        healed_after = max(healed_after, last["at"] - CLOCKS_AGREE_S)
        return any(
            min(end, until) - start >= max(least, awaited_s) and end > healed_after
            for events, least in kinds
            for start, end in _spells(events)
        )

    @cached_property
    def _power_cuts(self) -> dict[int, list[tuple[float, float]]]:
        """By host, from the last record that it or this job's workers on it wrote, to its boot."""
        found = defaultdict(list)
        for pod, host in enumerate(PODS):
            events = [each for each in self.of("sent", "got") if self.pod_of(each) == pod]
            events += self.record.of("bytes", "boot", host=host)
            for before, event in pairwise(sorted(events, key=lambda each: each["at"])):
                found[host] += [(before["at"], event["at"])] * (event["kind"] == "boot")
        return found

    @cached_property
    def ousted(self) -> set[tuple[int, int]]:
        """Processes of a first launch, and any that ran on while all ranks were started anew."""
        launches = self.of("launch")
        newest = max((launch["copy"] for launch in launches), default=0)
        found = {process_of(launch) for launch in launches if launch["copy"] < newest}
        began = {process_of(launch): launch["at"] for launch in launches}
        for error in self.of("error"):
            since = began.get(process_of(error), math.inf)
            anew = {each["rank"] for each in launches if since < each["at"] < error["at"]}
            if len(anew) == len(self.plan.pods):
                found.add(process_of(error))
        return found

    @cached_property
    def weights_after(self) -> set[tuple[int, str]]:
        return {(got["step"], got["after"]) for life in self.lives for _, got in life.done}


def in_force(versions: list[Entry], step: int) -> Entry:
    return versions[max(0, bisect_right(versions, step, key=lambda entry: entry.step) - 1)]


def setting_in(stored: list) -> list:
    """Bits, accumulation and landing, from the ledger or `status`. The third place is unused."""
    return [*stored[:2], stored[3] if len(stored) > 3 else ""]


def process_of(event: dict) -> tuple[int, int]:
    return event["rank"], event["process"]


def _spells(faults: list[dict]) -> list[tuple[float, float]]:
    """When they began and ended. Those that follow each other at once are one."""
    spells = []
    for fault in faults:
        start, end = fault["at"], fault["at"] + fault["seconds"]
        if spells and start < spells[-1][1] + CLOCKS_AGREE_S:
            start, end = spells[-1][0], max(end, spells.pop()[1])
        spells.append((start, end))
    return spells


def _counted(sends: list[dict], got: dict, pods: tuple[int, ...]) -> list[dict]:
    mirroring = set(pods) if got["setting"][2] == "mirror" else ()
    by_pod = ([sent for sent in sends if pods[sent["rank"]] == pod] for pod in mirroring)
    return next((each for each in (sends, *by_pod) if _explain(each, got)), [])


def _explain(sends: list[dict], got: dict) -> bool:
    count = sum(len(sent["samples"]) for sent in sends)
    total = sum(sent["loss"] for sent in sends)
    return count == got["count"] and math.isclose(
        total, count * got["loss"], rel_tol=LOSS_TOLERANCE
    )


def unless(holds: object, text: str) -> str | None:
    return None if holds else text
