"""A loader that fills one buffer for every batch gives the script what a plain loop gets."""

from collections import UserDict, namedtuple
from dataclasses import make_dataclass
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch.utils.data import DataLoader, IterableDataset, default_collate

from cotune.lightning import Trainer
from cotune.torch.data.batches import Batches
from cotune.torch.data.copying import copy_batch
from tests.pytorch import hosting
from tests.pytorch.test_lightning_like_stock import QUIET, Module
from tests.pytorch.test_loaders import rest
from tests.pytorch.test_transformers import build
from tests.pytorch.toys import line_job, points, weights


class Refilled(IterableDataset):
    def __iter__(self):
        staging = np.empty(1, np.float32)
        for number in range(8):
            staging[0] = number
            yield torch.from_numpy(staging)


class RefilledIndices:
    def __iter__(self):
        indices = []
        for number in range(8):
            indices[:] = [number]
            yield indices


LOADERS = {
    "own loop": Refilled,
    "stream": lambda: DataLoader(Refilled(), None),
    "batch sampler": lambda: DataLoader(torch.arange(8.0), batch_sampler=RefilledIndices()),
}


@pytest.mark.parametrize("aborts", [None, 2])
@pytest.mark.parametrize("kind", LOADERS)
def test_a_batch_lasts_through_its_backward_pass_its_commit_and_a_redo(kind, aborts):
    seen = []
    with hosting.aborting(None, aborts):
        model, job = line_job(LOADERS[kind](), accumulation=2)
        for step in job.steps():
            before = model.weight.item()
            for batch in step:
                step.backward((model.weight * batch).sum(), count=1)
            if step.commit().applied:
                seen.append((before - model.weight.item(), batch.item()))
    assert seen == [(0.5, 1), (2.5, 3), (4.5, 5), (6.5, 7)]


@pytest.mark.parametrize("kind", LOADERS)
def test_a_dealt_batch_is_not_overwritten_by_the_next_workers(kind):
    batches = Batches(LOADERS[kind](), 0, 2, None, False)
    assert [batch.item() for batch, _ in rest(batches)] == [0, 2, 4, 6]


def refilling(collate, name):
    staging = {}

    def into_one_buffer(samples):
        batch = collate(samples)
        buffer = staging.setdefault(batch[name].shape, batch[name])
        buffer.numpy()[:] = batch[name].numpy()
        batch[name] = buffer
        return batch

    return into_one_buffer


class Rows(IterableDataset):
    def __iter__(self):
        return iter(points(24).dataset)


def under_lightning(folder, wrap):
    loader = DataLoader(Rows(), 4, collate_fn=wrap(default_collate, 0))
    Trainer(**QUIET, max_epochs=1, accumulate_grad_batches=2).fit(module := Module(), loader)
    return module


def under_hugging_face(folder, wrap):
    trainer, _ = build(folder, "still", eval_strategy="no")
    trainer.data_collator = wrap(trainer.data_collator, "input_ids")
    trainer.train()
    return trainer.model


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("train", [under_lightning, under_hugging_face])
def test_a_trainer_ends_as_it_does_on_fresh_batches(tmp_path, train):
    with hosting.ticket(tmp_path):
        fresh = weights(train(tmp_path / "fresh", lambda collate, _: collate))
    with hosting.ticket(tmp_path):
        assert weights(train(tmp_path / "refilled", refilling)).tolist() == fresh.tolist()


class Plain:
    def __init__(self, held):
        self.held = held


@pytest.mark.parametrize(
    "kind",
    [
        dict,
        UserDict,
        SimpleNamespace,
        Plain,
        namedtuple("Named", "held"),
        make_dataclass("Frozen", ["held"], frozen=True, slots=True),
    ],
)
def test_a_copy_has_the_batchs_class_its_own_arrays_and_the_same_other_objects(kind):
    held = [torch.zeros(1), np.zeros(1), Plain(torch.zeros(1)), torch.zeros(1, requires_grad=True)]
    copied = copy_batch(kind(held=held))
    held[0][0] = held[1][0] = 1
    tensor, array, other, trained = copied["held"] if kind in (dict, UserDict) else copied.held
    assert type(copied) is kind and (tensor.item(), array.item()) == (0, 0)
    assert other is held[2] and trained is held[3]
