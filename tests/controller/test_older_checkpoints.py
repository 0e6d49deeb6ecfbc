"""What is left to fork of a run that went bad, with the real collector."""

from math import inf

import pytest

from cotune.controller.core import retention
from cotune.controller.core.work import Adopt, Cancel
from cotune.core.messages import GenerationRequest, Report
from tests.controller.stored_world import with_store
from tests.controller.test_lives import FORSAKEN_AFTER_S, wait


async def trained(world, name, checkpoints=30):
    runner = await world.launch(name)
    return runner, [await world.checkpoint(runner, 7) for _ in range(checkpoints)]


async def forkable(world, name, saved):
    """The steps that the store holds, which must be those that are listed and can be found."""
    held = [each for each in saved if world.holds(each)]
    findings = await world.survey(name)
    assert list(world.status(name).checkpoints) == [each.step for each in held]
    for each in held:
        found = world.controller.checkpoint(world.now, name, each.step, findings)
        assert found.acknowledged and found.shards == each.shards
    return [each.step for each in held]


async def run_short_of_room(world, spare_bytes=0):
    world.do(world.controller.store_has_room(world.now, spare_bytes))
    await world.rest()


@with_store
async def test_a_run_that_went_bad_long_ago_can_be_forked(make):
    _, saved = await trained(world := make(), "job")
    await world.fail_over()
    steps = await forkable(world, "job", saved)
    assert steps[0] <= saved[-1].step / 4 and 4 < len(steps) < 9


@pytest.mark.parametrize("state", ["failed", "stopped"])
@with_store
async def test_later_jobs_cost_a_failed_or_stopped_one_no_checkpoint(make, monkeypatch, state):
    monkeypatch.setattr(retention, "WHOLE_ENDED_JOBS", 2)
    runner, saved = await trained(world := make(), "bad", 4)
    if state == "failed":
        runner.finish("failed", "diverged")
    else:
        runner.lead.hurry()
        saved.append(await world.upload("bad", 1, runner.step_number - 1))
        runner.do(runner.lead.uploaded(world.now, saved[-1]))
    await world.rest()
    world.exit(runner)
    for seconds in 5, FORSAKEN_AFTER_S + 1:
        await wait(world, seconds)
    assert world.status("bad").state == state
    before = await forkable(world, "bad", saved)
    await run_short_of_room(world)
    for name in "abc":
        await world.train(name)
    await world.fail_over()
    assert "bad" in world.controller.archived
    assert await forkable(world, "bad", saved) == before and len(before) == 4


@pytest.mark.parametrize("ends", [False, True])
@with_store
async def test_older_checkpoints_make_room_for_new_ones(make, ends):
    runner, saved = await trained(world := make(), "job")
    size, steps = sum(shard.size for shard in saved[-1].shards), [each.step for each in saved]
    if ends:
        await world.end(runner)
    before = await forkable(world, "job", saved)
    await run_short_of_room(world, 20 * size)
    assert await forkable(world, "job", saved) == before
    await run_short_of_room(world, size if ends else 3 * size)
    assert await forkable(world, "job", saved) == [before[0], *steps[-3:]]
    await run_short_of_room(world)
    await world.fail_over()
    assert await forkable(world, "job", saved) == steps[-3:]


@with_store
async def test_so_they_do_in_a_store_that_tells_only_the_job_that_it_is_full(make):
    runner, saved = await trained(world := make(), "job")
    _, others = await trained(world, "other", 8)
    for left in range(len(await forkable(world, "job", saved)) - 1, 1, -1):
        for _ in range(4):  # Each of its workers says so.
            runner.do(runner.lead.ask_for_room(world.now))
            world.settle()
        await world.rest()
        assert len(await forkable(world, "job", saved)) == max(left, 3)
        runner.step(5)
    assert await forkable(world, "job", saved) == [each.step for each in saved[-3:]]
    assert len(await forkable(world, "other", others)) > 3


@with_store
async def test_a_workers_word_takes_none_from_a_store_that_says_how_much_room_it_has(make):
    runner, saved = await trained(world := make(), "job", 8)
    before = await forkable(world, "job", saved)
    await run_short_of_room(world, inf)
    runner.do(runner.lead.ask_for_room(world.now))
    await world.rest()
    assert await forkable(world, "job", saved) == before and len(before) > 3


@pytest.mark.parametrize("made_room", [False, True])
@pytest.mark.parametrize("backup", ["before", "midway", "at the end"])
@with_store
async def test_a_restore_lists_just_the_older_checkpoints_that_are_there(make, backup, made_room):
    backups = {"before": dict((world := make()).ledger)}
    runner, saved = await trained(world, "job", 10)
    backups["midway"] = dict(world.ledger)
    saved += [await world.checkpoint(runner, 7) for _ in range(20)]
    await world.end(runner)
    backups["at the end"] = dict(world.ledger)
    if made_room:
        await run_short_of_room(world, sum(shard.size for shard in saved[-1].shards))
    before = await forkable(world, "job", saved)
    await world.restore(backups[backup])
    await world.survey("job")
    await world.rest()
    assert await forkable(world, "job", saved) == before and len(before) > 3


@with_store
async def test_a_job_that_trains_through_a_restore_keeps_its_older_checkpoints(make):
    runner, saved = await trained(world := make(), "job", 2)
    backup = dict(world.ledger)
    saved += [await world.checkpoint(runner, 7) for _ in range(20)]
    before = await forkable(world, "job", saved)
    await world.restore(backup)
    await world.order(Adopt("job"), surveys=True)
    assert await forkable(world, "job", saved) == before and len(before) > 3


@with_store
async def test_one_uploads_retries_cost_one_checkpoint_and_not_the_oldest(make):
    runner, saved = await trained(world := make(), "job")
    before = await forkable(world, "job", saved)
    for _ in range(4):
        runner.do(runner.lead.ask_for_room(world.now, (1, 999)))
        await wait(world, 2.5)
    after = await forkable(world, "job", saved)
    assert (len(after), after[0]) == (len(before) - 1, before[0])


@with_store
async def test_to_cancel_a_job_that_failed_long_ago_costs_it_no_checkpoint(make, monkeypatch):
    monkeypatch.setattr(retention, "WHOLE_ENDED_JOBS", 1)
    runner, saved = await trained(world := make(), "bad", 4)
    runner.finish("failed", "diverged")
    await world.rest()
    world.kill(runner)
    await world.train("a")
    before = await forkable(world, "bad", saved)
    await world.order(Cancel("bad"))
    await world.train("b")
    await world.fail_over()
    assert await forkable(world, "bad", saved) == before


@with_store
async def test_a_job_that_must_save_for_another_launch_is_given_room(make):
    runner, saved = await trained(world := make(), "job")
    before, job = await forkable(world, "job", saved), world.controller.jobs["job"]
    job.requested(GenerationRequest(1, 0, runner.spec, "first"))
    job.holders.hear(world.now, Report(holds=(1, runner.step_number)), 1)
    runner.do(runner.lead.ask_for_room(world.now))
    world.deliver_reports()
    world.save()
    assert len(job.saved.checkpoints) == len(before) - 1


@pytest.mark.parametrize("how", ["kill", "exit"])
@with_store
async def test_a_dead_job_that_is_cancelled_gives_none_up_for_room(make, how):
    runner, saved = await trained(world := make(), "job", 8)
    before = await forkable(world, "job", saved)
    getattr(world, how)(runner)
    await world.order(Cancel("job"))
    await run_short_of_room(world)
    assert await forkable(world, "job", saved) == before and len(before) > 3


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/silence-counted-as-no-room.md"
)
@with_store
async def test_a_false_report_of_a_full_s3_service_costs_no_checkpoint(make):
    runner, saved = await trained(world := make(), "job", 8)
    before = [each.step for each in saved if world.holds(each)]
    runner.do(runner.lead.ask_for_room(world.now))
    await world.rest()
    assert [each.step for each in saved if world.holds(each)] == before
