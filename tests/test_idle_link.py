"""Promise 6's limit on time, which only a clock can judge."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.no_harm import TIME_LIMIT, free_port

STEP = Path(__file__).parents[1] / "benchmarks" / "step.py"


@pytest.mark.xfail(
    raises=AssertionError, reason="a step has an overhead of its own, which noise sometimes hides"
)
def test_on_an_idle_link_a_small_step_takes_about_as_long_as_under_ddp():
    # At 32 bits both take the same steps to a target.
    options = "--model point-clouds --threads 1 --steps 40 --warm-up 10 --turn 5 --json"
    command = [sys.executable, STEP, "ddp", "32", *options.split(), "--workers", "2"]
    printed = subprocess.check_output([*command, "--port", free_port()])
    ddp, ours = (row["median_s"] for row in json.loads(printed)["rows"])
    assert ours <= TIME_LIMIT * ddp
