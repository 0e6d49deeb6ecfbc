"""The lead orders other sizes from the start. Only a script that cannot tell may be given them."""

import os
import time
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, Dataset

from cotune.torch import Job
from cotune.torch.data import resizing
from cotune.worker.core.quotas import Quotas
from rigs.ports import free_port
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import classifier, points, weights

SIZE, SIZES = 4, (6, 2)


def summed(model, inputs, labels, step):
    return cross_entropy(model(inputs), labels, reduction="sum"), len(labels)


def averaged(model, inputs, labels, step):
    return cross_entropy(model(inputs), labels), 1


def counted_by_a_constant(model, inputs, labels, step):
    return cross_entropy(model(inputs), labels, reduction="sum"), SIZE


def averaged_over_some(model, inputs, labels, step):
    weight = inputs[:, 0].abs()
    return (cross_entropy(model(inputs), labels, reduction="none") * weight).sum() / weight.sum(), 1


def contrastive(model, inputs, labels, step):
    scores = model(inputs) @ model(inputs.flip(1)).T
    return cross_entropy(scores, torch.arange(len(labels)), reduction="sum"), len(labels)


def balancing(model, inputs, labels, step):
    """A faint term over the whole batch, as for a router."""
    loss, count = summed(model, inputs, labels, step)
    return loss + 0.1 * count * model(inputs).softmax(1).mean(0).square().sum(), count


def fixed_shape(model, inputs, labels, step):
    return summed(model, inputs.view(SIZE, 8), labels, step)


def hanging(model, inputs, labels, step):
    time.sleep(600 * (len(labels) != SIZE))
    return summed(model, inputs, labels, step)


def coupled_later(model, inputs, labels, step):
    return (contrastive if step >= 8 else summed)(model, inputs, labels, step)


def on_two_threads(model, inputs, labels, step):
    torch.set_num_threads(2)
    torch.ones(1 << 20).exp()
    torch.set_num_threads(1)
    return summed(model, inputs, labels, step)


class Remembers(nn.Module):
    """Its output is each sample's own, but its buffer is the batch's."""

    def __init__(self):
        super().__init__()
        self.register_buffer("mean", torch.zeros(8))

    def forward(self, inputs):
        self.mean += inputs.mean(0)
        return inputs


class InFile(Dataset):
    """Read in order, so a position that somebody else had moved would show."""

    def __init__(self, path):
        self._data = points().dataset
        path.write_bytes(bytes(range(100)))
        self._file, self._left_at = os.open(path, os.O_RDONLY), 0

    def __len__(self):
        return len(self._data)

    def __getitem__(self, index):
        os.lseek(self._file, index - self._left_at, os.SEEK_CUR)
        self._left_at = index + 1
        return self._data[os.read(self._file, 1)[0]]


def fit(
    folder, loss=summed, first=nn.Identity, dropout=0.0, in_file=False, resizes=True, **options
):
    """Writes a line for each micro-batch, and another when it ends."""
    model, name = nn.Sequential(first(), classifier(dropout=dropout)), os.urandom(8).hex()
    processes = options.pop("num_workers", 0)
    loader = DataLoader(InFile(folder / name), SIZE) if in_file else points(num_workers=processes)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    options |= {"resize_batches": True} if resizes else {}
    job = Job(model, optimizer, loader, epochs=1, **{"pin": (32, 1), **options})
    sizes, losses = [], []
    with (log := folder / f"{name}.log").open("w", buffering=1) as file:
        try:
            for step in job.steps():
                for inputs, labels in step:
                    sizes.append(len(labels))
                    print(len(labels), file=file)
                    total, count = loss(model, inputs, labels, job.progress.step)
                    step.backward(total, count=count)
                losses.append(step.commit().loss)
        finally:
            log = log.rename(log.with_suffix(".ended"))
    assert log.read_text().split() == list(map(str, sizes))
    return SimpleNamespace(weights=weights(model), sizes=sizes, losses=losses)


RESIZED = {
    "summed": {},
    "averaged": {"loss": averaged},
    "threads": {"loss": on_two_threads},
    "processes": {"num_workers": 2},
    "in a file": {"in_file": True},
    "streaming": {"pin": (8, 1, "on-time")},
}
KEPT = {
    each.__name__: {"loss": each}
    for each in (counted_by_a_constant, averaged_over_some, contrastive, balancing, fixed_shape)
} | {
    "hanging": {"loss": hanging},
    "batch norm": {"first": lambda: nn.BatchNorm1d(8, track_running_stats=False)},
    "buffer": {"first": Remembers},
    "by default": {"resizes": False},
}
OTHERS = {"dropout": {"dropout": 0.5}, "later": {"loss": coupled_later}}


def everything(folder, ports):
    os.environ["COTUNE_POD"], runs, ports = "0", {}, iter(ports)
    for name, options in (RESIZED | KEPT | OTHERS).items():
        patience = 0.5 if name == "hanging" else resizing._PATIENCE_S
        for sizes in (), SIZES:
            os.environ["COTUNE_PORT"] = str(next(ports))
            with (
                patch.object(Quotas, "sizes", lambda _, usual, *__, it=sizes: it if usual else ()),
                patch.multiple(resizing, STEPS_VOUCHED_FOR=8, _PATIENCE_S=patience),
            ):
                runs[name, bool(sizes)] = fit(folder, **options)
    return runs


def test_sizes_change_only_where_the_result_does_not(tmp_path, subtests):
    launcher = Launcher(tmp_path, "cotune")
    del launcher.environment["COTUNE_HISTORY"]
    ports = [free_port() for _ in 2 * [*RESIZED, *KEPT, *OTHERS]]
    for size, runs in zip(SIZES, launcher.run(everything, tmp_path, ports), strict=True):
        for name in *RESIZED, "dropout":
            with subtests.test(name):
                assert runs[name, True].sizes[:12] == [SIZE] + [size] * 11
        for name in RESIZED:
            with subtests.test(name):
                even, resized = runs[name, False], runs[name, True]
                # A streaming pod sums in 16 bits.
                tolerance = 3e-3 if name == "streaming" else 1e-6
                assert resized.weights == pytest.approx(even.weights, abs=tolerance)
                assert resized.losses == pytest.approx(even.losses, abs=tolerance)
                assert resized.sizes[12:] == even.sizes[12:]
        for name in KEPT:
            with subtests.test(name):
                assert runs[name, True].sizes == runs[name, False].sizes
                assert np.array_equal(runs[name, True].weights, runs[name, False].weights)
        assert runs["later", True].sizes[:12] == [SIZE] + [size] * 8 + [SIZE] * 3
