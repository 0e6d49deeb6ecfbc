import os

import torch
from torch.nn.functional import cross_entropy

from cotune.core.errors import CotuneError
from cotune.torch import Job
from cotune.torch.streaming.streamed import Streamed
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import classifier, points


def fail(*_):
    raise CotuneError("no settling")


def fit_and_leave_after_the_last_commit():
    if os.environ["RANK"] == "1":
        Streamed.send_rest = fail
    model = classifier()
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    for step in Job(model, optimizer, points(200), pin=(0.35, 1, "split"), max_steps=3).steps():
        for inputs, labels in step:
            loss = cross_entropy(model(inputs), labels, reduction="sum")
            step.backward(loss, count=len(labels))
        try:
            if step.commit().step == 3:
                return "all is well"
        except CotuneError as error:
            return str(error)


def test_the_last_commit_raises_if_the_job_fails_before_the_pods_have_settled(tmp_path):
    endings = Launcher(tmp_path, "cotune").run(fit_and_leave_after_the_last_commit)
    assert all("no settling" in ending for ending in endings)
