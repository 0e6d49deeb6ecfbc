"""Exports from the middle and the end of a later epoch, for loaders of several builds.

Run it with 0.4.0's Python:  python data_positions.py data-0.4.0.tar.xz
"""

import json
import os
import random
import sys
import tarfile
import tempfile
from pathlib import Path
from unittest.mock import patch

import lightning.pytorch as pl
import torch
import transformers
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset

import cotune.lightning
import cotune.transformers
from cotune.torch import Job

ROWS, BATCH, EPOCHS, SAVED_AFTER = 16, 4, 4, (8, 10)


class Stream(IterableDataset):
    epoch = 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        return iter(random.Random(self.epoch).sample(range(ROWS), ROWS))


class ByEpoch:
    def __init__(self):
        self.rows = [*range(ROWS)]

    def set_epoch(self, epoch):
        self.rows = random.Random(epoch).sample(range(ROWS), ROWS)

    def __len__(self):
        return ROWS

    def __getitem__(self, index):
        return self.rows[index]


class BuildsOn(ByEpoch):
    def set_epoch(self, epoch):
        random.shuffle(self.rows)


class InPlace:
    def __init__(self):
        self.order = [*range(ROWS)]

    def __iter__(self):
        random.shuffle(self.order)
        return iter(self.order)


class Corpus:
    """Each epoch goes on from the last one's end."""

    at = 0

    def __iter__(self):
        for _ in range(self.at % ROWS, ROWS, BATCH):
            self.at += BATCH
            yield torch.arange(self.at - BATCH, self.at)

    def state_dict(self):
        return {"at": self.at}

    def load_state_dict(self, state):
        self.at = state["at"]


LOADERS = {
    "shuffled": lambda: DataLoader(range(ROWS), BATCH, shuffle=True),
    "split": lambda: DataLoader(range(ROWS), BATCH, False, DistributedSampler(range(ROWS), 1, 0)),
    "stream": lambda: DataLoader(Stream(), BATCH),
    "by-epoch": lambda: DataLoader(ByEpoch(), BATCH),
    "builds-on": lambda: DataLoader(BuildsOn(), BATCH),
    "in-place": lambda: DataLoader(range(ROWS), BATCH, sampler=InPlace()),
    "corpus": Corpus,
}


def under_job(kind, see, options):
    model, loader = torch.nn.Linear(1, 1), LOADERS[kind.removeprefix("named-")]()
    options["state"] = {"loader": loader} if kind.startswith("named-") else None
    job = Job(model, torch.optim.SGD(model.parameters()), loader, epochs=EPOCHS, **options)
    for step in job.steps():
        batch = next(iter(step))
        step.backward(model.weight.sum(), count=1)
        step.commit()
        see(job, batch)


def under_lightning(kind, see, options):
    class Module(pl.LightningModule):
        def on_train_epoch_start(self):
            if hasattr(getattr(loader, "dataset", None), "set_epoch"):
                loader.dataset.set_epoch(self.current_epoch)

        def training_step(self, batch):
            see(self.trainer.job, batch)
            return self.weight.sum()

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    module, loader = Module(), LOADERS[kind]()
    module.weight = torch.nn.Parameter(torch.zeros(1))
    quiet = dict.fromkeys(["logger", "enable_checkpointing", "enable_progress_bar"], False)
    cotune.lightning.Trainer(max_epochs=EPOCHS, cotune=options, **quiet).fit(module, loader)


def under_hugging_face(kind, see, options):
    class Model(torch.nn.Linear):
        def forward(self, row):
            see(trainer.job, row)
            return (self.weight.sum(),)

    given = {"per_device_train_batch_size": BATCH, "num_train_epochs": EPOCHS, "use_cpu": True}
    with tempfile.TemporaryDirectory() as folder:
        arguments = transformers.TrainingArguments(folder, save_strategy="no", **given)
        parts = {"train_dataset": [{"row": row} for row in range(ROWS)], "cotune": options}
        (trainer := cotune.transformers.Trainer(Model(1, 1), arguments, **parts)).train()


HOSTS = {"job": under_job, "lightning": under_lightning, "hugging-face": under_hugging_face}
CASES = [(host, kind) for host in ("job", "lightning") for kind in LOADERS]
CASES += [("job", "named-corpus"), ("hugging-face", "shuffled")]


def run(host, kind, folder, saved_after=None, **options):
    """Its batches. It resumes from the folder, or else saves there, with no cluster."""
    seen = []

    def see(job, batch):
        if job.progress.step == saved_after:
            job.export(folder)
        seen.append(batch.tolist())
        job._learner.batches.keeps_marks = True  # As on a cluster.

    transformers.set_seed(0)
    with (
        patch.dict(os.environ, {} if saved_after else {"COTUNE_RESUME": str(folder)}),
        patch("cotune.lightning.trainer.is_asked_for", lambda: True),
        patch("cotune.transformers.trainer.is_asked_for", lambda: True),
    ):
        HOSTS[host](kind, see, options)
    return seen


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as root, tarfile.open(sys.argv[1], "w:xz") as archive:
        for host, kind in CASES:
            for step in SAVED_AFTER:
                folder = Path(root, f"{host}-{kind}-{step}")
                rest = run(host, kind, folder, step)[step:]
                (folder / "rest.json").write_text(json.dumps(rest))
                archive.add(folder, folder.name)
