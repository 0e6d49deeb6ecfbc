import os
from unittest import mock

from cotune.lab.simulator import comparison


def test_a_comparison_starts_no_more_processes_than_it_may_use_cores(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0})
    monkeypatch.setattr(comparison, "_best", lambda *_: {})
    with mock.patch.object(comparison, "ProcessPoolExecutor") as pool:
        comparison.compare(None, [], None)
    assert pool.call_args.args[0] == 1
