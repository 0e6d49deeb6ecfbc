"""What a trainer counts and tells its hooks in mirrored steps is what it does in summed ones."""

from collections import Counter
from functools import partial

import lightning.pytorch as pl
import numpy as np
import pytest
import torch
from torch.nn.functional import cross_entropy
from torchmetrics import SumMetric

import cotune.lightning
from cotune.accelerate import Accelerator
from cotune.core.errors import InputError
from tests.pytorch import sharded, test_transformers
from tests.pytorch.hosting import as_torchrun
from tests.pytorch.test_mirroring import MIRRORS, SUMS, launch
from tests.pytorch.toys import classifier, points, weights


def beside_sums(tmp_path, run, **sizes):
    """For each rank: what it gave in a summed job, and in a mirrored one."""
    runs = (
        partial(as_torchrun, partial(run, pin), tmp_path / str(len(pin))) for pin in (SUMS, MIRRORS)
    )
    return zip(*launch(tmp_path, *runs, **sizes), strict=True)


class Passed(torch.autograd.Function):
    """It makes the passes wait for all ranks' numbers of labels."""

    forward = staticmethod(lambda _, loss: loss.clone())
    backward = staticmethod(lambda _, gradient: gradient)


def hugging_face(has_own_backward, pin, folder):
    seen = {"replicas": 0}

    def subclass(kind):
        class Counting(kind):
            rows = 0

            def compute_loss(self, model, inputs, *others, **options):
                loss = super().compute_loss(model, inputs, *others, **options)
                if model.training:
                    self.rows += len(inputs["labels"])
                    self.log({"rows": self.rows})
                    seen["trainer"] = self
                    seen["replicas"] += self.job.step.is_replica
                    loss = loss * (1 + self.accelerator.sync_gradients)
                return Passed.apply(loss) if has_own_backward and model.training else loss

        return Counting

    given = {"subclass": subclass, "cotune": {"pin": pin}, "save_strategy": "no"}
    ran, trainer = test_transformers.train(folder, "still", **given), seen.pop("trainer")
    return ran | seen | {"rows": trainer.rows, "flops": trainer.state.total_flos}


@pytest.mark.parametrize("has_own_backward", [False, True])
def test_hugging_face(tmp_path, has_own_backward):
    for summed, mirrored in beside_sums(tmp_path, partial(hugging_face, has_own_backward)):
        assert mirrored["replicas"] == 14 and not summed["replicas"]
        for name in "heard", "tokens", "flops", "rows":
            assert mirrored[name] == summed[name] != 0
        assert mirrored["logs"] == [pytest.approx(it, rel=1e-4) for it in summed["logs"]]
        np.testing.assert_allclose(mirrored["weights"], summed["weights"], atol=1e-5)


class Module(pl.LightningModule):
    def __init__(self, habit):
        super().__init__()
        self.net, self.rows, self.habit = classifier(), SumMetric(), habit
        self.outputs, self.passes, self.heard, self.replicas = [], 0, [("start",)], Counter()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)

    def on_after_batch_transfer(self, batch, _):
        return batch[0] + (self.habit == "augments") * torch.randn(8), batch[1]

    def on_train_batch_start(self, batch, number):
        self.heard.append(("batch", number))
        batch[0].mul_(1 + (self.habit == "edits"))

    def training_step(self, batch, number):
        loss = cross_entropy(self.net(batch[0]), batch[1]) * (1 + number / 10)
        self.rows.update(len(batch[1]))
        self.log("loss", loss, on_epoch=True, sync_dist=True, batch_size=len(batch[1]))
        self.outputs.append(number)
        self.passes += 1
        self.replicas.update([self.trainer.job.step.is_replica])
        return loss

    def validation_step(self, batch, number):
        self.heard.append(("validation", self.global_step))

    def on_after_backward(self):
        self.heard.append(("backward", self.global_step))

    def on_train_batch_end(self, outputs, batch, number):
        self.heard.append(("end", number, self.global_step))

    def on_train_epoch_end(self):
        self.heard.append(("epoch", self.rows.compute().item(), self.passes, *self.outputs))
        self.outputs.clear()


def lightning(habit, pin, folder):
    off = "logger", "enable_progress_bar", "enable_model_summary", "enable_checkpointing"
    given = {"accelerator": "cpu", "devices": 2, "strategy": "ddp", **dict.fromkeys(off, False)}
    given |= {"max_epochs": 2, "accumulate_grad_batches": 2, "cotune": {"pin": pin}}
    trainer, module = cotune.lightning.Trainer(**given, val_check_interval=3), Module(habit)
    trainer.fit(module, points(54), points(8))
    loss = trainer.callback_metrics["loss_epoch"].item()
    return module.replicas[True], module.heard, [loss, *weights(module)]


def test_lightning(tmp_path):
    for (_, heard, numbers), (replicas, *ours) in beside_sums(tmp_path, partial(lightning, "")):
        assert replicas == 14 and ours[0] == heard
        np.testing.assert_allclose(ours[1], numbers, atol=1e-5)


def test_lightning_mirrors_a_transfer_hook_but_no_edit_to_a_batch(tmp_path):
    cases = ("augments", MIRRORS), ("edits", MIRRORS), ("edits", SUMS)
    runs = (partial(as_torchrun, partial(lightning, *it), tmp_path) for it in cases)
    (augments, _), (edits, _), (summed, _) = launch(tmp_path, *runs)
    assert augments[0] == 14 and 0 < edits[0] < 14
    np.testing.assert_allclose(edits[2], summed[2], atol=1e-5)


def gathers(folder):
    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=2, cotune={"pin": MIRRORS})
    model, refused = classifier(), []
    parts = model, torch.optim.SGD(model.parameters(), 0.1), points(16)
    model, optimizer, loader = accelerator.prepare(*parts)

    def gather(values):
        try:
            return len(accelerator.gather(values))
        except InputError as error:
            refused.append(str(error))

    for inputs, labels in loader:
        with accelerator.accumulate(model):
            if accelerator.is_replica:
                gather(model(inputs))
            accelerator.backward(cross_entropy(model(inputs), labels))
            optimizer.step()
        gathered = gather(labels)
    accelerator.end_training()
    return refused, gathered


def test_a_collective_across_pods_must_wait_for_the_end_of_the_step(tmp_path):
    [ranks] = launch(tmp_path, partial(as_torchrun, gathers, tmp_path))
    for refused, gathered in ranks:  # In two replicas, and between four passes.
        assert len(refused) == 5 and "mirror=True" in refused[0] and gathered == 8


def with_shards(sharding, way):
    whole, results = sharded.run(sharding, way, {"pin": MIRRORS})
    return whole, [it.samples_seen for it in results]


def test_sharded_pods(tmp_path):
    cases = ("hsdp", "job"), ("fsdp", "session"), ("zero", "job")
    runs = launch(tmp_path, *(partial(with_shards, *it) for it in cases), workers=4, pod_size=2)
    for ranks in runs:
        for whole, _ in ranks:
            np.testing.assert_allclose(whole, sharded.stock(), atol=1e-5)
    assert runs[0][0][1] == [*range(32, 32 * sharded.STEPS + 1, 32)]
