"""Every hook of a random script sees what it would under the stock trainer, on two workers.

HOOK_SEEDS=100:200 tries other seeds.
"""

import multiprocessing
import os
from functools import partial
from importlib import import_module

import pytest
import torch

from tests.pytorch.hooks.traces import LATER_BREAKS, PLAIN_SEEDS, TROUBLES

USUAL_SEEDS = [*range(12), 14]
OTHER_SEEDS = os.environ.get("HOOK_SEEDS")
SEEDS = range(*map(int, OTHER_SEEDS.split(":"))) if OTHER_SEEDS else USUAL_SEEDS


def run(name, seed, folder):
    multiprocessing.set_start_method("fork", force=True)  # For loaders, as in a script.
    torch.distributed.init_process_group("gloo")
    return import_module(name).run(folder, seed)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(("prefix", "name"), [("hf", "hugging_face"), ("pl", "lightning_scripts")])
def test_hooks_see_what_the_stock_trainer_shows(prefix, name, seed, on_two_workers):
    scripts = import_module(f"tests.pytorch.hooks.{name}")
    print(scripts.draw(seed))
    for runs in on_two_workers(
        f"{prefix}-", [f"hooks-{seed}"], partial(run, scripts.__name__, seed)
    ):
        scripts.check(seed, *runs)


@pytest.mark.parametrize("name", ["hugging_face", "lightning_scripts"])
def test_the_usual_seeds_draw_every_trouble_and_a_signal_to_one_rank(name):
    scripts = list(
        map(import_module(f"tests.pytorch.hooks.{name}").draw, USUAL_SEEDS[PLAIN_SEEDS:])
    )
    assert {trouble for script in scripts for trouble in script["troubles"]} == set(TROUBLES)
    alone = {script["where"] for script in scripts if len(script["victims"]) == 1}
    assert alone >= {"in a validation", "in a hook"}
    assert {script["where"] for script in scripts if script["averages"]} == set(LATER_BREAKS)
    assert {it["doubles"] for it in scripts if it["where"] == "another size"} == {False, True}
