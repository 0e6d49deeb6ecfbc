"""The audit's judge, on records that are made by hand."""

from collections import Counter

import numpy as np
import pytest

from benchmarks.audit import promises, report, streams, work
from benchmarks.audit.plan import PODS, JobPlan
from benchmarks.audit.record import Entry, JobRecord, Record
from benchmarks.audit.samples import CORNER, corner_of, mean_corner

SETTING = [1, 1, "late"]
SETTLED = -mean_corner(range(4))


def step_from(weights, number, at, after=None):
    """What two pods log of a streamed step. With no `after`, they are killed in it."""
    for rank in 0, 1:
        facts = {"job": "a", "rank": rank, "process": (at, rank), "step": number}
        facts |= {"setting": SETTING, "loss": at}
        own = {"own": weights, "own_corner": corner_of(np.zeros(CORNER)), "distance": 0.0}
        sent = {"began": at, "before": weights, "samples": [2 * rank, 2 * rank + 1], **own}
        yield facts | {"kind": "start", "at": at}
        yield facts | sent | {"kind": "sent", "at": at + 0.2}
        if after:
            got = {"outcome": "applied", "after": after, "loss": at / 2, "count": 4}
            yield facts | got | {"kind": "got", "at": at + 0.4}


@pytest.mark.parametrize(
    ("streamed_on_at", "weights", "verdict"),
    [(5, SETTLED, "settled"), (11, SETTLED, "agreed"), (5, SETTLED / 2, "agreed")],
)
def test_only_a_later_step_shows_that_weights_were_not_settled(streamed_on_at, weights, verdict):
    events = [*step_from("first", 1, 10, after="last"), *step_from("last", 2, streamed_on_at)]
    job = JobRecord(Record(events), JobPlan("a", (0, 1), {}))
    assert [how for _, how in streams.origins_of(job, 1, "last", weights, 20)] == [verdict]


@pytest.mark.parametrize(
    ("action", "seconds", "is_excused"),
    [
        *[(it, 2, False) for it in ("pause", "replace", "cut", "split")],
        *[("orphan", 9, False), ("kill", 2, True), ("pause", 9, True), ("cut", 5, True)],
        *[("reject", 3, False), ("reject", 5, True)],
    ],
)
def test_only_a_dead_or_long_silent_pod_excuses_going_back(action, seconds, is_excused):
    fault = {"action": action, "at": 11, "seconds": seconds, "host": PODS[1], "worker": ("a", 1)}
    signal = {"kind": "signal", "job": "a", "rank": 1, "process": (10, 1)}
    fault |= signal if action in ("kill", "pause", "replace") else {"kind": "fault"}
    events = [*step_from("first", 1, 10, "last"), fault, *step_from("first", 1, 21, "last")]
    job = JobRecord(Record(events), JobPlan("a", (0, 1), {}))
    assert any(work.no_step_done_again(job)) != is_excused


@pytest.mark.parametrize(("seconds", "is_excused"), [(5, False), (9, True)])
def test_a_new_launch_may_pass_over_holders_only_after_eight_seconds(seconds, is_excused):
    cuts = [
        {"kind": "fault", "action": "cut", "at": 12, "seconds": seconds, "host": it} for it in PODS
    ]
    steps = [*step_from("first", 5, 10, "last"), *step_from("first", 1, 22, "last")]
    summed = [it | {"setting": [32, 1, ""]} for it in steps]
    job = JobRecord(Record(summed + cuts), JobPlan("a", (0, 1), {}))
    assert any(work.no_step_done_again(job)) != is_excused


@pytest.mark.parametrize(
    ("change", "is_excused"),
    [
        ({}, True),
        ({"first_by": (0,)}, False),
        ({"options": {}}, False),
        ({"cut_s": 0}, False),
        ({"last_at": 59}, False),
    ],
    ids=str,
)
def test_only_a_pod_that_is_cut_off_from_its_mirror_may_train_in_vain(change, is_excused):
    def step(number, at, ranks):
        for rank in ranks:
            facts = {"job": "a", "rank": rank, "process": rank, "step": number, "at": at}
            facts |= {"setting": [32, 1, "mirror"], "began": at}
            yield facts | {"kind": "sent", "before": "", "samples": [0], "loss": at + rank}
            yield facts | {"kind": "got", "outcome": "applied", "loss": at + ranks[0], "count": 1}

    def entry(generation, after, at):
        rest = 1.0, 0, after, 0, False, None, at - 1, at
        return Entry(0, "generation", generation, 1, after + 1, [32, 1, "mirror"], *rest)

    case = {"first_by": (0, 1), "options": {"mirror": True}, "cut_s": 30, "last_at": 39} | change
    events = [{"kind": "start", "job": "a", "rank": it, "process": it, "at": 1} for it in (0, 1)]
    cut = {"kind": "fault", "action": "cut", "at": 10, "seconds": case["cut_s"], "host": PODS[0]}
    events += [cut, *step(1, 10, case["first_by"]), *step(2, 20, [1]), *step(3, 60, [1])]
    events += [it for n in range(1, 30) for it in step(1 + n, 10 + n / 10, [0])]
    events += step(31, case["last_at"], [0])
    job = JobRecord(Record(events), JobPlan("a", (0, 1), case["options"]))
    job.entries = [entry(1, 0, 1), entry(2, 1, 19)]
    assert any(work.no_step_done_again(job)) != is_excused


@pytest.mark.parametrize(("shared_steps", "is_caught"), [(1, False), (3, True)])
def test_a_second_side_is_caught_though_it_has_the_same_weights(shared_steps, is_caught):
    events = [{"kind": "start", "job": "a", "rank": it, "process": it, "at": 0} for it in (0, 1)]
    for rank, steps in enumerate([range(1, 8), range(3, 3 + shared_steps)]):
        for step in steps:
            at = step + rank / 4
            facts = {"job": "a", "rank": rank, "process": rank, "step": step, "loss": at}
            facts |= {"setting": [32, 1, ""], "began": at, "at": at}
            events.append(facts | {"kind": "sent", "before": step, "samples": [0]})
            events.append(facts | {"kind": "got", "outcome": "applied", "count": 1, "at": at + 0.1})
    job = JobRecord(Record(events), JobPlan("a", (0, 1), {}))
    assert any(work.one_side_goes_on(job)) == is_caught


@pytest.mark.parametrize(
    ("breaches", "can_fail", "mishaps", "code"),
    [([], True, "", 0), (["a"], False, "a", 1), ([], False, "", 2), ([], True, "a", 2)],
)
def test_the_exit_code_tells_a_breach_from_no_verdict(breaches, can_fail, mishaps, code):
    verdicts = [{"breaches": [], "can_fail": True}, {"breaches": breaches, "can_fail": can_fail}]
    assert report.exit_code(verdicts, Counter(mishaps)) == code


@pytest.mark.parametrize(("signalled_at", "is_excused"), [(0, False), (11, True), (15, False)])
def test_a_cut_excuses_a_job_with_state_only_beside_a_signal(signalled_at, is_excused):
    *parted, _ = step_from("first", 1, 10, "last")
    cut = {"kind": "fault", "action": "cut", "at": 10.3, "seconds": 2, "host": PODS[1]}
    signal = {"kind": "signal", "action": "term", "job": "a", "rank": 1, "process": (10, 1)}
    events = [*parted, cut, signal | {"at": signalled_at}, *step_from("first", 1, 21, "last")]
    job = JobRecord(Record(events), JobPlan("a", (0, 1), {}, has_state=True))
    assert any(work.no_step_done_again(job)) != is_excused


@pytest.mark.parametrize(
    ("change", "is_skipped"),
    [
        ({}, False),
        ({"outcome": "aborted"}, True),
        ({"setting": [4, 4, "late"]}, True),
        ({"setting": [2, 8, "late"]}, True),
        ({"begun_by": "change"}, True),
        ({"replaced_at": 15}, True),
        ({"carried_bits": 3}, True),
    ],
    ids=str,
)
def test_a_version_may_run_only_a_redone_step_and_then_be_carried_over(change, is_skipped):
    """Step 1 is aborted at 4 bits, and redone at 2 with its batch. A save then names step 2."""
    events = [event | {"setting": [4, 4, "late"]} for event in step_from("first", 1, 10)]
    redone = {"setting": [2, 4, "late"]} | change
    events += [event | redone for event in step_from("first", 1, 20, "last")]
    job = JobRecord(Record(events), JobPlan("a", (0, 1), {}))

    def entry(kind, generation, version, step, bits, at):
        rest = 1.0, 0, step - 1, 0, False, None, at - 1, at
        return Entry(0, kind, generation, version, step, [bits, 1, "late"], *rest)

    job.entries = [
        entry(change.get("begun_by", "generation"), 2, 2, 1, 2, 12),
        entry("generation", 3, 2, 2, change.get("carried_bits", 2), 14),
        entry("generation", 4, 3, 2, 8, change.get("replaced_at", 30)),
    ]
    assert any(promises.no_version_skipped(job)) == is_skipped
