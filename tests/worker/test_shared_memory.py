"""Real signals, to workers that are in the middle of reading or writing shared memory."""

import asyncio
import multiprocessing
import os
import signal
import time
from pathlib import Path

import numpy as np
import pytest

from cotune.collective import reducer, spine
from cotune.collective.core import plan
from cotune.history.check import check
from cotune.history.events import GenerationEntered
from cotune.history.files import read_history
from cotune.transport.segments import locate, shared_zeros
from cotune.worker import run_worker
from rigs.forks import end_with_parent
from rigs.toy import Toy, toy_spec
from tests.worker.test_alone import places

PODS, VALUES, FAULTY_STEP, LAST_STEP = [0, 0, 0, 1, 1], 1_600_000, 3, 8
CONTEXT = multiprocessing.get_context("forkserver")
# The owner of a chunk reads its machine's gradients in one, and writes its result in the other.
PHASES = {"summing": spine, "gathering": reducer}


class Sharing(Toy):
    """It tells the test how far it is, and waits before its last step until `is_over` is set."""

    def __init__(self, rank, reached, is_over):
        super().__init__(rank, len(PODS), LAST_STEP, values=VALUES)
        self.gradient, self._reached, self._is_over = shared_zeros(VALUES), reached, is_over

    def join_machine(self, machine):
        assert set(machine.ranks) == set(machine.plan.pod(self.rank).ranks)

    async def compute(self, step):
        self._reached[self.rank] = step
        while step == LAST_STEP and not self._is_over.value:
            await asyncio.sleep(0.01)


def work(placement, reached, is_over, trips, fault):
    end_with_parent()
    trainer = Sharing(placement.rank, reached, is_over)
    (placement.history / f"segment-{placement.rank}").write_text(locate(trainer.gradient)[0].name)
    if trips == 2:
        plan.MOST_KEPT_BYTES = 0
    if fault:
        module, number = PHASES[fault[0]], fault[1]
        add_up = module.add_up

        def interrupted(terms, out, *hint):
            if trainer.state.step + 1 == FAULTY_STEP:
                module.add_up, out[: len(out) // 2] = add_up, np.nan
                os.kill(os.getpid(), number)
            return add_up(terms, out, *hint)

        module.add_up = interrupted
    asyncio.run(run_worker(placement, toy_spec([32], VALUES), trainer))
    assert not trainer.wrong and trainer.state.updates == trainer.state.step == LAST_STEP


def until(condition):
    deadline = time.monotonic() + 90
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def is_halted(process):
    status = Path(f"/proc/{process.pid}/status")
    try:
        return not process.is_alive() or "stopped" in status.read_text()
    except (FileNotFoundError, ProcessLookupError):  # It was reaped between the two checks.
        return True


@pytest.mark.parametrize(
    ("victim", "phase", "fate", "trips"),
    [
        (1, "summing", "killed", 1),
        (0, "gathering", "killed", 2),
        (3, "gathering", "woken soon", 1),
        (0, "summing", "woken soon", 2),
        (3, "summing", "woken late", 1),
        (2, "gathering", "woken late", 2),
    ],
)
def test_it_costs_no_right_answer_and_leaks_no_segment(tmp_path, victim, phase, fate, trips):
    reached, is_over = CONTEXT.RawArray("i", len(PODS)), CONTEXT.RawValue("b")
    fault = phase, signal.SIGKILL if fate == "killed" else signal.SIGSTOP
    workers = [
        CONTEXT.Process(
            target=work, args=(it, reached, is_over, trips, it.rank == victim and fault)
        )
        for it in places(PODS, machine="", history=tmp_path)
    ]
    others = [worker for worker in workers if worker is not workers[victim]]
    try:
        for worker in workers:
            worker.start()
        until(lambda: is_halted(workers[victim]))
        in_pod = [step for step, pod in zip(reached, PODS, strict=True) if pod == PODS[victim]]
        assert fate == "killed" or max(in_pod) == FAULTY_STEP
        if fate != "woken soon":
            until(lambda: sorted(reached)[1] == LAST_STEP)
            segment = (tmp_path / f"segment-{victim}").read_text()
            assert not any(segment in Path(f"/proc/{it.pid}/maps").read_text() for it in others)
        if fate != "killed":
            os.kill(workers[victim].pid, signal.SIGCONT)
            time.sleep(1)
        is_over.value = True
        for worker in workers:
            worker.join(90)
        assert [worker.exitcode for worker in others] == [0] * len(others)
    finally:
        for worker in workers:
            worker.kill()
    events = read_history(tmp_path)
    assert check(events).violations == []
    generations = {it.generation for it in events if isinstance(it, GenerationEntered)}
    assert (len(generations) == 1) == (fate == "woken soon")
    assert workers[victim].exitcode == (-signal.SIGKILL if fate == "killed" else 0)
