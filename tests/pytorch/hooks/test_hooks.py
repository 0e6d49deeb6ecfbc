"""Every hook of a random script sees what it would under the stock trainer, on two workers.

HOOK_SEEDS=100:200 tries other seeds.
"""

import os
from functools import partial
from importlib import import_module

import pytest
import torch

SEEDS = range(*map(int, os.environ.get("HOOK_SEEDS", "0:6").split(":")))


def run_all(name, folder):
    torch.distributed.init_process_group("gloo")
    return {seed: import_module(name).run(folder, seed) for seed in SEEDS}


@pytest.mark.timeout(120 + 20 * len(SEEDS))
@pytest.mark.parametrize(("prefix", "name"), [("hf", "hugging_face"), ("pl", "lightning_scripts")])
def test_hooks_see_what_the_stock_trainer_shows(prefix, name, on_two_workers):
    scripts = import_module(f"tests.pytorch.hooks.{name}")
    jobs, work = [f"hooks-{seed}" for seed in SEEDS], partial(run_all, scripts.__name__)
    ranks = on_two_workers(f"{prefix}-", jobs, work)
    failures = {}
    for seed in SEEDS:
        for runs in ranks:
            try:
                scripts.check(seed, *runs[seed])
            except AssertionError as error:
                failures[seed] = f"seed {seed}: {error!r}\n  in {scripts.draw(seed)}"
    if failures:
        pytest.fail("\n".join(failures.values()))
