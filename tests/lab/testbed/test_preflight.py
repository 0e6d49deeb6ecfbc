from pathlib import Path
from subprocess import CompletedProcess
from threading import Barrier

import pytest

from cotune.core.errors import InputError
from cotune.lab.scenario.loading import load
from cotune.lab.testbed import preflight

MIXED = Path(__file__).parents[3] / "scenarios" / "live" / "mixed-training.toml"


def test_models_are_tried_side_by_side_and_the_one_that_fails_is_named(monkeypatch):
    all_eight = Barrier(8, timeout=30)

    def one_batch(command):
        all_eight.wait()
        return CompletedProcess(command, "clicks" in command, "", "Traceback\nno data\n")

    monkeypatch.setattr(preflight, "_one_batch", one_batch)
    monkeypatch.setattr(preflight.os, "sched_getaffinity", lambda _process: range(8))
    with pytest.raises(InputError, match=r"^job clicks: no data$"):
        preflight._check_workloads(load(MIXED))
