"""FSDP2 inside two pods of two, under each trainer, against the stock one with whole models."""

import os

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.functional import cross_entropy

from tests.pytorch import sharded
from tests.pytorch.killing import killed_and_relaunched, on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.test_sharded import in_pods
from tests.pytorch.toys import points

transformers = pytest.importorskip("transformers")
pl = pytest.importorskip("lightning.pytorch")

OPTIONS = {"pin": (32, 2), "checkpoint_every": 0.01}


def as_torchrun():
    os.environ |= {"LOCAL_RANK": os.environ["RANK"], "LOCAL_WORLD_SIZE": "4", "GROUP_RANK": "0"}
    os.environ["TORCHELASTIC_RUN_ID"] = "test"
    return os.environ["COTUNE_DISABLE"] == "0"


def hugging_face(folder, after_step=int):
    from torch.distributed.fsdp import fully_shard

    from cotune.transformers import Trainer

    is_tuned, steps = as_torchrun(), []

    class Counter(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            steps.append(state.global_step)
            after_step(state.global_step)

    arguments = transformers.TrainingArguments(
        str(folder),
        per_device_train_batch_size=2,
        gradient_accumulation_steps=2,
        max_steps=16,
        eval_strategy="steps",
        eval_steps=5,
        optim="sgd",
        learning_rate=0.2,
        max_grad_norm=0.5,
        save_strategy="no",
        use_cpu=True,
        ddp_backend="gloo",
        report_to=[],
        disable_tqdm=True,
    )
    torch.manual_seed(0)
    sizes = {"hidden_size": 16, "intermediate_size": 24, "num_attention_heads": 2}
    config = transformers.LlamaConfig(vocab_size=31, num_hidden_layers=1, **sizes)
    model, tokens = transformers.LlamaForCausalLM(config), torch.randint(31, (80, 12))
    rows = [
        {"input_ids": row, "labels": row.masked_fill(torch.arange(12) < number % 9, -100)}
        for number, row in enumerate(tokens)
    ]
    mesh = sharded.mesh_of_pods()
    for part in [*model.model.layers, model] * is_tuned:
        fully_shard(part, mesh=mesh)
    trainer = Trainer(model, arguments, None, rows, rows[:8], callbacks=[Counter], cotune=OPTIONS)
    trainer.train()
    trainer.save_model(str(folder))
    torch.distributed.barrier()
    return sharded.whole_weights(transformers.LlamaForCausalLM.from_pretrained(folder)), steps


class Module(pl.LightningModule):
    def __init__(self, is_sharded, after_step):
        super().__init__()
        self.network: nn.Module = sharded.network()
        self._is_sharded, self._after_step, self.steps = is_sharded, after_step, []

    def configure_model(self):
        if self._is_sharded:
            sharded.shard(self.network, sharded.mesh_of_pods())

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters(), 0.01)

    def training_step(self, batch):
        return cross_entropy(self.network(batch[0]), batch[1])

    def validation_step(self, batch):
        self.log("val_loss", self.training_step(batch), sync_dist=True)

    def on_train_batch_end(self, *_):
        if self.global_step not in self.steps:
            self.steps.append(self.global_step)
            self._after_step(self.global_step)


def lightning(folder, after_step=int):
    from cotune.lightning import Trainer

    module = Module(is_tuned := as_torchrun(), after_step)
    Trainer(
        accelerator="cpu",
        devices=4,
        strategy=pl.strategies.ModelParallelStrategy(4, 1) if is_tuned else "ddp",
        max_steps=16,
        accumulate_grad_batches=2,
        gradient_clip_val=0.2,
        default_root_dir=folder,
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
        cotune=OPTIONS,
    ).fit(module, points(144), points(16))
    return sharded.whole_weights(module), module.steps


@pytest.mark.parametrize("trainer", [hugging_face, lightning])
def test_it_equals_stock_through_a_kill(issue_ticket, tmp_path, trainer):
    (stock, _), *_ = in_pods(Launcher(tmp_path, "ddp"), 4, 2).run(trainer, tmp_path / "stock")
    launcher = in_pods(on_cluster(issue_ticket, tmp_path), 4, 2)
    for found, steps in killed_and_relaunched(launcher, trainer, tmp_path / "tuned"):
        assert steps[-1] == 16 and len(steps) < 16 + (trainer is lightning)
        np.testing.assert_allclose(found, stock, atol=3e-6)
