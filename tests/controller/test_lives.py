"""Nothing is deleted, hidden or undone because a name was used twice or a ledger went back."""

import asyncio
import contextlib
import json
from unittest import mock

import pytest
from msgspec.structs import replace

from cotune.controller import collector
from cotune.controller.core import commands, records, retention
from cotune.controller.core.job import FORSAKEN_AFTER_S
from cotune.controller.core.records import FleetRecord, JobRecord
from cotune.controller.core.status import explain
from cotune.controller.core.work import Adopt, Cancel, Delete, Release, Reserve, Seed
from cotune.core.entries import Ending
from cotune.core.errors import InputError
from cotune.core.messages import Report
from cotune.storage.checkpoints import Store, StoreError
from tests.controller.core.world import FAST
from tests.controller.stored_world import with_store


@pytest.fixture(autouse=True)
def no_pauses(monkeypatch):
    monkeypatch.setattr(collector, "_REVIEW_PAUSE_S", 0)
    monkeypatch.setattr(collector, "_REVIEW_RETRY_S", 0)


@contextlib.contextmanager
def forks_without_lives(is_so):
    """As releases up to 0.3.0 made them."""
    with pytest.MonkeyPatch.context() as patch:
        if is_so:
            patch.setattr(
                commands, "JobRecord", lambda life=0, **fields: JobRecord(**fields, life=0)
            )
            patch.setattr(JobRecord, "is_forking", True)
        yield


def without_dooms(ledger):
    fleet = records.decode(records.FLEET, ledger[records.FLEET], FleetRecord)
    return ledger | {records.FLEET: records.encode(replace(fleet, dooms=()))}


@pytest.mark.parametrize("is_old", [False, True])
@pytest.mark.parametrize("steps", [20, 95, 200])
@pytest.mark.parametrize("when", ["running", "cancelled", "deleting", "deleted"])
@with_store
async def test_a_restore_keeps_the_later_job_of_a_name(make, when, steps, is_old):
    world, backups = make(), {}
    await world.checkpoint(first := await world.launch("run"), 100)
    backups["running"] = dict(world.ledger)
    await world.order(Cancel("run"))
    world.kill(first)
    backups["cancelled"] = dict(world.ledger)
    world.command(Delete("run"))
    world.settle()
    backups["deleting"] = without_dooms(world.ledger) if is_old else dict(world.ledger)
    await world.rest()
    backups["deleted"] = dict(world.ledger)
    assert not world.objects
    with forks_without_lives(is_old):
        await world.fork("run")
    last = await world.train("run", steps)

    await world.restore(backups[when])
    assert await world.resumes_from("run") == last
    await world.fail_over()
    assert world.status("run").checkpoints == (5, last.step)


@with_store
async def test_a_job_that_trains_under_a_deleted_name_outlives_a_restore(make):
    world = make()
    await world.train("run")
    await world.delete("run")
    backup = dict(world.ledger)
    await world.fork("run")
    await world.checkpoint(job := await world.launch("run"), 10)
    await world.restore(backup)
    assert not job.stopped and world.status("run").state == "running"


@pytest.mark.parametrize("is_upgraded", [False, True])
@with_store
async def test_a_deletion_that_a_failover_cut_short_is_finished(make, is_upgraded):
    world = make()
    await world.train("run")
    world.command(Delete("run"))
    world.settle()
    if is_upgraded:
        world.ledger = without_dooms(world.ledger)
    await world.fail_over()
    assert not world.objects and not world.names
    assert await world.resumes_from("run") == "refused"


@pytest.mark.parametrize("is_old", [False, True])
@with_store
async def test_a_deletion_that_an_earlier_releases_rule_may_have_begun_is_dropped(make, is_old):
    last = await (world := make(kept=1)).train("run")
    world.command(Delete("run"))
    world.settle()
    fleet = records.decode(records.FLEET, world.ledger[records.FLEET], FleetRecord)
    dooms = tuple(replace(each, is_sure=not is_old) for each in fleet.dooms)
    world.ledger[records.FLEET] = records.encode(replace(fleet, dooms=dooms))
    await world.fail_over()
    assert await world.resumes_from("run") == (last if is_old else "refused")


@pytest.mark.parametrize("is_later", [False, True])
@with_store
async def test_an_unreadable_record_holds_things_up_only_if_it_is_news(make, is_later, monkeypatch):
    world = make()
    last = await world.train("run")
    backup = dict(world.ledger)
    if is_later:
        last = await world.train("run")
    monkeypatch.setattr(Store, "get_record", mock.AsyncMock(side_effect=StoreError("no block")))
    world.ledger = backup
    world.elect()
    job = await world.launch("run")
    assert bool(job.configuration) != is_later
    if is_later:
        world.kill(job)
    else:
        await world.end(job)
    await world.delete("run")
    assert world.holds(last) == is_later


@with_store
async def test_a_failover_leaves_the_copy_of_a_fork_into_a_deleted_name(make):
    world = make()
    await world.fork("try")
    await world.delete("try")
    await world.order(Reserve("try"), surveys=True)
    copy = await world.upload("try", 0, 5)
    await world.fail_over()
    await world.order(Seed("try", copy), surveys=True)
    assert await world.resumes_from("try") == copy


@with_store
async def test_a_fork_is_not_confirmed_without_every_shard(make):
    world = make()
    await world.order(Reserve("fork"), surveys=True)
    copy = await world.upload("fork", 0, 5)
    del world.objects[copy.shards[1].key]
    with pytest.raises(InputError, match="repeat the fork"):
        await world.order(Seed("fork", copy), surveys=True)


@with_store
async def test_a_fork_that_was_cut_short_is_not_launched_and_can_be_repeated(make):
    world = make()
    await world.order(Reserve("fork"), surveys=True)
    left = [await world.upload("fork", 0, step) for step in (5, 9)]
    await world.fail_over()
    assert world.status("fork").state == "forking"
    assert await world.resumes_from("fork") == "refused"
    await world.fork("fork", 5)
    assert (await world.resumes_from("fork")).step == 5
    assert not any(map(world.holds, left))


@with_store
async def test_a_late_deletion_of_one_copy_leaves_the_next(make):
    world = make()
    source, target = await world.train("source"), world.store("fork")
    first, second = [await target.copy_from(world.store("source"), source, 0) for _ in range(2)]
    await target.delete(shard.key for shard in first.shards)
    found = await target.describe(second.position, [shard.key for shard in second.shards])
    assert found.shards == second.shards


@with_store
async def test_a_lead_that_slept_through_its_jobs_deletion_cannot_touch_the_next(make):
    world = make()
    await world.checkpoint(sleeper := await world.launch("run"), 100)
    world.runners.remove(sleeper)
    await world.order(Cancel("run"))
    await world.delete("run")
    await world.fork("run")
    world.runners.append(sleeper)
    await world.rest()
    assert (sleeper.stopped, world.status("run").state) == ("refused", "forked")


@pytest.mark.parametrize("trains", [False, True])
@with_store
async def test_the_cancel_of_an_earlier_job_of_its_name_stops_no_job(make, trains):
    world = make()
    await world.fork("run")
    await world.order(Cancel("run"))
    backup = dict(world.ledger)
    await world.delete("run")
    await world.fork("run")
    job = await world.launch("run") if trains else None
    world.ledger = backup
    world.elect()
    job = job or world.submit("run")
    await world.rest()
    assert job.configuration and not job.stopped


@pytest.mark.parametrize("kept", [None, 1])
@with_store
async def test_the_ledger_of_another_cluster_deletes_nothing(make, kept):
    other = make()
    other.now = 1e6
    await other.train("run", 100)
    await other.train("later")
    other.objects.clear()
    world = make(kept)
    last = await world.train("run", 50)
    backup = dict(world.ledger)
    await world.restore(other.ledger)
    world.now = 2e6
    await world.train("one more")
    world.fleet = replace(world.fleet, ended_jobs_kept=None)
    await world.restore(backup)
    assert await world.resumes_from("run") == last


@pytest.mark.parametrize("which", [0, 1])
@with_store
async def test_a_record_with_a_damaged_step_deletes_none_of_its_checkpoints(make, which):
    world = make()
    job = await world.launch("run")
    kept = [await world.checkpoint(job, 10) for _ in range(2)]
    await world.end(job)
    damaged = [replace(each, step=each.step + (at == which)) for at, each in enumerate(kept)]
    record = replace(world.controller.record(world.now, "run"), checkpoints=tuple(damaged))
    await world.collector.file("run", record)
    assert all(map(world.holds, kept))
    assert (await world.collector.survey("run", JobRecord())).record.checkpoints == tuple(kept)


@with_store
async def test_after_a_restore_no_job_is_forgotten_by_its_age_in_the_backup(make):
    world = make(kept=2)
    for name in ("main", "other"):
        await world.train(name)
    fresh = await world.launch("fresh")
    backup, main = dict(world.ledger), await world.launch("main")
    last = await world.checkpoint(main, 10)
    for job in (fresh, main):
        job.step()
        await world.end(job)
    await world.restore(backup)
    assert world.holds(last) and world.names == {"fresh", "main", "other"}
    await world.train("later")
    assert world.holds(last) and world.names == {"fresh", "main", "other", "later"}


@with_store
async def test_a_deleted_job_that_a_restore_brings_back_takes_no_place_among_the_kept(make):
    world = make(kept=2)
    first = await world.train("first")
    await world.train("junk")
    backup = dict(world.ledger)
    await world.delete("junk")
    await world.restore(backup)
    await world.train("second")
    assert world.holds(first)


@with_store
async def test_jobs_that_have_lost_their_checkpoints_do_not_pile_up(make):
    world = make(kept=2)
    for name in "abcd":
        await world.checkpoint(job := await world.launch(name), 1)
        world.objects.clear()
        await world.end(job)
    assert world.names == {"c", "d"}


@pytest.mark.parametrize("whole", [1, 50])
@pytest.mark.parametrize("touch", ["cancel", "explain", "wait", "slow clock"])
@with_store
async def test_nothing_makes_an_ended_job_younger(make, touch, whole, monkeypatch):
    monkeypatch.setattr(retention, "WHOLE_ENDED_JOBS", whole)
    world = make(kept=2)
    await world.checkpoint(old := await world.launch("old"), 1)
    await world.order(Cancel("old"))
    world.kill(old)
    await world.train("result", 1)
    if touch == "cancel":
        await world.order(Cancel("old"))
    elif touch == "explain":
        explain(world.controller, world.now, "old", 0, 0, [])
    elif touch == "wait":
        world.now += 60
    else:
        world.now -= 1000
        await world.fail_over()
    await world.rest()
    await world.train("last")
    assert world.names == {"result", "last"}


async def end_with_an_empty_round(world, name):
    """As the launch of a job that has finished does, which saves that round too."""
    job, own_step = await world.launch(name), world.status(name).checkpoints[-1]
    job.step(loss=None, own_steps=float(own_step))
    manifest = await world.upload(name, job.configuration.generation, job.step_number - 1, own_step)
    job.do(job.lead.uploaded(world.now, replace(manifest, own_step=own_step)))
    await world.end(job)


@with_store
async def test_an_empty_round_makes_no_job_younger(make):
    world = make(kept=2)
    for name in ("first", "second"):
        await world.train(name)
    await end_with_an_empty_round(world, "first")
    await world.train("last")
    assert world.names == {"second", "last"}


@pytest.mark.parametrize(("loss", "own_steps"), [(2.0, 3.0), (None, 900.0)])
@with_store
async def test_a_launch_that_counts_its_steps_anew_is_younger_if_it_trains(make, loss, own_steps):
    world = make(kept=2)
    for name in ("first", "second"):
        await world.train(name)
    (job := await world.launch("first")).step(loss=loss, own_steps=own_steps)
    job.finish("finished")
    await world.rest()
    world.kill(job)
    await world.train("last")
    assert world.names == {"first" if loss else "second", "last"}


@with_store
async def test_a_checkpoint_of_the_same_step_pushes_out_no_earlier_one(make):
    world = make()
    first, *_ = [await world.train("run") for _ in range(3)]
    before = world.status("run").checkpoints
    await end_with_an_empty_round(world, "run")
    assert world.controller.jobs["run"].checkpoint.generation == 4
    assert world.status("run").checkpoints == before and world.holds(first)


async def wait(world, seconds):
    world.now += seconds
    await world.rest()


async def exit_early(world, name, is_saved):
    """Its lead exits with no word of an end."""
    await world.checkpoint(job := await world.launch(name), 10)
    if is_saved:
        job.lead.hurry()
        manifest = await world.upload(name, job.configuration.generation, job.step_number - 1)
        job.do(job.lead.uploaded(world.now, manifest))
        await world.rest()
    world.exit(job)
    await wait(world, 5)
    assert world.status(name).state == ("stopped" if is_saved else "failed")


def test_an_exit_that_an_earlier_release_noted_is_known_as_presumed():
    noted = {"outcome": "failed", "why": "its lead exited before the job's end"}
    assert records.decode("", records.encode(noted), Ending).is_presumed


@pytest.mark.parametrize("then", ["nothing", "a launch", "failed launches"])
@with_store
async def test_a_stopped_job_is_kept_though_it_is_cancelled(make, then):
    await exit_early(world := make(kept=1), "stopped", is_saved=True)
    await world.train("first")
    await wait(world, FORSAKEN_AFTER_S + 1)
    assert world.names == {"stopped", "first"}
    await world.train("second")
    await world.fail_over()
    assert world.names == {"stopped", "second"}
    for _ in range(2 * (then == "failed launches")):
        (job := await world.launch("stopped")).finish("failed")
        await wait(world, 1)
        world.kill(job)
    assert (world.status("stopped").state, world.names) == ("stopped", {"stopped", "second"})
    if then == "a launch":
        await world.launch("stopped")
    await world.order(Cancel("stopped"))
    await world.train("third")
    assert world.names == {"stopped", "third"}


@pytest.mark.parametrize("steps", [0, 1])
@with_store
async def test_a_job_whose_stop_no_leader_saw_outlasts_a_launch_that_fails(make, steps):
    await (world := make(kept=1)).checkpoint(job := await world.launch("stopped"), 10)
    backup = dict(world.ledger)
    job.lead.hurry()
    job.do(job.lead.uploaded(world.now, await world.upload("stopped", 1, job.step_number - 1)))
    await world.rest()
    world.kill(job)
    await world.restore(backup)
    await wait(world, 200)
    (job := await world.launch("stopped")).step(steps)
    job.finish("failed")
    await wait(world, 1)
    world.kill(job)
    assert world.status("stopped").state == ("failed" if steps else "stopped")
    await world.train("other")
    assert world.names == {"stopped", "other"}


@pytest.mark.parametrize("steps", [0, 1])
@with_store
async def test_a_fork_has_not_ended_by_a_launch_that_fails_before_its_first_step(make, steps):
    await (world := make(kept=1)).fork("fork")
    (job := await world.launch("fork")).step(steps)
    job.finish("failed")
    await wait(world, 1)
    world.kill(job)
    assert world.status("fork").state == ("failed" if steps else "stopped")
    await world.train("other")
    assert world.names == {"fork", "other"}


@with_store
async def test_a_failed_job_that_has_only_to_finish_is_new_when_it_does(make):
    await exit_early(world := make(kept=2), "late", is_saved=False)
    await world.train("second")
    await world.end(await world.launch("late"))
    await world.train("last")
    assert world.names == {"late", "last"}


@pytest.mark.parametrize("choice", ["newest", "kept"])
@with_store
async def test_after_a_restore_no_job_starts_behind_a_checkpoint_that_was_not_filed(make, choice):
    world = make()
    filed = await world.checkpoint(job := await world.launch("run"), 10)
    backup, world.is_cut_off = dict(world.ledger), True
    unfiled = await world.checkpoint(job, 10)
    world.kill(job)
    world.is_cut_off = False
    await world.restore(backup)
    assert await world.resumes_from("run") == "refused"
    await world.order(Adopt("run", filed.step if choice == "kept" else None), surveys=True)
    await world.fail_over()
    assert (await world.resumes_from("run")).shards == (
        filed if choice == "kept" else unfiled
    ).shards


@pytest.mark.parametrize("is_restored_first", [False, True])
@with_store
async def test_a_cancel_does_not_change_which_checkpoint_is_the_newest(make, is_restored_first):
    async def newest():
        return world.controller.checkpoint(world.now, "run", None, await world.survey("run")).step

    world = make()
    filed = await world.checkpoint(job := await world.launch("run"), 10)
    stray = await world.upload("run", 1, 13)
    world.kill(job)
    if is_restored_first:
        await world.restore(world.ledger)
    expected = stray if is_restored_first else filed
    assert await newest() == expected.step
    await world.order(Cancel("run"), surveys=True)
    assert await newest() == expected.step
    await world.restore(world.ledger)
    assert await newest() == expected.step
    await world.order(Adopt("run", filed.step), surveys=True)
    assert await newest() == filed.step


@with_store
async def test_what_a_crash_leaves_holds_up_no_launch(make):
    world = make()
    await world.restore({})
    last = await world.checkpoint(job := await world.launch("run"), 10)
    await world.upload("run", 1, 13)
    world.kill(job)
    await world.fail_over()
    assert await world.resumes_from("run") == last


@pytest.mark.parametrize("state", ["forked", "failed"])
@with_store
async def test_a_restore_does_not_undo_a_cancel(make, state):
    world = make()
    await world.fork("spare")
    if state == "failed":
        (job := await world.launch("spare")).finish("failed")
        await world.rest()
        world.kill(job)
    backup = dict(world.ledger)
    await world.order(Cancel("spare"))
    world.ledger = backup
    world.elect()
    assert await world.resumes_from("spare") == "cancelled"


@with_store
async def test_a_job_that_is_ahead_of_the_ledger_can_be_cancelled_and_deleted(make):
    world = make()
    (job := await world.launch("run")).step()
    await world.rest()
    backup = dict(world.ledger)
    world.change(job, FAST)
    await world.restore(backup)
    assert world.status("run").state == "ledger-behind"
    await world.order(Cancel("run"))
    assert (world.status("run").state, job.stopped) == ("cancelled", "cancelled")
    await world.delete("run")
    assert not world.objects


@with_store
async def test_the_cancel_of_a_job_that_never_began_spares_a_later_fork_of_its_name(make):
    world = make()
    world.is_cut_off = True
    job = await world.launch("run")
    await world.order(Cancel("run"))
    world.kill(job)
    world.is_cut_off = False
    await world.rest()
    backup = dict(world.ledger)
    await world.delete("run")
    await world.fork("run")
    await world.restore(backup)
    assert world.status("run").state == "forked"


@with_store
async def test_a_job_that_its_lead_vouches_for_keeps_its_earlier_checkpoints(make):
    world = make()
    (job := await world.launch("run")).step()
    await world.rest()
    backup = dict(world.ledger)
    kept = [await world.checkpoint(job, 10) for _ in range(4)]
    world.ledger, world.is_cut_off = backup | {records.ERA: b"restored"}, True
    world.elect()
    await world.rest()
    await world.order(Cancel("run"))
    world.is_cut_off = False
    for _ in range(2):
        await world.fail_over()
    assert world.status("run").checkpoints == tuple(each.step for each in kept)
    assert all(map(world.holds, kept))


@with_store
async def test_a_fork_that_only_its_lead_knows_can_be_cancelled(make):
    world = make()
    await world.fork("run")
    await world.checkpoint(job := await world.launch("run"), 10)
    world.ledger, world.is_cut_off = {records.ERA: b"restored"}, True
    world.elect()
    await world.rest()
    assert world.status("run").state == "ledger-behind"
    await world.order(Cancel("run"))
    assert job.stopped == "cancelled"
    world.is_cut_off = False
    await world.rest()
    await world.fail_over()
    assert world.status("run").state == "cancelled"


@with_store
async def test_a_checkpoint_goes_by_the_step_in_its_header(make):
    world = make()
    job = await world.launch("run")
    await world.checkpoint(job, 10, own_step=37)
    world.kill(job)
    world.elect()
    assert world.status("run").checkpoints == (37,)
    found = await world.survey("run")
    assert world.controller.checkpoint(world.now, "run", 37, found).step == 10


@pytest.mark.parametrize(
    ("folder", "offsets"), [("9/99", [10**400, 1.0]), ("9/99", [-9, 1]), (f"{10**30}/1", [0, 1])]
)
@with_store
async def test_a_malformed_object_is_passed_over(make, folder, offsets):
    world = make()
    last = await world.train("odd")
    layout = json.dumps({"header": {"data_offsets": offsets}}).encode()
    world.objects[f"odd/checkpoints-v1/{folder}/x"] = len(layout).to_bytes(8, "little") + layout
    world.objects[f"odd/checkpoints-v1/{folder}/spared"] = b""
    await world.fail_over()
    assert max((await world.survey("odd")).positions) <= (9, 99)
    assert await world.resumes_from("odd") == last


@with_store
async def test_an_error_in_one_jobs_survey_holds_up_no_other(make, monkeypatch):
    async def contents(store, **options):
        if store._folder.startswith("odd"):
            raise OverflowError
        return await real(store, **options)

    world, real = make(), Store.contents
    for name in ("odd", "sound"):
        await world.train(name)
    world.elect()
    monkeypatch.setattr(Store, "contents", contents)
    review = asyncio.create_task(world.collector.review(world.controller.to_review()))
    while not (world.controller.jobs["sound"].surveyed or review.done()):
        await asyncio.sleep(0.01)
    assert not review.done()
    review.cancel()


@pytest.mark.parametrize("generation", [0, 1, 7])
@pytest.mark.parametrize("life", [0, None])
@with_store
async def test_a_deleted_jobs_snapshot_that_comes_back_is_not_a_forks(make, generation, life):
    world = make()
    await world.train("try")
    await world.delete("try")
    await world.fork("try")
    await world.upload("try", generation, 90, life=life)
    await world.restore(dict(world.ledger))
    found, record = await world.survey("try"), world.controller.record(world.now, "try")
    assert found.locate("try", record, None, adopts=True).step == 5
    with pytest.raises(InputError, match="no checkpoint of step 90"):
        found.locate("try", record, 90)
    assert (await world.resumes_from("try")).step == 5


@with_store
async def test_a_forks_own_snapshot_can_be_adopted(make):
    world = make()
    await world.fork("try")
    record = world.controller.record(world.now, "try")
    own = await world.upload("try", 1, 90, life=record.life)
    assert (await world.survey("try")).locate("try", record, None, adopts=True).shards == own.shards


@pytest.mark.parametrize("then", ["adopted", "left alone"])
@with_store
async def test_a_job_whose_end_was_lost_with_the_ledger_is_not_forgotten(make, then):
    world, names = make(kept=1), ("a", "b", "c")
    jobs = [await world.launch(name) for name in names]
    for job in jobs:
        await world.checkpoint(job, 10)
    await wait(world, 60)
    backup, world.is_cut_off = dict(world.ledger), True
    last = [await world.checkpoint(job, 10) for job in jobs]
    for job in jobs:
        world.kill(job)
    world.is_cut_off = False
    await world.restore(backup)
    if then == "left alone":
        await wait(world, FORSAKEN_AFTER_S + 600)
    for name in names:
        await world.order(Adopt(name, None), surveys=True)
    await world.train("later")
    assert all(map(world.holds, last))
    assert [(await world.resumes_from(it)).shards for it in names] == [it.shards for it in last]


@with_store
async def test_jobs_that_saved_nothing_push_out_none_that_did(make):
    world = make(kept=2)
    trained = await world.train("trained")
    for name in "abc":
        (job := await world.launch(name)).step(2)
        await world.end(job)
    await world.fail_over()
    assert world.holds(trained)


@with_store
async def test_an_adopted_job_outlasts_launches_that_fail_before_a_step(make):
    world = make(kept=1)
    await world.checkpoint(job := await world.launch("run"), 10)
    backup, world.is_cut_off = dict(world.ledger), True
    last = await world.checkpoint(job, 10)
    world.kill(job)
    world.is_cut_off = False
    await world.restore(backup)
    await world.order(Adopt("run", None), surveys=True)
    for _ in range(3):
        job = await world.launch("run")
        job.do(job.lead.finish(world.now, Ending("failed", "another model")))
        await world.rest()
        world.kill(job)
    await world.train("later")
    assert world.holds(last)


@with_store
async def test_a_fault_that_fails_many_jobs_costs_none_of_them_its_checkpoints(make):
    world, last = make(kept=2), []
    for name in "abc":
        last.append(await world.checkpoint(job := await world.launch(name), 10))
        job.finish("failed", "403 Access Denied")
        await world.rest()
        world.kill(job)
    await world.fail_over()
    assert all(map(world.holds, last))
    for name in "de":
        await world.train(name)
    await world.rest()
    assert all(map(world.holds, last)) and world.names == set("abcde")


@with_store
async def test_a_stopped_job_stays_so_through_a_launch_that_skips_every_step(make):
    world = make(kept=1)
    job = await world.launch("run")
    for step in range(1, 11):
        job.step(own_steps=float(step))
    job.lead.hurry()
    job.do(job.lead.uploaded(world.now, saved := await world.upload("run", 1, 10)))
    await world.rest()
    world.exit(job)
    await wait(world, 20)
    await world.train("other")
    assert world.status("run").state == "stopped"
    job = await world.launch("run")
    job.step(4, loss=float("nan"), skipped=True, own_steps=10.0)
    job.finish("failed")
    await world.rest()
    world.kill(job)
    await world.fail_over()
    assert world.holds(saved)


@pytest.mark.parametrize("then", ["cancel", "adopt its newest"])
@with_store
async def test_a_job_whose_end_was_lost_ends_when_an_operator_says_so(make, then):
    world = make(kept=1)
    saved = await world.checkpoint(job := await world.launch("run"), 10)
    await wait(world, 60)
    backup = dict(world.ledger)
    world.kill(job)
    await world.restore(backup)
    await wait(world, 20)
    await world.order(Release("run"))
    for _ in range(2):
        await wait(world, FORSAKEN_AFTER_S + 600)
    await world.train("later")
    assert world.controller.record(world.now, "run").end_is_unknown
    await world.order(Cancel("run") if then == "cancel" else Adopt("run", 10), surveys=True)
    await world.fail_over()
    assert world.holds(saved)


@with_store
async def test_a_look_at_the_store_from_before_a_checkpoint_says_nothing_of_it(make):
    world = make(kept=1)
    trained, empty = [await world.launch(name) for name in ("trained", "empty")]
    world.is_cut_off = True
    saved = await world.checkpoint(trained, 10)
    await world.end(trained)
    await world.end(empty)
    world.is_cut_off = False
    await world.rest()
    assert world.holds(saved)


@pytest.mark.parametrize("is_cut_off_at_first", [False, True])
@with_store
async def test_a_job_whose_workers_wait_for_its_dead_lead_has_not_ended(make, is_cut_off_at_first):
    world = make(kept=1)
    saved = await world.checkpoint(job := await world.launch("run"), 10)
    heirs = Report(job.last_report.witnessed, phase="between", left=1, holds=(1, 13))
    world.kill(job)
    for seconds in (5, FORSAKEN_AFTER_S + 1)[: 1 + is_cut_off_at_first]:
        await wait(world, seconds)
    for _ in range(3):
        world.do(world.controller.report(world.now, "run", heirs))
        await wait(world, FORSAKEN_AFTER_S / 2)
    await world.train("other")
    assert world.holds(saved)
    assert world.status("run").state == "restarting"
    world.controller.hung_up(world.now, "run", heirs)
    world.controller.disconnected("run")
    await wait(world, 3)
    assert world.status("run").state == "failed"
    await wait(world, FORSAKEN_AFTER_S + 1)
    await world.fail_over()
    assert world.holds(saved), "it was the last to end"


@with_store
async def test_a_second_restore_takes_no_job_back_to_an_earlier_generation(make):
    world = make()
    await world.checkpoint(job := await world.launch("run"), 10)
    older = dict(world.ledger)
    for setting in (FAST, job.configuration.setting) * 5:
        world.change(job, setting)
    newer = dict(world.ledger)
    world.kill(job)
    await world.restore(older)
    await wait(world, FORSAKEN_AFTER_S)
    for _ in range(2):
        between = await world.train("run")
    await world.restore(newer)
    await wait(world, FORSAKEN_AFTER_S)
    last = await world.train("run")
    assert last.position > between.position and world.holds(last)
    found = world.controller.checkpoint(world.now, "run", None, await world.survey("run"))
    assert found.shards == last.shards


@with_store
async def test_a_job_that_is_cancelled_as_it_waits_for_its_dead_lead_ends_only_then(make):
    world = make(kept=1)
    saved = await world.checkpoint(job := await world.launch("run"), 10)
    heirs = Report(job.last_report.witnessed, phase="between", left=1, holds=(1, 13))
    world.kill(job)
    await wait(world, 5)
    world.do(world.controller.report(world.now, "run", heirs))
    await world.train("other")
    await world.order(Cancel("run"))
    await world.fail_over()
    assert world.holds(saved)
