"""A name's jobs keep their order, a deletion frees all, and terms outlast a restore."""

import pytest
from msgspec.structs import replace

from cotune.controller.core import records
from cotune.controller.core.findings import Findings
from cotune.controller.core.records import JobRecord
from cotune.controller.core.work import Cancel, Collect, Delete, Reserve, Weigh
from cotune.core.errors import InputError
from cotune.storage.checkpoints.contents import hashed
from tests.controller.stored_world import with_store
from tests.controller.test_lives import no_pauses  # noqa: F401


@pytest.mark.parametrize("is_cut_short", [False, True])
@with_store
async def test_a_fast_clock_does_not_hide_a_later_fork_of_the_name(make, is_cut_short):
    world = make()
    world.now += 600
    await (world.order(Reserve("run"), surveys=True) if is_cut_short else world.fork("run"))
    backup = dict(world.ledger)
    await world.delete("run")
    world.now -= 600
    await world.fail_over()
    await world.fork("run")
    last = await world.train("run")
    await world.restore(backup)
    assert await world.resumes_from("run") == last


async def delete_again(world, name):
    await world.survey(name)
    found = await world.collector.glance(name)
    world.do(world.controller.command(world.now, next(world.command_ids), Delete(name), found))
    await world.rest()


@with_store
async def test_a_repeated_delete_frees_a_late_upload_and_the_name(make):
    world = make()
    await world.checkpoint(job := await world.launch("run"), 10)
    world.runners.remove(job)
    await world.order(Cancel("run"))
    await world.delete("run")
    await world.upload("run", 1, 50)
    with pytest.raises(InputError, match="`cotune delete`"):
        await world.fork("run")
    await delete_again(world, "run")
    assert not world.objects
    await world.fork("run")
    assert (await world.resumes_from("run")).step == 5


@with_store
async def test_a_repeated_delete_spares_a_successor_that_a_restore_hides(make):
    world = make()
    await world.train("run")
    await world.delete("run")
    backup = dict(world.ledger)
    await world.fork("run")
    last = await world.train("run")
    await world.restore(backup)
    await world.delete("run")
    assert await world.resumes_from("run") == last


@with_store
async def test_a_restore_keeps_what_an_operator_gave_a_job_that_no_longer_runs(make):
    world = make()
    await world.checkpoint(job := await world.launch("run"), 10)
    world.kill(job)
    await world.order(Weigh("run", 2.0))
    backup = dict(world.ledger)
    await world.order(Weigh("run", 3.0))
    await world.restore(backup)
    assert world.controller.record(world.now, "run").weight == 3.0
    world.now -= 600
    await world.order(Weigh("run", None))
    await world.restore(backup)
    assert world.controller.record(world.now, "run").weight is None


@with_store
async def test_the_store_does_not_undo_what_a_leader_of_0_6_0_has_saved_since(make):
    world = make()
    await world.checkpoint(job := await world.launch("run"), 10)
    world.kill(job)
    await world.order(Weigh("run", 2.0))
    key = records.job_prefix("run") + "record"
    record = records.decode(key, world.ledger[key], JobRecord)
    world.ledger[key] = records.encode(replace(record, weight=3.0, terms_given=(0.0, "")))
    await world.fail_over()
    assert world.controller.record(world.now, "run").weight == 3.0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.6.0 does not date its terms")
@with_store
async def test_nor_does_it_after_a_restore(make):
    world = make()
    await world.checkpoint(job := await world.launch("run"), 10)
    world.kill(job)
    await world.order(Weigh("run", 2.0))
    key = records.job_prefix("run") + "record"
    record = records.decode(key, world.ledger[key], JobRecord)
    undated = records.encode(replace(record, weight=3.0, terms_given=(0.0, "")))
    await world.restore(dict(world.ledger) | {key: undated})
    assert world.controller.record(world.now, "run").weight == 3.0


@with_store
async def test_a_name_that_was_never_launched_is_deleted_if_its_ticket_has_put_objects(make):
    controller, found = (world := make()).controller, Findings(has_own_objects=True)
    for other in Findings(), replace(found, positions=frozenset([(1, 5)])):
        with pytest.raises(InputError, match="no job named"):
            controller.command(world.now, 1, Delete("hog"), other)
    world.do(controller.command(world.now, 1, Delete("hog"), found))
    world.settle()
    assert Collect("hog", None) in world.collected


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/a-repeated-fork-took-its-room-again.md",
)
@with_store
async def test_a_repeated_fork_takes_no_more_room_in_an_s3_service(make):
    source = await (world := make()).train("source")
    for _ in range(2):
        await world.store("fork").copy_from(world.store("source"), source, 0)
    assert len(hashed((await world.store("fork").contents()).keys)) == len(source.shards)
