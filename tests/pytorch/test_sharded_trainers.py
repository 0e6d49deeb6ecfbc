"""Under both trainers, a sharded update ends as a whole one does, whatever their hooks do."""

import os
from collections import Counter

import lightning
import torch
import transformers
from torch.utils.data import DataLoader

import cotune.lightning
import cotune.transformers
from cotune.torch.checkpoint import snapshots
from cotune.torch.sharding import update
from cotune.torch.sharding.optimizer import ShardedOptimizer
from rigs.ports import free_port
from tests.pytorch.test_lightning_like_stock import QUIET
from tests.pytorch.test_sharded_updates import EXACT, STEPS, Model, on_one_machine, state_of


def before_update(model, kept):
    kept.append(model[0].grad)
    model[0].grad.add_(kept[0].flip(0))
    model[4].grad = model[4].grad.sign()


def after_update(model):
    model[5].data.clamp_(-1, 1)


def under_hugging_face(folder):
    class Wrapped(Model):
        __call__ = torch.nn.Module.__call__

        def forward(self, seed):
            return {"loss": self.loss(int(seed))}

    class Hooks(transformers.TrainerCallback):
        def on_pre_optimizer_step(self, *_, model, **__):
            before_update(model, kept)

        def on_step_end(self, *_, model, **__):
            """A save from in here would use the snapshot, whatever the hook goes on to do."""
            before = model[0].detach().clone()
            model[0].data.mul_(0.5)
            shards = [*map(b"".join, trainer.job.boundary.snapshot.shards)]
            assert torch.equal(snapshots.unpack(shards)[0]["parts"]["model"]["0"], before)

        def on_optimizer_step(self, *_, model, **__):
            after_update(model)

    quiet = {"report_to": [], "disable_tqdm": True, "save_strategy": "no", "use_cpu": True}
    arguments = transformers.TrainingArguments(
        folder, per_device_train_batch_size=1, max_steps=STEPS, ddp_backend="gloo", **quiet
    )
    data, kept = [{"seed": seed} for seed in range(64)], []
    trainer = cotune.transformers.Trainer(
        Wrapped(), arguments, train_dataset=data, callbacks=[Hooks()], cotune={"pin": EXACT}
    )
    trainer.train()
    return state_of(trainer.model, trainer.optimizer)


def under_lightning(folder):
    class Module(lightning.LightningModule):
        def training_step(self, seed):
            return self.model.loss(int(seed))

        def configure_optimizers(self):
            return torch.optim.AdamW(self.parameters())

        def on_before_optimizer_step(self, optimizer):
            before_update(self.model, kept)

        def on_train_batch_end(self, *_):
            after_update(self.model)

    (module := Module()).model, kept = Model(), []
    options = QUIET | {"devices": 2, "max_steps": STEPS, "gradient_clip_val": 1.0}
    trainer = cotune.lightning.Trainer(**options, default_root_dir=folder, cotune={"pin": EXACT})
    trainer.fit(module, DataLoader(range(64)))
    return state_of(module.model, trainer.optimizers[0])


def both_ways(folder, ports):
    rank, commit, commits = os.environ["RANK"], ShardedOptimizer.commit, Counter()
    os.environ |= {"LOCAL_RANK": rank, "LOCAL_WORLD_SIZE": "2", "GROUP_RANK": "0"}
    os.environ |= {"TORCHELASTIC_RUN_ID": "test", "COTUNE_POD": "0", "COTUNE_HISTORY": ""}
    ShardedOptimizer.commit = lambda self: (commits.update([train.__name__]), commit(self))
    for train in under_hugging_face, under_lightning:
        ends = []
        for update.LEAST_VALUES in 0, 1 << 40:
            os.environ["COTUNE_PORT"] = str(ports.pop())
            ends.append(train(folder))
        torch.testing.assert_close(*ends, rtol=0, atol=0)
    return commits


def test_a_trainer_ends_alike_sharded_or_whole(tmp_path):
    commits = on_one_machine(tmp_path, 2).run(both_ways, tmp_path, [free_port() for _ in range(4)])
    assert commits == [{"under_hugging_face": STEPS, "under_lightning": STEPS}] * 2
