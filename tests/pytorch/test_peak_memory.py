"""Faults and changes of kind take a streaming job no more memory than the manual says."""

import os
import re
import signal
from contextlib import suppress
from pathlib import Path

import pytest
import torch
from torch.utils.data import DataLoader

from cotune.torch import Job
from cotune.torch.sharding.group import MachineGroup
from cotune.torch.streaming.streamed import Streamed
from cotune.transport.segments import locate
from tests.pytorch.launching import Launcher

# The first pod is one machine. The second's last worker has a machine to itself.
MACHINES = "aaabbc"
TENSORS, VALUES = 8, 1 << 20
COPY_BYTES = 4 * TENSORS * VALUES
# DDP's, for which the manual asks room beside a machine's share.
ROOM = 5
# For the heap's free space.
SLACK = 1


def own_bytes():
    return 1024 * int(re.search(r"RssAnon:\s+(\d+)", Path("/proc/self/status").read_text())[1])


def shared_bytes():
    """Of the segments that this worker holds, by name."""
    found = {}
    for path in Path("/proc/self/fd").iterdir():
        with suppress(OSError):
            if "memfd:" in (name := os.readlink(path)):
                found[name] = 512 * path.stat().st_blocks
    return found


def growth(event):
    """From the third step on, in copies: of this worker's own memory, and of its gradient's."""
    rank = int(os.environ["RANK"])
    os.environ |= {"COTUNE_POD": str(int(rank > 2)), "COTUNE_MACHINE": MACHINES[rank]}
    model = torch.nn.ParameterList(torch.zeros(1024, VALUES // 1024) for _ in range(TENSORS))
    optimizer = torch.optim.Adam(model.parameters())
    job = Job(model, optimizer, DataLoader(range(999)), max_steps=8, pin=(0.5, 1, "split"))
    gradients, seen, gather = job.gradients, [], MachineGroup.gather

    def watched(call):
        def measuring(*given, **named):
            result = call(*given, **named)
            seen.extend([own_bytes()] * (job.progress.step >= 3))
            return result

        return measuring

    def dying(group, phase, *rest):
        is_due = (phase, job.progress.step) == ("plan", 4)
        return os.kill(os.getpid(), signal.SIGKILL) if is_due else gather(group, phase, *rest)

    if (event, rank) == ("a neighbour is lost", 2):
        MachineGroup.gather = dying
    Streamed._code = watched(Streamed._code)
    for step in job.steps():
        for _ in step:
            step.backward(sum(each.sum() for each in model) * (rank + 1), count=1)
        if (result := step.commit()).applied and result.step == 4:
            if event == "a write":
                model[0].data += 1
            if (event, rank) == ("a machine is lost", 5):
                os.kill(os.getpid(), signal.SIGKILL)
    name = f"/memfd:{locate(gradients.bf16.whole)[0].name} (deleted)"
    return (max(seen) - seen[0]) / COPY_BYTES, shared_bytes()[name] / COPY_BYTES


def measured(folder, event, rank):
    launcher = Launcher(folder, "cotune", len(MACHINES))
    launcher.environment["COTUNE_HISTORY"] = ""
    workers = [launcher.start(each, growth, event) for each in range(len(MACHINES))]
    try:
        return workers[rank].result()
    finally:
        for worker in workers:
            worker.kill()


@pytest.mark.parametrize("event", ["a write", "a neighbour is lost"])
def test_a_worker_needs_no_more_than_ddps_memory(tmp_path, event):
    assert measured(tmp_path, event, 0)[0] < ROOM + SLACK


def test_a_worker_that_stands_in_keeps_half_a_copy(tmp_path):
    assert measured(tmp_path, "a machine is lost", 3)[1] < 0.6
