import os

import torch

from cotune.torch import Job
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import classifier, points, train, weights


def train_in_one_pod():
    os.environ["COTUNE_POD"] = "0"
    model = classifier()
    job = Job(model, torch.optim.AdamW(model.parameters(), 0.01), points(), epochs=2, pin=(0.25, 2))
    return {result.setting.bits for result in train(job, model)}, weights(model)


def test_a_job_in_one_pod_gets_neither_codec_nor_lookahead_even_when_pinned(tmp_path):
    (bits, ours), _ = Launcher(tmp_path, "cotune").run(train_in_one_pod)
    (_, stock), _ = Launcher(tmp_path, "ddp").run(train_in_one_pod)
    assert bits == {32}
    assert abs(ours - stock).max() < 1e-5
