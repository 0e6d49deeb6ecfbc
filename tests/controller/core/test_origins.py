"""Which state a generation starts from, and what it waits for."""

import pytest
from msgspec.structs import replace

from cotune.controller.core.origins import descends, origin_of
from cotune.controller.core.status import explain
from cotune.controller.core.work import Adopt
from cotune.core.entries import Manifest
from cotune.core.messages import GenerationRequest
from cotune.core.tickets import Address
from cotune.worker.core.lead_work import Evicted
from tests.controller.core.world import FAST, World


@pytest.fixture
def world():
    return World()


@pytest.mark.parametrize(
    ("held", "carried", "goes_on"),
    [
        ((3, 21), {}, True),
        ((5, 22), {4: (3, 20), 5: (4, 21)}, True),
        ((5, 20), {5: (3, 20)}, False),
        ((5, 22), {4: (3, 19), 5: (4, 21)}, False),
        ((5, 22), {5: (4, 21)}, False),
        ((5, 22), {5: (2, 21)}, False),
    ],
)
def test_a_state_goes_on_from_a_checkpoint_only_if_its_line_passes_it(held, carried, goes_on):
    """Generation 9 has saved step 20 of generation 3."""
    assert descends(held, Manifest(9, 20, (), since=3), carried) == goes_on


@pytest.mark.parametrize(
    ("life", "outcome", "is_taken"),
    [(7, "failed", True), (0, "failed", False), (7, "missed", False)],
)
def test_a_stash_is_taken_only_if_this_job_can_have_left_it(world, life, outcome, is_taken):
    first = world.start()
    first.checkpoint()
    first.finish(outcome)
    world.settle()
    job = world.controller.jobs["job"]
    job.latest = replace(job.latest, life=7)
    request = GenerationRequest(1, 1, job.latest.spec, "first", stashed=(1, 103), stashed_life=life)
    assert (origin_of(job, request).step == 103) == is_taken


def test_a_second_launch_waits_for_a_first_whose_entries_were_adopted(world):
    first = world.start(doors=(Address("192.0.2.1", 1),))
    backup = dict(world.ledger)
    world.change(first, FAST)
    world.ledger = backup
    world.elect()
    world.settle()
    world.command(Adopt("job"))
    world.settle()
    first.step()
    first.lead._saves = True
    second = world.submit()
    world.settle()
    assert first.heard_of(Evicted) and not second.configuration


def test_explain_names_the_steps_that_were_given_up(world):
    first = world.start()
    first.checkpoint()
    first.finish("failed", "a bug")
    world.settle()
    world.kill(first)
    world.start()
    entries = explain(world.controller, world.now, "job", 0, 99, world.log()).entries
    told = [entry.given_up for entry in entries if entry.given_up]
    assert told == ["steps 2 to 4 are given up: no worker that held them is left"]
