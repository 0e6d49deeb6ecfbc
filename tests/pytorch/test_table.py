"""A slice of the table of stock scripts. `python -m rigs.table SEED` runs all of it."""

import pytest

from rigs.table.plans import INTERFACES, KINDS, USUAL, Cell, Fault, Launch, Size, sample
from rigs.table.recipes import RECIPES
from rigs.table.running import Table

SLICE = sample(seed=1, each=3)
ALONE = Size(1, 2, 4)


def test_the_slice_has_every_row_and_every_fault_under_every_interface():
    assert {cell.row for cell in SLICE} == RECIPES.keys()
    assert len({(cell.interface, cell.kind) for cell in SLICE}) == len(INTERFACES) * len(KINDS)


@pytest.mark.parametrize("cell", SLICE, ids=str)
def test_it_ends_as_under_the_stock_library(issue_ticket, tmp_path, cell):
    assert Table(tmp_path).run(cell, issue_ticket) == []


@pytest.mark.parametrize(
    "cell",
    [Cell("RaggedParts", it, "mirror", 1) for it in INTERFACES[1:]]
    + [
        Cell("BoundsNorms", "session", "mirror", 1),
        Cell("NormalisesTwice", "accelerate", "mirror", 3),
        Cell("JittersInProcess", "job", "twin", 1),
        Cell("DriftsByRank", "session", "twin", 1),
    ],
    ids=str,
)
def test_so_it_does_if_it_mirrors_at_seeded_steps(issue_ticket, tmp_path, cell):
    assert Table(tmp_path).run(cell, issue_ticket) == []


@pytest.mark.parametrize("visit", [33, 37], ids=["between epochs", "in an epoch"])
@pytest.mark.parametrize(
    ("row", "interface", "sizes"),
    [
        ("DrawsWithReplacement", "transformers", (USUAL, ALONE)),
        ("ReshufflesItsOrder", "accelerate", (ALONE, USUAL)),
    ],
)
def test_a_sampler_goes_on_between_one_worker_and_several(
    issue_ticket, tmp_path, row, interface, sizes, visit
):
    launches = Launch((Fault("signal", "pass", visit),), sizes[0]), Launch(size=sizes[1])
    assert Table(tmp_path).run(Cell(row, interface, "resize", 0), issue_ticket, launches) == []


def test_a_signal_is_passed_on_after_one_whose_handler_returned(issue_ticket, tmp_path):
    launches = Launch((Fault("abort", "pass", 3), Fault("interrupt", "evaluation", 1, 1))), Launch()
    cell = Cell("DriftsByRank", "transformers", "mixed", 0)
    assert Table(tmp_path).run(cell, issue_ticket, launches) == []


@pytest.mark.parametrize(
    ("row", "interface", "place"),
    [("ShrinksEachEpoch", "lightning", "epoch"), ("DampsMomentum", "transformers", "step")],
)
def test_an_interrupted_hook_changes_moments_once(issue_ticket, tmp_path, row, interface, place):
    launches = Launch((Fault("interrupt", place, 2),)), Launch()
    assert Table(tmp_path).run(Cell(row, interface, "interrupt", 0), issue_ticket, launches) == []


def test_the_first_hook_that_changes_moments_can_be_interrupted(issue_ticket, tmp_path):
    launches = Launch((Fault("interrupt", "step", 1),)), Launch()
    cell = Cell("DampsMomentum", "transformers", "interrupt", 0)
    assert Table(tmp_path).run(cell, issue_ticket, launches) == []


@pytest.mark.parametrize("visit", [21, 33], ids=["in an epoch", "between epochs"])
def test_lightning_resizes_a_sampler_that_has_state(issue_ticket, tmp_path, visit):
    launches = Launch((Fault("signal", "pass", visit),)), Launch(size=ALONE)
    cell = Cell("ReshufflesItsOrder", "lightning", "resize", 0)
    assert Table(tmp_path).run(cell, issue_ticket, launches) == []
