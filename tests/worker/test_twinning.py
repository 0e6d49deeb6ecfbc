"""Twinned steps over real sockets. The toy's twin is a function, which a test can spoil."""

import asyncio
import gc
import weakref

import msgspec
import numpy as np
import pytest

from cotune.core.configuration import Setting
from cotune.history.check import check
from cotune.history.events import RoundAborted, RoundApplied
from cotune.history.files import read_history
from cotune.worker import run_worker
from cotune.worker.kinds import twinning
from cotune.worker.kinds.twinning import MISPREDICTED, MOST_MISSES, Twinning
from cotune.worker.predictions import FOR_GOOD
from rigs.explorer import broken
from rigs.toy import Toy, toy_spec
from tests.worker.test_alone import places
from tests.worker.test_mirroring import crossed as crossed
from tests.worker.test_one_trip import Alternating, Spine

TWINNED, VALUES = Setting(32.0, 1, landing="twin"), 300_000
LAYOUTS = [[0, 1], [0, 1, 2, 3], [0, 0, 0, 1], [0, 1, 0, 1, 0, 1, 1]]


def pinned(values=VALUES):
    only = (TWINNED,)
    spec = toy_spec([32], values)
    return msgspec.structs.replace(spec, offered=only, harmless=only, default=TWINNED)


async def train(pods, trainers, **options):
    spec = pinned(trainers[0].gradient.size)
    await asyncio.gather(*map(run_worker, places(pods, **options), [spec] * len(pods), trainers))


def run(pods, kind=Toy, steps=8, **options):
    trainers = [kind(rank, len(pods), steps, values=VALUES) for rank in range(len(pods))]
    asyncio.run(train(pods, trainers, **options))
    assert len({each.state.weights for each in trainers}) == 1
    assert all(not it.wrong and it.accumulated == [*range(1, steps + 1)] for it in trainers)
    return trainers


def gradients(crossed):
    return sum(size for size in crossed if size > 300) / (4 * VALUES)


class Rounding(Toy):
    """Its sum depends on the order of adding, and only a rank's hint lets it be predicted."""

    def of(self, seed):
        return np.random.default_rng([self._step, *seed]).normal(size=VALUES).astype(np.float32)

    async def accumulate(self, step, configuration, ready):
        own = await super().accumulate(step, configuration, ready)
        self.gradient[:] = self.of(hint := bytes([self.rank, 7]))
        return msgspec.structs.replace(own, hint=hint)

    async def predictions(self, hints):
        return {rank: self.of(hint) for rank, hint in hints.items()}

    def is_right(self, commit, ranks):
        expected = sum(self.of([rank, 7]) for rank in ranks)
        return commit.tally[0] == len(ranks) and np.allclose(self.result, expected, atol=1e-5)


@pytest.mark.parametrize("kind", [Toy, Rounding])
@pytest.mark.parametrize("pods", LAYOUTS)
def test_only_votes_and_hashes_cross(crossed, pods, kind):
    trainers = run(pods, kind, 4)
    assert 0 < max(crossed) < 300 and not any(it.missed for it in trainers[0].commits)


@pytest.mark.parametrize("pods", [[0, 1], [0, 0, 1, 1, 2]])
def test_a_step_waits_for_one_trip_which_begins_before_its_twins_have_ended(monkeypatch, pods):
    spine, began_at, predicted_at = Spine(monkeypatch), {}, {}

    class Counting(Toy):
        async def compute(self, step):
            began_at[step] = spine.trips

        async def predictions(self, hints):
            predicted_at[self._step] = spine.trips
            return await super().predictions(hints)

    async def main():
        crossing = asyncio.create_task(spine.run())
        await train(pods, [Counting(rank, len(pods), 14) for rank in range(len(pods))])
        crossing.cancel()

    asyncio.run(main())
    assert began_at[13] - began_at[3] == 10 and predicted_at[12] == began_at[13]


@pytest.mark.parametrize("base", [Toy, Alternating])
@pytest.mark.parametrize(
    ("pods", "wrong", "sent"),
    [
        ([0, 1], {0}, 1),
        ([0, 1], {1}, 1),
        ([0, 1], {0, 1}, 2),
        ([0, 0, 1, 1], {3}, 1),
        ([0, 0, 1, 1], {1, 2}, 2),
        ([0, 0, 0, 1, 2, 2], {0, 4}, 2),
        ([0, 0, 0, 1, 2, 2], {0, 3, 4}, 4),
    ],
)
def test_a_miss_costs_a_crossing_but_no_pass_and_no_abort(
    crossed, tmp_path, base, pods, wrong, sent
):
    class Slipping(base):
        def slip(self, step):
            return self.rank in wrong and step == 3

    trainers = run(pods, Slipping, 5, history=tmp_path)
    assert gradients(crossed) == pytest.approx(sent, abs=0.01)
    for trainer in trainers:
        (heard,) = (step for step, commit in enumerate(trainer.commits, 1) if commit.missed)
        assert heard in (3, 4 - (trainer.rank in wrong))
    events = read_history(tmp_path)
    assert not any(isinstance(it, RoundAborted) for it in events) and not check(events).violations
    assert {it.setting for it in events if isinstance(it, RoundApplied)} == {TWINNED}


def test_errors_that_give_all_pods_one_wrong_sum_are_misses_or_else_the_check_finds_them(tmp_path):
    class Alike(Toy):
        def slip(self, step):
            return step == 2

    assert run([0, 1], Alike, 3)[0].commits[1].missed
    trainers = [Alike(rank, 2, 3) for rank in range(2)]
    with broken.predictions_unchecked():
        asyncio.run(train([0, 1], trainers, history=tmp_path))
    assert trainers[0].wrong == [2] and trainers[0].state == trainers[1].state
    (violation,) = check(read_history(tmp_path)).violations
    assert "step 2" in str(violation) and "another gradient" in str(violation)


def test_what_a_twin_writes_after_its_check_is_never_added(monkeypatch):
    shared, check_of = [], Twinning._check

    class Restless(Toy):
        async def predictions(self, hints):
            shared.extend((predicted := await super().predictions(hints)).values())
            return predicted

    def checking(*given):
        shared.pop()[:] = 7
        return check_of(*given)

    monkeypatch.setattr(Twinning, "_check", checking)
    assert not any(it.missed for it in run([0, 1], Restless, 3)[0].commits)


def test_a_miss_in_each_epoch_is_borne(caplog):
    class Rare(Toy):
        def slip(self, step):
            return step % 4 == 1

    assert all(it.assignment.twinned for it in run([0, 1], Rare, 20))
    assert "no more" not in caplog.text


@pytest.mark.parametrize("why", [MISPREDICTED, "there is no room for a twin"])
def test_repeated_misses_end_twinning_and_say_why(caplog, crossed, why):
    class Failing(Toy):
        def slip(self, step):
            return self.rank == 2

        async def predictions(self, hints):
            self.no_twin = why
            is_absent = self.rank == 2 and why != MISPREDICTED
            return {} if is_absent else await super().predictions(hints)

    trainers = run([0, 0, 1, 1], Failing, 9)
    assert not any(it.assignment.twinned for it in trainers)
    assert MOST_MISSES <= sum(it.missed for it in trainers[2].commits) <= MOST_MISSES + 2
    assert f"the job has twins no more, as {why}" in caplog.text


@pytest.mark.parametrize("rank", [0, 3])
def test_a_worker_that_can_have_no_twin_ends_them_at_once(caplog, crossed, rank):
    class Unable(Toy):
        async def predictions(self, hints):
            self.no_twin = FOR_GOOD + "it has no seccomp"
            return {} if self.rank in (rank, 1) else await super().predictions(hints)

    trainers = run([0, 0, 1, 1], Unable, 6)
    assert not any(it.assignment.twinned for it in trainers)
    # The second step has been ordered by the time that the first is applied.
    assert "resumes after step 2," in caplog.text and "it has no seccomp" in caplog.text


def test_a_generations_end_frees_the_lane_with_no_collection(monkeypatch):
    lanes, stock = [], twinning.add_lane

    def add_lane(rank, own, predicted, lane):
        lanes.append(weakref.ref(lane))
        return stock(rank, own, predicted, lane)

    monkeypatch.setattr(twinning, "add_lane", add_lane)
    gc.disable()
    try:
        run([0, 1], steps=3)
        assert lanes and all(it() is None for it in lanes)
    finally:
        gc.enable()


def test_a_controller_of_0_5_1_is_offered_no_twinned_setting():
    spec, landing = pinned(), b',"twin",'
    assert landing in msgspec.json.encode(spec)
    assert landing not in msgspec.json.encode(spec.for_0_5_1())
    assert spec.permits(spec.for_0_5_1().default, None)


@pytest.mark.parametrize("machines", ["aabbb c", "aaabb cccddd", "aaaabbb ccccdddd eeee"])
def test_a_worker_with_no_lane_is_predicted_on_another_machine_of_its_pod(crossed, machines):
    pods = [pod for pod, its in enumerate(machines.split()) for _ in its]
    named = zip(places(pods), machines.replace(" ", ""), strict=True)
    placements = [msgspec.structs.replace(it, machine=name) for it, name in named]
    trainers = [Rounding(rank, len(pods), 4, values=VALUES) for rank in range(len(pods))]

    async def main():
        await asyncio.gather(*map(run_worker, placements, [pinned()] * len(pods), trainers))

    asyncio.run(main())
    assert all(not it.wrong and it.accumulated == [1, 2, 3, 4] for it in trainers)
    assert max(crossed) < 1000 and not any(it.missed for it in trainers[0].commits)
