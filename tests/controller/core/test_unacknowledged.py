"""A signal's snapshot that two machines of one pod hold, while its copy crosses the spine."""

import pytest
from msgspec.structs import replace

from cotune.controller.core import records
from cotune.controller.core.findings import Findings
from cotune.controller.core.work import Cancel
from cotune.core.entries import Manifest, Shard
from cotune.history.check import check
from cotune.worker.core.lead_work import Acknowledged, Begin, Listed
from tests.controller.core.world import World


class Signalled(World):
    """Its job has one checkpoint, and has exited after a later snapshot."""

    def __init__(self):
        super().__init__()
        self.first = job = self.start()
        self.acknowledged = job.checkpoint()
        self.listed = Manifest(1, job.step_number - 1, (Shard("late", 1, "0"),), is_crossing=True)
        job.lead.hurry()
        job.do(job.lead.uploaded(self.now, self.listed))
        self.settle()
        self.kill(job)

    @property
    def record(self):
        return self.controller.jobs[self.first.name].saved

    def find(self, crossing):
        findings = Findings(crossings={self.listed.position: crossing})
        self.do(self.controller.surveyed(self.now, self.first.name, findings))
        self.settle()

    def search(self, seconds, job=None):
        """No look shows the snapshot. `job` repeats its request, and is heard."""
        for _ in range(seconds):
            self.now += 1
            self.find("missing")
            self.tick()
            if job:
                job.do(job.lead.tick(self.now))
            self.settle()


@pytest.fixture
def world():
    return Signalled()


def test_it_is_listed_and_kept_but_acknowledged_only_once_it_has_crossed(world):
    assert world.first.heard_of(Listed) == [Listed(world.listed)]
    assert world.first.heard_of(Acknowledged) == [Acknowledged(world.acknowledged)]
    world.elect()
    world.find("whole")
    assert world.record.checkpoints == (world.acknowledged,)
    assert not world.record.has_left(world.listed.position)
    world.find("done")
    world.find("done")
    assert world.record.checkpoints[1:] == (replace(world.listed, is_crossing=False),)
    assert world.kinds()[-2:] == ["unacknowledged", "checkpoint"]


def test_a_relaunch_waits_to_hear_that_it_can_be_read_and_then_starts_from_it(world):
    job = world.submit(world.first.name)
    world.settle()
    assert not job.heard_of(Begin)
    world.find("whole")
    assert job.heard_of(Begin)[0].checkpoint == world.listed
    assert not world.record.has_left(world.listed.position)
    job.step()
    world.find("done")
    assert world.record.checkpoints[-1].position == world.listed.position
    assert not check(world.history).violations


def test_one_that_a_relaunch_had_to_do_without_is_never_acknowledged(world):
    job = world.submit(world.first.name)
    world.search(10, job)
    assert not job.heard_of(Begin)
    world.search(3, job)
    assert job.heard_of(Begin)[0].checkpoint == world.acknowledged
    job.step()
    world.find("done")
    assert world.record.checkpoints == (world.acknowledged,)
    assert world.record.has_left(world.listed.position)


@pytest.mark.parametrize("asks", ["afterwards", "before", "before, and is hung up on"])
def test_looks_from_an_outage_that_the_relaunch_shared_give_up_nothing(world, asks):
    job = world.submit(world.first.name) if asks != "afterwards" else None
    world.settle()
    if asks.endswith("on"):
        world.controller.disconnected(job.name)
    world.search(60)
    job = job or world.submit(world.first.name)
    world.search(2, job)
    assert not job.heard_of(Begin)
    world.find("whole")
    assert job.heard_of(Begin)[0].checkpoint == world.listed


def test_a_search_that_the_store_no_longer_answers_gives_up_nothing(world):
    job = world.submit(world.first.name)
    world.search(5, job)
    for _ in range(30):
        world.now += 1
        job.do(job.lead.tick(world.now))
        world.tick()
        world.settle()
    assert not job.heard_of(Begin)


def test_a_later_checkpoint_takes_its_place(world):
    world.find("whole")
    job = world.start()
    job.step()
    later = job.checkpoint()
    world.find("done")
    assert world.record.checkpoints == (world.acknowledged, later)
    assert world.record.has_left(world.listed.position)


def test_its_acknowledgement_does_not_bring_an_ended_job_back(world):
    world.command(Cancel(world.first.name))
    world.settle()
    ending = world.record.entry.ending
    world.find("done")
    assert world.record.has_ended and world.record.entry.ending == ending
    assert world.record.checkpoints[-1].position == world.listed.position


def test_it_is_acknowledged_though_a_relaunch_died_before_its_first_report(world):
    job = world.submit(world.first.name)
    world.find("whole")
    world.kill(job)
    world.controller.jobs[job.name].lost_touch()
    for _ in range(3):
        world.now += 100
        world.tick()
        world.settle()
    world.find("done")
    assert world.record.checkpoints[-1].position == world.listed.position
    assert not check(world.history).violations


@pytest.mark.parametrize("went_on", [False, True])
def test_after_a_restore_it_is_acknowledged_unless_the_job_may_have_gone_on(world, went_on):
    world.ledger[records.ERA] = b"restored"
    world.elect()
    world.now += 130
    world.tick()
    world.settle()
    later = (replace(world.listed, generation=2, step=world.listed.step + 5),) * went_on
    findings = Findings(strays=later, era="restored", crossings={world.listed.position: "done"})
    world.do(world.controller.surveyed(world.now, world.first.name, findings))
    world.settle()
    newest = world.acknowledged if went_on else world.listed
    assert world.record.checkpoints[-1].position == newest.position
    assert world.record.may_be_behind("restored")
