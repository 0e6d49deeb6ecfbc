"""A job whose workers are all frozen loses nobody, so only its lead's own timer shows the fault."""

import asyncio
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from cotune.history.files import read_history
from cotune.history.report.runs import content_of
from cotune.worker.core.heartbeat import TICK_S
from cotune.worker.core.pauses import PauseDetector
from rigs.toy import Toy
from tests.worker.test_alone import places, run_all


@pytest.mark.parametrize(
    ("gap_s", "cpu_s", "paused_s"), [(50, 0, 50 - TICK_S), (50, 49.5, 0), (TICK_S + 0.9, 0, 0)]
)
def test_a_late_timer_is_a_pause_unless_the_process_was_busy(gap_s, cpu_s, paused_s):
    detector = PauseDetector(100, 7)
    assert detector.take(100 + gap_s, 7 + cpu_s) == pytest.approx(paused_s)
    assert detector.take(100 + gap_s, 7 + cpu_s) == 0


class Freezing(Toy):
    async def compute(self, step):
        if (step, self.rank) == (3, 0):
            print(flush=True)
            signal.raise_signal(signal.SIGSTOP)
        await asyncio.sleep(0)


def test_the_time_for_which_all_workers_were_frozen_is_a_fault(tmp_path):
    command, root = [sys.executable, "-m", __name__, tmp_path], Path(__file__).parents[2]
    with subprocess.Popen(command, cwd=root, stdout=subprocess.PIPE) as workers:
        try:
            workers.stdout.readline()
            time.sleep(3)
            workers.send_signal(signal.SIGCONT)
            assert workers.wait() == 0
        finally:
            workers.kill()
    content = content_of(read_history(tmp_path))
    totals, texts = content.jobs[0].totals, {each.text for each in content.faults}
    assert texts == {"toy stood still, as its lead's process did not run"}
    assert totals.faults_s > 2
    assert totals.seconds == pytest.approx(sum(step.seconds for step in content.jobs[0].steps))


if __name__ == "__main__":
    run_all(places((0, 1), history=Path(sys.argv[1])), [Freezing(rank, 2, 6) for rank in (0, 1)])
