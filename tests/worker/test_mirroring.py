"""Mirrored steps over real sockets."""

import asyncio
from functools import partial

import msgspec
import numpy as np
import pytest

from cotune.collective.arrivals import Arrivals
from cotune.collective.core.plan import Plan
from cotune.core.configuration import Setting
from cotune.history.check import check
from cotune.history.events import RoundAborted
from cotune.history.files import read_history
from cotune.transport import mesh
from cotune.worker import run_worker
from cotune.worker.core.lanes import places_by_rank
from cotune.worker.core.mirror import MOST_AHEAD, SUMS_DIFFER, UNLIKE
from cotune.worker.rounds import Rounds
from rigs.toy import Toy, toy_spec
from tests.worker.test_alone import places
from tests.worker.test_one_trip import Alternating, Spine

MIRRORED, VALUES = Setting(32.0, 1, landing="mirror"), 300_000


def pinned(values=VALUES):
    only = (MIRRORED,)
    return msgspec.structs.replace(
        toy_spec([32], values), offered=only, harmless=only, default=MIRRORED
    )


async def train(pods, trainers, **options):
    spec = pinned(trainers[0].gradient.size)
    await asyncio.gather(*map(run_worker, places(pods, **options), [spec] * len(pods), trainers))


def run(pods, kind=Toy, steps=12, **options):
    trainers = [kind(rank, len(pods), steps, values=VALUES) for rank in range(len(pods))]
    asyncio.run(train(pods, trainers, **options))
    assert len({each.state.weights for each in trainers}) == 1
    return trainers


def mirrored_steps(trainer):
    return [step for step, commit in enumerate(trainer.commits, 1) if commit.ranks]


@pytest.fixture
def crossed(monkeypatch):
    """The sizes of all that is sent between pods."""
    sizes = []

    def count(send, size, link, item, _can_wait=False):
        sizes.extend([size(item)] * bool(link.pacer))
        send(link, item)

    for name, size in ("send_frame", lambda it: len(it.payload)), ("send_message", len):
        counting = partial(count, getattr(mesh.Link, name), size)
        monkeypatch.setattr(mesh.Link, name, lambda *given, counting=counting: counting(*given))
    return sizes


class Rounding(Toy):
    """Its sum depends on the order of adding, and has a -0. It offers 10 kB."""

    def is_right(self, commit, ranks):
        return commit.offer == bytes([self._step]) * 10_000

    async def accumulate(self, step, configuration, ready):
        own = await super().accumulate(step, configuration, lambda _: None)
        for place in self.assignment.places(self.rank):
            self.gradient += np.random.default_rng([step, place]).normal(size=VALUES)
        self.gradient[0] = -0.0 if self.assignment.places(self.rank) else 0.0
        return msgspec.structs.replace(own, offer=bytes([step]) * 10_000)


@pytest.mark.parametrize("kind", [Toy, Rounding])
@pytest.mark.parametrize("pods", [[0, 1], [0, 1, 2, 3], [0, 0, 0, 1], [0, 1, 0, 1, 0, 1, 1]])
def test_only_votes_and_hashes_cross(crossed, pods, kind):
    trainers = run(pods, kind)
    assert all(not it.wrong and mirrored_steps(it) == [*range(1, 13)] for it in trainers)
    assert 0 < max(crossed) < 200


@pytest.mark.parametrize("pods", [[0, 1], [0, 0, 1, 1, 2]])
def test_no_step_waits_for_a_trip_once_a_few_have_matched(monkeypatch, pods):
    spine, began_at = Spine(monkeypatch), {}

    class Counting(Toy):
        async def compute(self, step):
            began_at.setdefault(step, spine.trips)

    async def main():
        crossing = asyncio.create_task(spine.run())
        await train(pods, [Counting(rank, len(pods), 110) for rank in range(len(pods))])
        crossing.cancel()

    asyncio.run(main())
    # Nothing crosses here until the lead stands still, which it does only when its window is full.
    assert began_at[109] - began_at[40] == 2 * 69 // (MOST_AHEAD + 1)


@pytest.mark.parametrize("pods", [[0, 1], [0, 0, 1, 1], [0, 0, 0, 1, 2, 2]])
def test_a_mismatch_costs_one_gradient_and_no_pass(crossed, tmp_path, pods):
    class Slipping(Toy):
        def slip(self, step):
            return (self.rank, step) == (pods.index(1), 20)

    trainers = run(pods, Slipping, 30, history=tmp_path)
    assert all(not it.wrong and it.accumulated == [*range(1, 31)] for it in trainers)
    assert mirrored_steps(trainers[0]) == [*range(1, 31)]
    assert sum(size for size in crossed if size > 200) == 4 * VALUES
    events = read_history(tmp_path)
    assert {it.why for it in events if isinstance(it, RoundAborted)} == {SUMS_DIFFER}
    assert not check(events).violations


def test_the_lead_does_not_run_ahead_of_a_pod_that_has_trouble(monkeypatch):
    """That pod may have lost a worker, and would then need the whole state."""
    joined, led = {}, []

    def join(self, *given, join=Rounds.join):
        joined[self._placement.rank] = self
        join(self, *given)

    class Troubled(Toy):
        async def compute(self, step):
            if (self.rank, step) == (0, 10):
                while not joined[0].troubled:
                    await asyncio.sleep(0.01)
            elif (self.rank, step) == (2, 10):
                joined[2].worry()
                await asyncio.sleep(0.3)
                led.append(joined[0].mirror.step)

    monkeypatch.setattr(Rounds, "join", join)
    assert not any(it.wrong for it in run([0, 1, 1], Troubled)) and led == [9]


def test_repeated_mismatches_end_mirroring(caplog):
    class Unlike(Toy):
        def slip(self, step):
            return self.rank

    trainers = run([0, 1], Unlike)
    assert not any(it.wrong for it in trainers) and mirrored_steps(trainers[1]) == [1, 2]
    assert f"generation 2 resumes after step 3, with 2 workers: {UNLIKE}" in caplog.text


def test_a_pod_with_other_buffers_takes_the_leads():
    class Other(Rounding):
        async def accumulate(self, step, configuration, ready):
            own = await super().accumulate(step, configuration, ready)
            return msgspec.structs.replace(own, offer=b"?") if (self.rank, step) == (1, 5) else own

    assert not any(it.wrong for it in run([0, 1], Other))


def test_a_vote_that_all_must_hear_brings_one_plain_sum():
    class Calling(Toy):
        async def accumulate(self, step, configuration, ready):
            own = await super().accumulate(step, configuration, ready)
            was_heard = any(not commit.ranks for commit in self.commits)
            return msgspec.structs.replace(
                own, needs_all=self.rank > 0 and step > 5 and not was_heard
            )

    trainers = run([0, 1], Calling, 30)
    assert len(mirrored_steps(trainers[0])) == 29 and not any(it.wrong for it in trainers)


@pytest.mark.parametrize("loser", [0, 1])
def test_a_plain_sum_is_sent_again_unharmed_by_the_mirrored_step_after_it(monkeypatch, loser):
    deaf, on_frame = [], Arrivals.on_frame

    class Calling(Alternating):
        async def accumulate(self, step, configuration, ready):
            own = await super().accumulate(step, configuration, ready)
            if step == 4 and self.rank != loser:
                ready(2)
                while not deaf:
                    await asyncio.sleep(0)
                asyncio.get_running_loop().call_later(0.02, deaf[0]._fail, "the test says so")
            return msgspec.structs.replace(own, needs_all=step == 2)

    def losing(arrivals, peer, stamp, label, payload):
        if (arrivals._seat.rank, stamp.step) == (loser, 3):
            deaf.append(arrivals._seat.mesh.links[peer].connection)
            if deaf[-1] is deaf[0]:
                return
        on_frame(arrivals, peer, stamp, label, payload)

    monkeypatch.setattr(Arrivals, "on_frame", losing)
    for trainer in run([0, 1], Calling, 5):
        assert mirrored_steps(trainer) == [1, 2, 4, 5] and not trainer.wrong


def test_a_pod_with_other_weights_applies_no_further_step():
    class Drifting(Toy):
        def advance(self, non_finite_ranks):
            self.state.weights += (self.rank, self._step) == (1, 6)
            return super().advance(non_finite_ranks)

    trainers = [Drifting(rank, 2, 100) for rank in range(2)]
    with pytest.raises(Exception, match="weights differ") as caught:
        asyncio.run(train([0, 1], trainers))
    assert trainers[1].state.step == 6, caught


def test_every_pod_computes_each_place_once_and_in_the_same_lanes():
    pods = 0, 0, 0, 1, 1, 2, 2, 2
    for absent in None, 0, 4:
        ranks = tuple(rank for rank in range(8) if rank != absent)
        found = places_by_rank(ranks, (), pods)
        lanes = {
            tuple(filter(None, (found[it] for it in ranks if pods[it] == n))) for n in range(3)
        }
        (only,) = lanes
        assert len(only) == (1 if absent == 4 else 2) and sorted(sum(only, ())) == [*ranks]


def test_pods_that_would_add_in_other_orders_do_not_mirror():
    pods = [0] * 4 + [1] * 4
    assert Plan(pods, 8, machine_of=[1, 1, 2, 2, 3, 3, 4, 4]).can_mirror
    assert Plan(pods, 8, range(7), machine_of=[1, 1, 1, 1, 0, 2, 3, 4]).can_mirror
    assert not Plan(pods, 8, machine_of=[1, 1, 1, 1, 3, 3, 4, 4]).can_mirror


@pytest.mark.parametrize("machines", [2, 16, 20])
def test_pods_of_several_machines_mirror_after_a_loss_and_under_any_lead(machines):
    ranks = range(16 * machines)
    pods, machine_of = [rank // (8 * machines) for rank in ranks], [1 + it // 8 for it in ranks]
    for lost in (), (0,), (len(ranks) - 3,), (0, len(ranks) - 3):
        for lead in 1, 9:
            left = [lead, *(it for it in ranks if it not in (lead, *lost))]
            plan = Plan(pods, 8, left, machine_of)
            # In a deep pod a machine's turn is fixed, so two losses may not match.
            assert plan.can_mirror or (machines > 16 and len(lost) > 1)


@pytest.mark.parametrize(
    ("machines", "most_flat"),
    [
        ("aabbb cccddd", 16),
        ("aaabbcc ddeefff", 16),
        ("aaabb cccdddee", 16),
        ("abbb cccdd", 16),
        ("aaabbccddee fffggghhiijj", 2),
    ],
)
def test_pods_of_unlike_machines_get_the_same_bits(monkeypatch, crossed, machines, most_flat):
    monkeypatch.setattr("cotune.collective.core.plan.MAX_FLAT_GROUPS", most_flat)
    pods = [pod for pod, its in enumerate(machines.split()) for _ in its]
    named = zip(places(pods), machines.replace(" ", ""), strict=True)
    placements = [msgspec.structs.replace(it, machine=name) for it, name in named]
    trainers = [Rounding(rank, len(pods), 4, values=VALUES) for rank in range(len(pods))]

    async def main():
        await asyncio.gather(*map(run_worker, placements, [pinned()] * len(pods), trainers))

    asyncio.run(main())
    assert all(mirrored_steps(it) == [1, 2, 3, 4] for it in trainers) and max(crossed) < 1000


def test_a_controller_of_0_5_1_is_offered_no_mirrored_setting():
    spec = pinned()
    landing = b',"mirror",'
    assert landing in msgspec.json.encode(spec)
    assert landing not in msgspec.json.encode(spec.for_0_5_1())
    assert spec.permits(spec.for_0_5_1().default, None) and not spec.permits(Setting(16, 1), None)
