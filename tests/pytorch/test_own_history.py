"""The report of what a job's own workers have written to COTUNE_HISTORY."""

import pytest
import torch

from cotune.history.files import read_history
from cotune.history.report.runs import content_of
from cotune.torch import Job
from tests.lab.explorer.test_open_bugs import fails
from tests.pytorch.killing import on_cluster
from tests.pytorch.toys import classifier, points, train


def healthy():
    model = classifier()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    return train(Job(model, optimizer, points(), max_steps=5, pin=(32, 1)), model)[-1].step


@fails("checks that need the ledger's entries are run without them")
def test_the_report_of_a_healthy_job_has_no_alarm(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path)
    assert launcher.run(healthy) == [5, 5]
    if alarms := content_of(read_history(launcher.environment["COTUNE_HISTORY"])).violations:
        pytest.fail(f"it has {len(alarms)}, such as: {alarms[0]}")
