"""When a snapshot is taken, published, acknowledged and collected."""

import pytest
from msgspec.structs import replace

from cotune.controller.core import records, retention
from cotune.controller.core.work import Cancel, Collect, Delete, Seed
from cotune.core.entries import Manifest
from cotune.core.errors import InputError
from cotune.history.check import check
from cotune.worker.core.lead_work import Acknowledged, Begin
from tests.controller.core.world import BAD, FAST, SAFE, World, fleet_of

NEVER = 1e9


@pytest.fixture
def world():
    return World()


def test_a_snapshot_is_acknowledged_after_healthy_steps_and_the_ledger(world):
    job = world.start()
    manifest = job.upload()
    job.step(2)
    world.settle()
    assert "checkpoint" not in world.kinds()
    job.step()
    world.deliver_reports()
    world.deliver_updates()
    assert not job.heard_of(Acknowledged)
    world.settle()
    assert job.heard_of(Acknowledged) == [Acknowledged(manifest)]


def test_a_snapshot_from_just_before_a_divergence_is_never_published(world):
    job = world.start()
    job.upload()
    job.step(5, loss=float("nan"))
    job.request("diverged")
    world.settle()
    job.step(5)
    world.settle()
    assert "checkpoint" not in world.kinds()


def test_nothing_is_snapshot_or_published_during_a_trial(world):
    job = world.start()
    job.upload()
    world.change(job, BAD, risky=True)
    job.step(10)
    world.settle()
    assert "checkpoint" not in world.kinds()
    world.change(job, BAD, risky=False)
    job.step(2)
    world.settle()
    assert world.kinds()[-1] == "checkpoint"
    world.change(job, FAST, risky=True)
    assert not job.lead.snapshot_due(world.now, job.step_number, every=0)


def test_a_trial_waits_for_no_checkpoint_and_asks_for_none(world):
    job = world.start()
    job.step(100)
    world.settle()
    world.change(job, BAD, risky=True)
    assert job.configuration.setting == BAD
    assert not job.lead.snapshot_due(world.now, job.step_number, NEVER)
    assert world.kinds() == ["generation", "change"]


def test_the_last_checkpoint_is_acknowledged_before_the_job_finishes(world):
    job = world.start()
    manifest = job.upload()
    job.finish()
    world.settle()
    assert job.heard[-2] == Acknowledged(manifest)
    assert job.stopped == "finished"
    world.kill(job)
    assert world.start().heard_of(Begin)[0].checkpoint == manifest


def test_an_early_one_and_the_last_few_checkpoints_are_kept(world):
    job = world.start()
    saved = [job.checkpoint() for _ in range(8)]
    left = world.collected[-1].record.has_left
    assert [each for each in saved if not left(each.position)] == [saved[1], *saved[-3:]]


def test_a_forked_job_begins_from_its_seed(world):
    world.start("source")
    seed = Manifest(0, 40, ())
    world.command(Seed("fork", seed))
    world.settle()
    world.elect()
    assert world.start("fork").ran == [(41, 1, SAFE)]
    for name in ("source", "fork"):
        with pytest.raises(InputError, match="already a job"):
            world.command(Seed(name, Manifest(0, 50, ())))


def test_ledger_and_memory_stay_bounded_as_jobs_come_and_go(monkeypatch):
    monkeypatch.setattr(retention, "WHOLE_ENDED_JOBS", 3)
    world = World(replace(fleet_of(), ended_jobs_kept=5))
    stayer = world.start("stayer")
    sizes = []
    for index in range(120):
        job = world.start(f"job/{index:03}")
        job.checkpoint()
        job.finish()
        world.settle()
        world.kill(job)
        world.change(stayer, (FAST, SAFE)[index % 2])
        if index % 7 == 0:
            world.elect()
        sizes.append(sum("steps-" not in key for key in world.ledger))
    assert sizes[-1] == sizes[-40]
    assert set(world.controller.jobs) == {"stayer", "job/117", "job/118", "job/119"}
    assert list(world.controller.archived) == ["job/115", "job/116"]
    assert set(world.policy.seen) == {"stayer"}
    assert len({collect.job for collect in world.collected if not collect.record}) == 115


def test_by_default_an_old_job_shrinks_but_keeps_its_last_checkpoint(world, monkeypatch):
    monkeypatch.setattr(retention, "WHOLE_ENDED_JOBS", 1)
    last = {}
    for name in ("a", "ab", "c", "d"):
        job = world.start(name)
        job.checkpoint()
        last[name] = job.checkpoint()
        world.command(Cancel(name)) if name == "ab" else job.finish()
        world.settle()
        world.kill(job)
    assert [key for key in world.ledger if "/a/" in key] == ["state/archive/a/"]
    assert [each.record for each in world.collected if each.job == "a"][-1].checkpoints == (
        last["a"],
    )
    assert all(collect.record for collect in world.collected)
    world.elect()
    with pytest.raises(InputError, match="already a job"):
        world.command(Seed("c", Manifest(0, 1, ())))
    cancelled = world.submit("ab")
    for _ in range(2):
        job = world.start("a")
        assert job.heard_of(Begin)[0].checkpoint == last["a"]
        world.kill(job)
        world.elect()
    assert cancelled.stopped == "cancelled"
    assert set(world.controller.archived) == {"ab", "c"}
    assert not check(world.history).violations


def test_an_archived_job_is_held_once_and_deflated(world, monkeypatch):
    monkeypatch.setattr(retention, "WHOLE_ENDED_JOBS", 1)
    for name in ("old", "newer"):
        job = world.start(name)
        job.checkpoint()
        job.finish()
        world.settle()
        world.kill(job)
    held = world.controller._retention.archive["old"]
    # The leader deflates each value on its way to the ledger.
    assert records.deflate(world.ledger[records.archive_key("old")]) is held
    assert len(held) < len(records.encode(world.controller.record(world.now, "old")))


def test_a_forgotten_jobs_objects_are_deleted_and_its_name_never_starts_afresh():
    world = World(replace(fleet_of(), ended_jobs_kept=1))
    for name in ("old", "newer"):
        job = world.start(name)
        job.checkpoint()
        job.finish()
        world.settle()
        world.kill(job)

    def collections_by_a_new_leader():
        world.collected.clear()
        world.elect()
        world.tick()
        world.settle()
        return world.collected

    again = world.submit("old")
    assert collections_by_a_new_leader() == [Collect("old", None)]
    assert again.configuration is None
    world.controller.emptied("old")
    again.do(again.lead.tick(world.now + 1))
    world.settle()
    assert (again.configuration, again.stopped) == (None, "refused")
    world.start("newest")
    assert collections_by_a_new_leader() == []


def keys_of(world, name):
    prefixes = records.job_prefix(name), records.entry_prefix(name), records.archive_key(name)
    return [key for key in world.ledger if key.startswith(prefixes)]


def test_a_deleted_job_leaves_the_ledger_before_its_objects_go_and_its_name_is_refused(world):
    job, other = world.start(), world.start("other")
    job.checkpoint()
    with pytest.raises(InputError, match="cancel it first"):
        world.command(Delete("job"))
    job.finish()
    world.settle()
    world.kill(job)
    world.collected.clear()

    other.finish()
    world.deliver_reports()  # A write is in flight.
    world.command(Delete("job"))
    world.tick()
    assert keys_of(world, "job") and not world.collected
    world.settle()
    assert not keys_of(world, "job") and keys_of(world, "other")
    assert Collect("job", None) in world.collected

    world.elect()
    world.command(Delete("job"))
    with pytest.raises(InputError, match="no job named 'jib'"):
        world.command(Delete("jib"))
    world.controller.emptied("job")
    again = world.submit("job")
    world.settle()
    assert (again.configuration, again.stopped) == (None, "refused")


def test_a_lead_that_slept_through_the_deletion_cannot_bring_its_checkpoint_back(world):
    job = world.start()
    job.checkpoint()
    world.kill(job)
    world.command(Cancel("job"))
    world.settle()
    world.command(Delete("job"))
    world.settle()
    [send] = world.controller.report(world.now, "job", job.last_report)
    assert "deleted" in send.update.refusal.text
    assert not world.controller.jobs["job"].behind


@pytest.mark.parametrize(("steps", "outcome"), [(0, "reached"), (1, "failed")])
@pytest.mark.parametrize("exits", [False, True])
def test_a_relaunch_that_fails_changes_the_outcome_only_if_it_trained(world, steps, outcome, exits):
    job = world.start()
    job.checkpoint()
    job.finish("reached")
    world.settle()
    world.kill(job)
    again = world.submit()
    world.settle()
    world.elect()
    again.step(steps)
    world.settle()
    world.exit(again) if exits else again.finish("failed", "another seed")
    for seconds in (5, 1000):
        world.now += seconds
        world.tick()
        world.settle()
        assert world.controller.jobs["job"].outcome == outcome
    assert world.log()[-1].ending.outcome == outcome


@pytest.mark.parametrize("lost_steps", [0, 3])
def test_only_a_relaunch_that_has_lost_steps_brings_checkpoints_closer(world, lost_steps):
    job = world.start()
    job.lead.hurry()
    job.upload()
    job.step(lost_steps)
    world.settle()
    job.request("pre-empted", after=1)
    world.settle()
    assert job.step_number == 2
    job.step(10)
    assert job.lead.decide(world.now + 45, job.step_number, 600).snapshot == bool(lost_steps)
