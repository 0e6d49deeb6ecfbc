"""All ranks die before the cluster has a checkpoint, and the trainer resumes from its own."""

import os
from functools import partial
from unittest.mock import patch

import lightning.pytorch as pl
import pytest
import torch
import transformers

from cotune.lightning import Trainer
from cotune.torch.engines.tuned import Tuned
from tests.pytorch.hosting import Crash, as_torchrun, ticket
from tests.pytorch.test_lightning_like_stock import QUIET, Module
from tests.pytorch.test_trainer_exits import launcher  # noqa: F401
from tests.pytorch.test_transformers import build
from tests.pytorch.toys import points, weights


class Sum:
    def __init__(self):
        self.total = 0.0

    def state_dict(self):
        return {"total": self.total}

    def load_state_dict(self, saved):
        self.total = saved["total"]


class Script:
    def __init__(self, stage, dies):
        self.common, self.own, self.steps, self._dies = Sum(), Sum(), [], dies
        objects = {"shared": {"common": self.common}, "state": {"own": self.own}}
        self.options = {"pin": (32, 1), "stage": stage} | objects

    def end_step(self, step, model):
        self.steps.append(step)
        self.common.total += float(weights(model).sum())
        self.own.total += 1 + int(os.environ["RANK"])
        if self._dies and step == 5:
            torch.distributed.barrier()
            raise Crash


def hugging_face(script, folder, resume):
    given = {"max_steps": 6, "save_steps": 4, "gradient_accumulation_steps": 1}
    trainer, _ = build(folder, cotune=script.options, save_strategy="steps", **given)

    class Ending(transformers.TrainerCallback):
        def on_step_end(self, args, state, *_, **__):
            script.end_step(state.global_step, trainer.model)

    trainer.add_callback(Ending())
    trainer.train(resume and str(resume / "checkpoint-4"))
    return trainer.model


def lightning(script, folder, resume):
    class Ending(pl.Callback):
        def on_train_batch_end(self, trainer, module, *_):
            script.end_step(trainer.global_step, module)

    saves = pl.callbacks.ModelCheckpoint(folder, "saved", every_n_train_steps=4)
    given = QUIET | {"enable_checkpointing": True, "callbacks": [Ending(), saves]}
    trainer = Trainer(**given, cotune=script.options, devices=2, max_steps=6)
    trainer.fit(module := Module(), points(80), ckpt_path=resume and resume / "saved.ckpt")
    return module


def launch(launcher, kind, folder, stage=None, dies=False, resume=None):  # noqa: F811
    return launcher.run(as_torchrun, partial(trained, kind, stage, dies, resume), folder)


def trained(kind, stage, dies, resume, folder):
    script = Script(stage, dies)
    if dies:
        with patch.object(Tuned, "_leave_by_itself", lambda _: None), pytest.raises(Crash):
            kind(script, folder, resume)
        return None
    model = kind(script, folder, resume)
    return script.steps[0], [*weights(model).tolist(), script.common.total, script.own.total]


@pytest.mark.parametrize("kind", [hugging_face, lightning])
def test_a_stage_goes_on_from_its_own_checkpoint_and_no_other(launcher, tmp_path, kind):  # noqa: F811
    whole, killed = f"whole-{kind.__name__}", f"killed-{kind.__name__}"
    first, second = tmp_path / "first", tmp_path / "second"
    launch(launcher(whole), kind, tmp_path / "a")
    unbroken = launch(launcher(whole), kind, tmp_path / "b", "second")
    launch(launcher(killed), kind, first)
    with pytest.raises(RuntimeError, match="Leave out resume_from_checkpoint or ckpt_path"):
        launch(launcher(killed), kind, second, "second", resume=first)
    launch(launcher(killed), kind, second, "second", dies=True)
    again = launch(launcher(killed), kind, second, "second", resume=second)
    for (first_step, ours), (_, theirs) in zip(again, unbroken, strict=True):
        assert first_step == 5
        assert ours == pytest.approx(theirs, abs=1e-4)


def with_callback(name, options, start, _):
    if name == "average":
        callback = pl.callbacks.EMAWeightAveraging(update_starting_at_step=99)
    else:
        callback = pl.callbacks.ModelPruning("l1_unstructured", amount=0.1)
    module = Module()
    module.load_state_dict(start or module.state_dict())
    callbacks = [callback] * ("stage" in options or bool(start))
    trainer = Trainer(**QUIET, cotune=options, callbacks=callbacks, devices=2, max_epochs=1)
    trainer.fit(module, points(24))
    return {key: it.tolist() for key, it in module.state_dict().items()}


@pytest.mark.parametrize("name", ["average", "pruning"])
def test_lightnings_own_callbacks_copy_a_stages_weights(launcher, tmp_path, name):  # noqa: F811
    def run(job, start=None, **options):
        work = partial(with_callback, name, {"pin": (32, 1)} | options, start)
        return launcher(f"{job}-{name}").run(as_torchrun, work, tmp_path)[0]

    first = {key: torch.tensor(it) for key, it in run("staged").items()}
    assert run("staged", stage="second") == run("loaded", first)


def test_a_subclass_may_save_its_model_once_more_with_each_checkpoint(tmp_path):
    def saving_twice(kind):
        class SavingTwice(kind):
            def _save_checkpoint(self, *given):
                super()._save_checkpoint(*given)
                self.save_model()

        return SavingTwice

    with ticket(tmp_path):
        given = {"max_steps": 2, "save_strategy": "steps", "save_steps": 2}
        build(tmp_path / "out", subclass=saving_twice, **given)[0].train()
    assert (tmp_path / "out" / "model.safetensors").exists()
