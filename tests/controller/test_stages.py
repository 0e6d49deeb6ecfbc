"""A stage counts its steps from 0 again, so a step neither names a checkpoint nor orders two."""

import pytest
from msgspec.structs import replace

from cotune.core.errors import InputError
from cotune.core.odometer import MAX_MARKS, Odometer
from tests.controller.stored_world import with_store


async def train_stage(world, steps):
    job = await world.launch("run")
    for step in range(1, steps + 1):
        job.step(own_steps=float(step))
    manifest = await world.upload("run", job.configuration.generation, job.step_number - 1, steps)
    job.do(job.lead.uploaded(world.now, replace(manifest, own_step=steps)))
    await world.end(job)
    return manifest


@with_store
async def test_stages_of_one_length_each_keep_their_checkpoint(make):
    world = make()
    saved = [await train_stage(world, 20) for _ in range(3)]
    assert all(map(world.holds, saved))
    findings, before = await world.survey("run"), None
    for manifest in reversed(saved):
        found = world.controller.checkpoint(world.now, "run", 20, findings, before=before)
        assert found.shards == manifest.shards
        before = found.step
    with pytest.raises(InputError, match="no earlier checkpoint of step 20"):
        world.controller.checkpoint(world.now, "run", 20, findings, before=before)


@with_store
async def test_the_status_has_the_present_stages_step(make):
    world = make()
    await train_stage(world, 50)
    job = await world.launch("run")
    for step in range(1, 6):
        job.step(own_steps=float(step))
        await world.rest()
        assert world.status("run").step == step


def test_an_odometer_is_exact_on_both_sides_of_a_stages_start():
    odometer, counts = Odometer(), [*range(1, 51), 1]
    for number, count in enumerate(counts, 1):
        odometer.add(number, count)
    assert odometer.after(53) == 3
    for number in range(52, 52 + 4 * MAX_MARKS):
        counts.append(counts[-1] + 1 + (number > 60) * (number % 2))
        odometer.add(number, counts[-1])
        odometer.thin(())
    assert [odometer.after(it) for it in (49, 50, 51)] == [49, 50, 1]
    assert odometer.during(51) == 1
