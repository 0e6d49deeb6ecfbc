"""One rank's weights go wrong. Whoever sees that, and whoever dies, the job never keeps them."""

import msgspec
import pytest
from msgspec.structs import replace

from cotune.history.events import RoundApplied
from cotune.worker.membership.member import Member
from cotune.worker.membership.shutdown import Shutdown
from rigs.explorer.model import StreamingModel
from rigs.explorer.network import CONTROLLER, STORE
from rigs.explorer.schedule import Faults
from tests.lab.explorer.test_stories import cut_off, entered, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import given_up, unsaved, when

BAD_STEP = 10
# These sizes make a summed step take one trip, with ballots; and two, with a vote of all.
ONE_TRIP, TWO_TRIPS = 8, 24_000_000
WAYS = pytest.mark.parametrize("way", [ONE_TRIP, TWO_TRIPS, "streamed"])


def spoiled(monkeypatch, way, rank, pods=(0, 0, 1, 1), is_written=False):
    """Unless it `is_written`, the update itself goes wrong, and its rank cannot know."""

    class Spoiling(StreamingModel):
        async def apply(self, commit):
            applied = await super().apply(commit)
            if self._goes_wrong():
                self.state.weights ^= 1
                return replace(applied, digest=self.state.weights, digest_before=777 * is_written)
            return applied

        async def land(self, arrivals):
            applied = await super().land(arrivals)
            if self._goes_wrong():
                self.state.own ^= 1
                digest = 0 if is_written else applied.digest
                return replace(applied, pod_digest=self.state.own, digest=digest)
            return applied

        def _goes_wrong(self):
            return self.rank == rank and self.applied == (1, BAD_STEP)

    monkeypatch.setattr("rigs.explorer.world.StreamingModel", Spoiling)
    world = unsaved(monkeypatch if way == "streamed" else None, steps=30)
    world.pods, world.restarts_failed = list(pods), True
    world.values = 8 if way == "streamed" else way
    return world


def once_applied(world, action):
    def all_have():
        return sum(it.stamp.step == BAD_STEP for it in world.of(RoundApplied)) == len(world.pods)

    when(world, all_have, action)


def assert_starts_anew(world):
    assert world.run() and all(worker.returned for worker in world.ranks.values())
    assert entered(world)[:2] == [0, 0]
    assert BAD_STEP not in {it.checkpoint.step for it in world.cluster.entries if it.checkpoint}


@WAYS
@pytest.mark.parametrize("rank", [0, 1, 3])
@pytest.mark.parametrize("away", [None, CONTROLLER, STORE])
def test_they_are_neither_saved_nor_stashed(monkeypatch, caplog, way, rank, away):
    world = spoiled(monkeypatch, way, rank)
    if away:
        cut_off(world, away, 1, 60)
    assert_starts_anew(world)
    assert all("differ" in str(worker.error) for worker in world.workers[:4])
    # The relaunch may reach its last step while the store is still away.
    stashed = {it.args[0] for it in caplog.records if "a launch that finds" in it.msg}
    assert stashed <= ({world.steps} if away == STORE else set())


@pytest.mark.parametrize("pods", [(0, 1), (0, 1, 1)])
@pytest.mark.parametrize("seed", range(3))
def test_nor_by_the_bad_ranks_pod_once_the_leads_has_left(monkeypatch, pods, seed):
    world = spoiled(monkeypatch, ONE_TRIP, len(pods) - 1, pods)
    world.random.seed(seed)
    assert_starts_anew(world)


@WAYS
@pytest.mark.parametrize(
    ("pods", "is_written"), [((0, 0, 0, 1), False), ((0, 0, 1), True), ((0, 0), True)]
)
def test_nor_if_those_that_saw_it_die_before_they_can_tell(monkeypatch, way, pods, is_written):
    async def fail(member, error, fail=Member.fail):
        if member._generation and member._generation.training and "differ" in str(error):
            die(member._placement.rank)
        await fail(member, error)

    def end_job(shutdown, ending, end_job=Shutdown.end_job):
        if shutdown._roster.running and b"differ" in msgspec.json.encode(ending):
            return die(shutdown._placement.rank)
        end_job(shutdown, ending)

    def die(rank):
        dead.append(rank)
        world.kill(rank, 5)
        world.at(0.1, Faults(world).pre_empt_all)

    world, dead = spoiled(monkeypatch, way, 1, pods, is_written), []
    monkeypatch.setattr(Member, "fail", fail)
    monkeypatch.setattr(Shutdown, "end_job", end_job)
    assert_starts_anew(world)
    assert 0 in dead


@WAYS
@pytest.mark.parametrize("has_ledger", [False, True])
def test_the_stash_of_a_rank_that_never_heard_is_not_taken_up(monkeypatch, caplog, way, has_ledger):
    """Either the ledger or the other machines' disks know better."""

    def end_job(shutdown, ending, end_job=Shutdown.end_job):
        if not cut:
            cut.append(world.network.cut(lambda *ends: 1 in ends))
            world.at(0.1, world.workers[1].pre_empt)
            world.at(20, relaunch)
        end_job(shutdown, ending)

    def relaunch():
        for path, disk in world.disks.items():
            if has_ledger and path.name != "1":
                disk.clear()
        for rank in range(4):
            world.start(rank)

    world, cut = spoiled(monkeypatch, way, 1), []
    world.restart = lambda *_: None
    monkeypatch.setattr(Shutdown, "end_job", end_job)
    if not has_ledger:
        cut_off(world, CONTROLLER, 1, 30)
    assert_starts_anew(world)
    assert "a launch that finds" in caplog.text and given_up(world)[0].cause == "unsound"


@WAYS
def test_stashes_that_no_vote_has_compared_are_compared_by_the_relaunch(monkeypatch, caplog, way):
    world = spoiled(monkeypatch, way, 3)
    world.long_steps = {(rank, BAD_STEP + 1): 100 for rank in range(4)}
    once_applied(world, lambda: world.network.cut(lambda *ends: not {*ends}.isdisjoint(range(4))))
    once_applied(world, Faults(world).pre_empt_all)
    assert_starts_anew(world)
    assert caplog.text.count("a launch that finds") == 4
    assert not any(worker.error for worker in world.workers)
