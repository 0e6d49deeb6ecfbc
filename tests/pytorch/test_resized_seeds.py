"""The ranks that a resize adds under a trainer draw numbers of their own."""

import os
import random
from functools import partial

import lightning.pytorch as pl
import numpy as np
import pytest
import torch
import transformers
from torch.utils.data import DataLoader, Dataset

import cotune.lightning
import cotune.transformers
from rigs.ports import free_port
from tests.pytorch.hosting import as_torchrun
from tests.pytorch.killing import on_cluster

SAMPLES = 48


class Windows(Dataset):
    def __len__(self):
        return SAMPLES

    def __getitem__(self, _):
        return {"starts": torch.tensor(np.random.random(), dtype=torch.float64)}


class Model(pl.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight, self.drawn = torch.nn.Parameter(torch.zeros(1)), []

    def forward(self, starts):
        self.drawn.append(([*starts.tolist(), torch.rand((), dtype=float).item()], random.random()))
        return {"loss": self.weight.sum()}

    def training_step(self, batch):
        return self(**batch)

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters())

    def on_train_start(self):
        seed_by_rank()


def seed_by_rank():
    torch.manual_seed(1337 + int(os.environ["RANK"]))


def under_lightning(folder, steps, workers):
    pl.seed_everything(0, workers=True)
    quiet = dict.fromkeys(["logger", "enable_progress_bar", "enable_checkpointing"], False)
    trainer = cotune.lightning.Trainer(devices=workers, strategy="ddp", max_steps=steps, **quiet)
    loader = DataLoader(Windows(), 4 // workers, num_workers=1, persistent_workers=True)
    trainer.fit(model := Model(), loader)
    return model.drawn


class Seeds(transformers.TrainerCallback):
    def on_train_begin(self, *_, **__):
        seed_by_rank()


def under_transformers(folder, steps, workers):
    args = transformers.TrainingArguments(
        folder,
        max_steps=steps,
        per_device_train_batch_size=4 // workers,
        lr_scheduler_type="constant",
        dataloader_num_workers=1,
        dataloader_persistent_workers=True,
        use_cpu=True,
        disable_tqdm=True,
        save_strategy="no",
    )
    model = Model()
    cotune.transformers.Trainer(model, args, train_dataset=Windows(), callbacks=[Seeds]).train()
    return model.drawn


@pytest.mark.parametrize("train", [under_lightning, under_transformers])
def test_what_differed_by_rank_is_new_and_what_was_alike_stays_so(issue_ticket, tmp_path, train):
    launcher, own = on_cluster(issue_ticket, tmp_path), []
    for workers, steps in (2, 4), (4, 16):
        launcher.workers = workers
        sizes = dict.fromkeys(["WORLD_SIZE", "LOCAL_WORLD_SIZE"], workers)
        launcher.environment |= sizes | {"MASTER_PORT": free_port()}
        ranks = launcher.run(as_torchrun, partial(train, steps=steps, workers=workers), tmp_path)
        assert len({tuple(shared for _, shared in drawn) for drawn in ranks}) == 1
        own += [it for drawn in ranks for numbers, _ in drawn for it in numbers]
    assert len(set(own)) == len(own) == 16 * 4 + 4 * 2 + 12 * 4
