"""Harm by streaming, on emulated pods. Each that remains is among the known issues."""

from dataclasses import replace
from functools import partial
from importlib import import_module
from pathlib import Path

import pytest

from cotune.core.configuration import Setting
from cotune.lab.workloads import schedules
from cotune.lab.workloads.emulation import EmulatedJob
from tests.lab.explorer.test_open_bugs import fails
from tests.pytorch.emulating import SUMMED, trained
from tests.pytorch.test_streaming_harm import TOLERATED, as_tuned

SEED = 1


@pytest.fixture
def recipes(monkeypatch):
    """The benchmarks' modules import each other as scripts do."""
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "benchmarks")
    return import_module


def fail_if_harmed(recipe, model, exact):
    if (excess := recipe.held_out_loss(model) / recipe.held_out_loss(exact) - 1) > 0.02:
        pytest.fail(f"it ended {excess:.1%} above exact training")


def exactly(recipe):
    return trained(EmulatedJob(recipe, SUMMED, SEED), recipe.budget)


def test_a_tolerance_holds_for_a_loss_that_is_still_falling_steeply(recipes):
    recipe = recipes("drift_recipes").SOFT_LABELS_HOTTER
    job = EmulatedJob(recipe, SUMMED, SEED, 4, max_steps=recipe.budget, tolerance=0.02)
    job.spares = True
    model = as_tuned(job, recipe.budget, Setting(1, 1, landing="split"), least_streamed=0)
    fail_if_harmed(recipe, model, exactly(recipe))


@fails("a pin heeds no reading")
def test_a_pin_to_stream_does_no_harm_to_a_script_that_zeroes_large_gradient_values(recipes):
    recipe = replace(recipes("streaming_recipes").RECIPES["dropped-values"], budget=60)

    def pinned(setting):
        job = EmulatedJob(recipe, setting, SEED, average_weights=False)
        for pod in job.pods:
            pod.learner.updater.before_update = partial(recipe.edit, pod.script.model)
        return trained(job, recipe.budget)

    fail_if_harmed(recipe, pinned(TOLERATED), pinned(SUMMED))


def test_an_open_ended_job_is_unharmed_if_its_script_stops_after_a_late_decay(recipes):
    recipe = recipes("drift_recipes").DISTILLED_BY_DIVERGENCE
    recipe = replace(recipe, budget=200, schedule=schedules.stable_then_decay)
    job = EmulatedJob(recipe, SUMMED, SEED, steady_rate=None)
    assert TOLERATED in job.pods[0].script.job._spec.placed({0: 1, 1: 1}).harmless
    fail_if_harmed(recipe, as_tuned(job, recipe.budget), exactly(recipe))
