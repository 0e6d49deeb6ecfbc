"""A trace lists a launch's hooks as (name, facts): what each one saw."""

import os
import signal
import time

import pytest
import torch

from tests.pytorch.toys import weights


def weight_sum(model):
    return float(abs(weights(model)).astype(float).sum())


def gradient_norm(model):
    gradients = [each.grad for each in model.parameters() if each.grad is not None]
    return float(torch.cat([each.flatten() for each in gradients]).norm()) if gradients else None


def preempt():
    os.kill(os.getpid(), signal.SIGTERM)
    time.sleep(0.3)  # These scripts would be over before the lead heard of it.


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
