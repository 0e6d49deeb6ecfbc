"""A replacement comes from a script that was edited meanwhile, or from another kind of machine."""

import time

import pytest
import torch
from torch.utils.data import DataLoader

from cotune.torch import Job
from tests.pytorch.test_ways_out import launch  # noqa: F401
from tests.pytorch.toys import classifier, points, train


def script(folder, batch=4, nudge=0.0, options=None):
    model, options = classifier(), {"max_steps": 10**5, "pin": (32, 1)} | (options or {})
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    optimizer.register_step_post_hook(lambda *_: model[0].bias.data.add_(nudge))
    job = Job(model, optimizer, DataLoader(points().dataset, batch), **options)

    def after_step(_):
        (folder / "trains").touch()
        time.sleep(0.02)
        if (folder / "stop").exists():
            job.stop()

    return [it.step for it in train(job, model, after_step) if it.applied]


def test_it_ends_only_itself(launch, tmp_path):  # noqa: F811
    edits = {"max_steps": 10**6}, {"max_grad_norm": 0.1}, {"accumulation": 2}
    misfits = [(8,), *((4, 0.0, each) for each in edits), (4, 1e-6)]
    workers = [launch.start(rank, script, tmp_path) for rank in (0, 1)]
    try:
        while not (tmp_path / "trains").exists():
            time.sleep(0.05)
        for arguments in misfits:
            workers[-1].kill()
            workers.append(launch.start(1, script, tmp_path, *arguments))
            workers[-1].process.join(40)
            assert not workers[-1].process.is_alive()
            with pytest.raises(RuntimeError, match=r"another model, settings|round differently"):
                workers[-1].result()
        (tmp_path / "stop").touch()
        steps = workers[0].result()
    finally:
        for worker in workers:
            worker.kill()
    assert steps == list(range(1, len(steps) + 1))
