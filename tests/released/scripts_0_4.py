"""Scripts as the manual of 0.4.0 has them. That release and today's code both run them.

Each trains for three epochs of 12 steps on two workers, and is pre-empted after `signal_after`
steps if that is given. Each returns what this rank read and what it ended with.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time

import torch
from torch import nn
from torch.utils.data import DataLoader, Dataset, DistributedSampler

from cotune.torch import Job

BATCH, EPOCHS = 4, 3
EXACT = {"pin": (32, 1)}


class Rows(Dataset):
    def __init__(self, rows=96):
        self.inputs = torch.arange(rows * 8.0).square().sin().view(-1, 8)

    def __len__(self):
        return len(self.inputs)

    def __getitem__(self, row):
        inputs = self.inputs[row]
        return {"row": row, "inputs": inputs, "labels": inputs[:2] * inputs[2:4]}


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.layers = nn.Sequential(nn.Linear(8, 64), nn.Tanh(), nn.Dropout(0.1), nn.Linear(64, 2))
        self.rows, self.first_weights = [], None

    def forward(self, row, inputs, labels):
        if self.training:
            self.rows += row.tolist()
            self.first_weights = self.first_weights or self.weights().tolist()
        return {"loss": (self.layers(inputs) - labels).square().sum(1).mean()}

    def weights(self):
        return nn.utils.parameters_to_vector(self.parameters()).detach()

    def result(self, **state):
        rows = Rows()
        loss = self.eval()(**next(iter(DataLoader(rows, len(rows)))))["loss"].item()
        seen = {"rows": self.rows, "first_weights": self.first_weights}
        return seen | {"weights": self.weights().tolist(), "loss": loss, "state": state}


class Sum:
    def __init__(self):
        self.value = 0.0

    def state_dict(self):
        return {"value": self.value}

    def load_state_dict(self, saved):
        self.value = saved["value"]


def preempt(step, signal_after, outage=False):
    if step == signal_after:
        if outage:
            subprocess.run([sys.executable, "-m", "cotune", "down"], stdout=2)
        os.kill(os.getpid(), signal.SIGTERM)
    if signal_after and step >= signal_after:
        time.sleep(0.7)  # Or it would train to its end while it is being saved.


def loop(signal_after=None, outage=False, sampler=False, stateful=True, **options):
    model, rows, rank = Model(), Rows(), int(os.environ["RANK"])
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.97)
    order = {"sampler": DistributedSampler(rows, 2, rank)} if sampler else {"shuffle": True}
    own_rows, losses = Sum(), Sum()
    noise = torch.Generator().manual_seed(rank)
    if stateful:
        options |= {"state": {"rows": own_rows, "noise": noise}, "shared": {"losses": losses}}
    loader = DataLoader(rows, BATCH, **order)
    job = Job(model, optimizer, loader, epochs=EPOCHS, scheduler=scheduler, **EXACT | options)
    for step in job.steps():
        read = 0
        for batch in step:
            batch["inputs"] += 0.01 * torch.randn(batch["inputs"].shape, generator=noise)
            step.backward(model(**batch)["loss"] * BATCH, count=BATCH)
            read += batch["row"].sum().item()
        if (result := step.commit()).applied:
            own_rows.value += read
            losses.value += result.loss
            preempt(result.step, signal_after, outage)
    return model.result(step=result.step, lr=result.lr, rows=own_rows.value, losses=losses.value)


def hugging_face(signal_after=None):
    import transformers

    from cotune.transformers import Trainer

    class Steps(transformers.TrainerCallback, transformers.trainer_callback.ExportableState):
        total = 0

        def on_step_end(self, args, state, control, **_):
            self.total += state.global_step
            preempt(state.global_step, signal_after)

        def state(self):
            return {"args": {}, "attributes": {"total": self.total}}

    model, steps = Model(), Steps()
    with tempfile.TemporaryDirectory() as folder:
        arguments = transformers.TrainingArguments(
            folder,
            use_cpu=True,
            num_train_epochs=EPOCHS,
            per_device_train_batch_size=BATCH,
            learning_rate=0.01,
            logging_steps=5,
            eval_strategy="epoch",
            save_strategy="no",
            disable_tqdm=True,
        )
        data = {"train_dataset": Rows(), "eval_dataset": Rows(16)}
        trainer = Trainer(model, arguments, **data, callbacks=[steps], cotune=EXACT)
        trainer.train()
    logs = trainer.state.log_history
    logged = {
        f"{k} {log['step']}": log[k] for log in logs for k in ("loss", "eval_loss") if k in log
    }
    total = trainer.pop_callback(Steps).total
    return model.result(step=trainer.state.global_step, total=total, **logged)


def lightning(signal_after=None):
    import lightning.pytorch as pl

    from cotune.lightning import Trainer

    class Module(pl.LightningModule):
        def __init__(self):
            super().__init__()
            self.model, self.logged = Model(), {}

        def training_step(self, batch):
            loss = self.model(**batch)["loss"]
            self.log("loss", loss, on_step=False, on_epoch=True, batch_size=BATCH)
            return loss

        def validation_step(self, batch):
            self.log("val_loss", self.model(**batch)["loss"], batch_size=BATCH, sync_dist=True)

        def on_train_epoch_end(self):
            for name, value in self.trainer.callback_metrics.items():
                self.logged[f"{name} {self.current_epoch}"] = value.item()

        def configure_optimizers(self):
            optimizer = torch.optim.AdamW(self.parameters(), 0.01)
            decay = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.97)
            return [optimizer], [{"scheduler": decay, "interval": "step"}]

    class OwnRows(Sum, pl.Callback):
        def on_train_batch_end(self, trainer, module, outputs, batch, index):
            self.value += batch["row"].sum().item()
            preempt(trainer.global_step, signal_after)

    pl.seed_everything(0)
    module, own_rows = Module(), OwnRows()
    trainer = Trainer(
        accelerator="cpu",
        devices=2,
        max_epochs=EPOCHS,
        callbacks=[own_rows],
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
        cotune=EXACT,
    )
    trainer.fit(module, DataLoader(Rows(), BATCH, shuffle=True), DataLoader(Rows(16), BATCH))
    return module.model.result(step=trainer.global_step, rows=own_rows.value, **module.logged)


JOBS = {
    "stateful": (loop, {}),
    "sampled": (loop, {"sampler": True, "stateful": False}),
    "streamed": (loop, {"stateful": False, "pin": (1, 1, "split")}),
    "hugging-face": (hugging_face, {}),
    "lightning": (lightning, {}),
    "stashed": (loop, {"outage": True}),
}


def as_under_torchrun():
    os.environ.update(LOCAL_RANK=os.environ["RANK"], LOCAL_WORLD_SIZE="2", GROUP_RANK="0")
    os.environ.update(TORCHELASTIC_RUN_ID="none")


def run(job, signal_after=None, jobs=JOBS):
    as_under_torchrun()
    script, options = jobs[job]
    return script(signal_after, **options)


if __name__ == "__main__":
    print("\n" + json.dumps(run(*json.loads(sys.argv[1]))))
