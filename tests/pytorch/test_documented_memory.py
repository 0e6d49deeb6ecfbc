"""A job holds the copies of its weights that the manual says it does."""

import ctypes
import re
from pathlib import Path

import pytest
import torch
import torch.distributed as dist

from cotune.torch import Job
from tests.pytorch.launching import Launcher

MANUAL = Path(__file__).parents[2] / "docs" / "large-models.md"
PODS, POD_SIZE, TENSOR = 2, 2, 1 << 20
PIN = 0.5, 1, "split"


def held_bytes(tensors):
    """This worker's share of all that is resident after a step."""
    dist.init_process_group("gloo")
    model = torch.nn.ParameterList(torch.zeros(1024, TENSOR // 1024) for _ in range(tensors))
    job = Job(
        model, torch.optim.Adam(model.parameters()), [1] * 9, max_steps=5, pin=PIN, sharded=True
    )
    most = 0
    for step in job.steps():
        for _ in step:
            step.backward(sum((each + job.rank + 1).square().sum() for each in model), count=1)
        step.commit()
        ctypes.CDLL(None).malloc_trim(0)  # The heap's free space varies by a copy or two.
        dist.barrier()
        rollup = Path("/proc/self/smaps_rollup").read_text()
        most = max(most, sum(map(int, re.findall(r"Pss_(?:Anon|Shmem): +(\d+)", rollup))))
        dist.barrier()
    return 1024 * most


def test_the_manuals_figure_for_streaming_is_true(tmp_path):
    stated = re.search(r"\| streaming \| ([\d.]+) \| ([\d.]+) \|", MANUAL.read_text())
    launcher = Launcher(tmp_path, "cotune", PODS * POD_SIZE)
    launcher.environment["POD_SIZE"] = POD_SIZE
    small, large = (sum(launcher.run(held_bytes, tensors)) for tensors in (5, 21))
    copies = (large - small) / (16 * 4 * TENSOR) / PODS
    assert copies == pytest.approx(POD_SIZE * float(stated[1]) + float(stated[2]), rel=0.2)
