import os

import torch
from numpy.linalg import norm

from cotune.torch import Job
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import classifier, points, train, weights


def train_in_one_pod():
    os.environ["COTUNE_POD"] = "0"
    model = classifier()
    job = Job(model, torch.optim.SGD(model.parameters(), 0.01), points(), epochs=2, pin=(4, 1))
    before = weights(model)
    return {result.setting.bits for result in train(job, model)}, weights(model), before


def test_one_pod_sums_a_low_rung_in_bfloat16_and_its_workers_agree(tmp_path):
    (bits, ours, before), (_, others, _) = Launcher(tmp_path, "cotune").run(train_in_one_pod)
    (_, stock, _), _ = Launcher(tmp_path, "ddp").run(train_in_one_pod)
    assert bits == {4} and (ours == others).all()
    assert 1e-5 < norm(ours - stock) / norm(stock - before) < 2**-8
