"""A trainer is launched again with another batch, or as a new stage."""

from copy import deepcopy
from functools import partial

import lightning.pytorch as pl
import pytest
import transformers

from cotune.lightning import Trainer
from tests.pytorch.hosting import as_torchrun
from tests.pytorch.test_holding import Averaged
from tests.pytorch.test_lightning_like_stock import QUIET
from tests.pytorch.test_trainer_exits import launcher  # noqa: F401
from tests.pytorch.test_transformers import build
from tests.pytorch.toys import points


def evaluated(accumulation, pauses_at, folder):
    class Pause(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            control.should_training_stop |= state.global_step == pauses_at

    sizes = {"gradient_accumulation_steps": accumulation, "per_device_train_batch_size": 2}
    trainer, _ = build(folder, cotune={"pin": (32, accumulation)}, eval_steps=0.2, **sizes)
    trainer.add_callback(Pause())
    trainer.train()
    return [log["step"] for log in trainer.state.log_history if "eval_loss" in log]


def test_an_interval_that_is_a_ratio_keeps_its_spacing(launcher, tmp_path):  # noqa: F811
    launcher("ratio").run(as_torchrun, partial(evaluated, 2, 3), tmp_path)
    steps, _ = launcher("ratio").run(as_torchrun, partial(evaluated, 1, None), tmp_path)
    assert steps == [2, 4, 6, 8, 10]


def lightning(options, _):
    class Average(pl.Callback):
        def state_dict(self):
            return {"average": average}

    average = deepcopy((module := Averaged()).state_dict())
    trainer = Trainer(**QUIET, cotune=options, callbacks=[Average()], devices=2, max_epochs=1)
    trainer.fit(module, points(24))


def test_a_stage_refuses_a_callbacks_copy_of_random_weights(launcher, tmp_path):  # noqa: F811
    launcher("staged").run(as_torchrun, partial(lightning, {"pin": (32, 1)}), tmp_path)
    second = partial(lightning, {"pin": (32, 1), "stage": "b"})
    with pytest.raises(RuntimeError, match="holds a copy of the weights"):
        launcher("staged").run(as_torchrun, second, tmp_path)
