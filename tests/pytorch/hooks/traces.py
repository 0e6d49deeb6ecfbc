"""A trace lists a launch's hooks as (name, facts): what each one saw."""

import os
import signal
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path
from unittest.mock import patch

import pytest
import torch

from cotune.worker.core.quotas import Quotas
from cotune.worker.membership.job_lead import JobLead
from cotune.worker.recovery import busy_script
from tests.pytorch.toys import weights

# The seeds below draw none of the troubles.
PLAIN_SEEDS = 6
TROUBLES = "slow worker", "loader processes", "unlabelled rows"
# Each later seed has one of these for its break.
LATER_BREAKS = "in a validation", "in a hook", "another size"
# From this seed on, that size also has another global batch.
DOUBLING_SEEDS = 12


def later_draws(seed, draws):
    """Besides the script: its troubles, and maybe another kind of break."""
    if seed < PLAIN_SEEDS:
        return {"troubles": [], "where": None}
    troubles = [each for each in TROUBLES if draws.random() < 0.6]
    victims, where = [(0,), (0, 1), (1,)][seed // 3 % 3], LATER_BREAKS[seed % 3]
    how = "pause" if where == "another size" else "signal"
    later = {"troubles": troubles, "where": where, "victims": victims, "break": how}
    return later | {"asks_to_resume": False, "doubles": seed >= DOUBLING_SEEDS}


@contextmanager
def troubled(script):
    """The lead has found rank 1 to be nine times as slow; and a signal is short of patience."""
    end = JobLead._end_generation

    def end_and_say_so(*arguments, **options):
        end(*arguments, **options)
        _lead_has_stopped().touch()

    with ExitStack() as stack:
        stack.enter_context(patch.object(JobLead, "_end_generation", end_and_say_so))
        if "slow worker" in script["troubles"]:
            slowness = property(lambda _: {1: 9.0}, lambda *_: None)
            stack.enter_context(patch.object(Quotas, "slowness", slowness, create=True))
            stack.enter_context(patch.object(Quotas, "observe", lambda *_: None))
        if script["where"]:
            stack.enter_context(patch.object(busy_script, "_REPEATED_SHARE", 0.01))
        yield


def stall(victims):
    """Until the signal ends it. Ranks that have had none wait for these in the process group."""
    if torch.distributed.get_rank() in victims:
        os.kill(os.getpid(), signal.SIGTERM)
        for _ in range(1200):
            time.sleep(0.1)
        raise AssertionError("the signal has not interrupted the script")
    torch.distributed.barrier(_aside[-1])


_aside = []


def make_group_for_stall():
    """The wait in it is never answered, so it serves once."""
    _aside.append(torch.distributed.new_group())


def shrink(model, optimizer):
    """For an epoch's opening hook. It would show if a relaunch did it again."""
    optimizer.param_groups[0]["lr"] *= 0.8
    for weight in model.parameters():
        weight.data *= 0.95


def weight_sum(model):
    return float(abs(weights(model)).astype(float).sum())


def gradient_norm(model):
    gradients = [each.grad for each in model.parameters() if each.grad is not None]
    return float(torch.cat([each.flatten() for each in gradients]).norm()) if gradients else None


def preempt():
    os.kill(os.getpid(), signal.SIGTERM)
    while not _lead_has_stopped().exists():  # These scripts could be over before it heard.
        time.sleep(0.02)


def _lead_has_stopped():
    return Path(f"{os.environ['COTUNE_HISTORY']}.stopped")


def assert_same(ours, stock):
    for number, ((name, facts), (its_name, its)) in enumerate(zip(ours, stock, strict=False)):
        where = f"hook {number}, after {[name for name, _ in stock[max(0, number - 3) : number]]}"
        assert name == its_name, f"{where}: {name}, not {its_name}"
        for key in facts.keys() | its.keys():
            ours_saw, seen = facts.get(key), its.get(key)
            is_same = ours_saw == (seen and pytest.approx(seen, rel=1e-4, abs=1e-6, nan_ok=True))
            assert is_same, f"{where}: {name} saw {key} = {ours_saw}, not {seen}"
    assert len(ours) == len(stock), f"{len(ours)} hooks, not {len(stock)}"


def names(trace):
    return [name for name, _ in trace]
