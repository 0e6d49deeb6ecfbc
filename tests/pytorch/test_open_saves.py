"""What a checkpoint or an export lacks, so that its reader goes on with something else."""

import os
import random
from functools import partial

import lightning.pytorch as pl
import numpy as np
import peft
import pytest
import torch
import transformers
from lightning.pytorch.strategies import ModelParallelStrategy
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, Dataset

import cotune.lightning
from cotune.history.events import CheckpointAcknowledged
from cotune.history.files import read_history
from cotune.torch import Job, Session
from tests.lab.explorer.test_open_bugs import fails
from tests.pytorch import hosting, sharded
from tests.pytorch.accelerate_scripts import NEVER_FREED, make_accelerator, rest
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.test_lightning_like_stock import QUIET, Module
from tests.pytorch.test_pretrained import loader, tokenizer
from tests.pytorch.test_sharded import in_pods
from tests.pytorch.test_transformers import GPT2
from tests.pytorch.toys import classifier, points, train, weights


@fails("its files are made once, as the job begins")
def test_an_export_has_the_tokenizer_as_of_its_step(tmp_path):
    model, words = transformers.GPT2LMHeadModel(transformers.GPT2Config(**GPT2)), tokenizer()
    with hosting.ticket(tmp_path):
        job = Job(model, torch.optim.Adam(model.parameters()), loader(), epochs=1, tokenizer=words)
        for step in job.steps():
            words.add_tokens(["d"])
            for batch in step:
                step.backward(model(**batch).loss, count=1)
            step.commit()
        job.export(tmp_path / "export")
    exported = transformers.AutoTokenizer.from_pretrained(tmp_path / "export").get_vocab()
    assert "c" in exported
    if "d" not in exported:
        pytest.fail("it lacks a token that was added in the loop")


def merging_in_place(steps, merges):
    lora = peft.LoraConfig(r=2, target_modules=["0"], init_lora_weights=False)
    model = peft.get_peft_model(classifier(), lora)
    optimizer = torch.optim.SGD([it for it in model.parameters() if it.requires_grad], 0.01)
    session = Session(model, optimizer, max_steps=steps, pin=(32, 1))
    for step in session.steps():
        for _ in step:
            (loss := model(torch.eye(8)).square().sum()).backward()
            step.record(loss)
        if step.commit().applied and merges and session.own_steps == steps:
            model.merge_adapter()
    return weights(model)


@fails("it keeps every name, and so passes for any other write to the weights")
def test_no_checkpoint_holds_an_adapter_that_was_merged_in_place(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path)
    launcher.run(merging_in_place, 3, True)
    [extended, _] = launcher.run(merging_in_place, 6, False)
    [unbroken, _] = Launcher(tmp_path, "ddp").run(merging_in_place, 6, False)
    if (apart := np.abs(extended - unbroken).max()) > 1e-5:
        pytest.fail(f"it went on with the adapter counted twice, and ended {apart:.2g} away")


class Drawing(Dataset):
    def __init__(self):
        self.random = random.Random(1)

    def __len__(self):
        return 4

    def __getitem__(self, _):
        return self.random.random()


def beside_a_second_loader(epochs):
    accelerator, model, drawn = make_accelerator({"pin": (32, 1)}), classifier(), []
    given = model, torch.optim.SGD(model.parameters(), 0.1), points(8), DataLoader(Drawing(), 2)
    model, optimizer, first, second = accelerator.prepare(*given)
    NEVER_FREED.append(model)
    place = accelerator.resume()
    for epoch in range(place.epoch, epochs):
        drawn.clear()
        batches = rest(accelerator, first, place, epoch)
        for (inputs, labels), noise in zip(batches, second, strict=False):
            accelerator.backward(cross_entropy(model(inputs + noise.mean().float()), labels))
            optimizer.step()
            optimizer.zero_grad()
            drawn += noise.tolist()
    accelerator.end_training()
    return drawn


@fails("only the first loader's dataset is searched for generators")
def test_a_generator_in_a_second_loaders_dataset_is_resumed(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path, 1)
    first, resumed = (launcher.run(beside_a_second_loader, epochs) for epochs in (1, 2))
    assert resumed[0]
    if resumed != Launcher(tmp_path, "cotune", 1).run(beside_a_second_loader, 2):
        pytest.fail(f"it drew {resumed}, after {first}")


def drawing_from_state(folder, steps, resume=None):
    own, drawn = random.Random(1), []

    class Draws(pl.Callback):
        def on_train_batch_start(self, *_):
            drawn.append(own.random())

    options = {"pin": (32, 1), "state": {"own": own}}
    trainer = cotune.lightning.Trainer(
        **QUIET, cotune=options, callbacks=[Draws()], max_steps=steps
    )
    trainer.fit(Module(), points(8), ckpt_path=resume)
    trainer.save_checkpoint(folder / f"{steps}.ckpt")
    return drawn


@fails("a trainer's own checkpoint holds only the objects of `state` that have a `state_dict`")
def test_a_generator_in_state_goes_on_from_a_trainers_own_checkpoint(tmp_path):
    run = partial(Launcher(tmp_path, "cotune", 1).run, drawing_from_state, tmp_path)
    [unbroken], [first], [second] = run(4), run(2), run(4, tmp_path / "2.ckpt")
    assert len(first + second) == len(unbroken)
    if first + second != unbroken:
        pytest.fail(f"it drew {second}, after {first}")


class Sharded(pl.LightningModule):
    def configure_model(self):
        self.net = sharded.network()
        sharded.shard(self.net, sharded.mesh_of_pods())

    def training_step(self, batch):
        return cross_entropy(self.net(batch[0]), batch[1])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


class LocalCopy(pl.Callback):
    """Each rank keeps its own rows of a weight, as a plain tensor."""

    rows = None

    def on_train_batch_end(self, trainer, module, *_):
        if self.rows is None:
            self.rows = next(module.parameters()).to_local().detach().clone()

    def state_dict(self):
        return {"rows": self.rows}

    def load_state_dict(self, saved):
        self.rows = saved["rows"]


def keeping_local_rows(steps):
    os.environ |= {"LOCAL_RANK": os.environ["RANK"], "LOCAL_WORLD_SIZE": "2", "GROUP_RANK": "0"}
    os.environ["TORCHELASTIC_RUN_ID"], callback = "test", LocalCopy()
    strategy = ModelParallelStrategy(data_parallel_size=2, tensor_parallel_size=1)
    given = {"strategy": strategy, "devices": 2, "max_steps": steps, "callbacks": [callback]}
    cotune.lightning.Trainer(**QUIET, **given, cotune={"pin": (32, 1)}).fit(Sharded(), points(16))
    return callback.rows.tolist()


@fails("a callback's state is taken to be the same on all ranks")
def test_each_rank_of_a_sharded_job_gets_its_own_rows_of_a_callback_back(issue_ticket, tmp_path):
    launcher = in_pods(on_cluster(issue_ticket, tmp_path), 2, 2)
    saved = launcher.run(keeping_local_rows, 2)
    assert saved[0] != saved[1]
    if (loaded := launcher.run(keeping_local_rows, 4)) != saved:
        pytest.fail(f"all got one rank's: {loaded[0] == loaded[1]}")


def failing_after(steps):
    def fail(result):
        if result.step == steps:
            job.step_done()
            raise MemoryError

    model = classifier()
    job = Job(model, torch.optim.SGD(model.parameters(), 0.01), points(), max_steps=9, pin=(32, 1))
    train(job, model, fail)


@fails("a launch's first three steps are not saved on the way out")
def test_an_exception_costs_no_whole_step(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path, 1)
    with pytest.raises(RuntimeError, match="MemoryError"):
        launcher.run(failing_after, 2)
    events = read_history(launcher.environment["COTUNE_HISTORY"])
    if 2 not in [it.step for it in events if isinstance(it, CheckpointAcknowledged)]:
        pytest.fail("its two steps were not saved")
