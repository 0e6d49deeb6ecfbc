import asyncio
import os
from functools import partial

import torch

from cotune.collective.arrivals import Arrivals
from cotune.core.labels import Kind
from cotune.torch import Job
from cotune.transport import mesh
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import classifier, points, train, weights


def train_losing(steps):
    """In these steps rank 1 loses rank 0's payload, and says so once rank 0 has gone on."""
    on_frame, mesh._LAST_REDIAL_S = Arrivals.on_frame, 0.02

    def lose(arrivals, peer, stamp, label, payload):
        if label.kind is not Kind.POD_SUM or stamp.step not in steps:
            return on_frame(arrivals, peer, stamp, label, payload)
        steps.remove(stamp.step)
        fail = partial(arrivals._seat.mesh.links[peer].connection._fail, "the test says so")
        asyncio.get_running_loop().call_later(0.2, fail)

    if os.environ["RANK"] == "1":
        Arrivals.on_frame = lose
    model = classifier()
    train(Job(model, torch.optim.SGD(model.parameters(), 0.01), points(), epochs=2), model)
    return weights(model).tobytes(), steps


def test_a_pod_that_has_gone_on_sends_its_last_gradient_again(tmp_path):
    (calm, _), _ = Launcher(tmp_path, "cotune").run(train_losing, [])
    (first, _), (second, left) = Launcher(tmp_path, "cotune").run(train_losing, [2, 3, 6])
    assert first == second == calm and not left
