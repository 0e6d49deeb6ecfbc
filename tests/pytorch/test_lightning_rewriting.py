"""A relaunch writes over a checkpoint only if that holds nothing else."""

from types import SimpleNamespace

import pytest
import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.strategies import SingleDeviceStrategy

from cotune.lightning.rewriting import rewriting_checkpoints


@pytest.mark.parametrize(
    ("step", "shift", "is_kept"), [(3, 0, False), (2, 0, True), (3, 1, True), (3, None, True)]
)
def test_another_runs_file_is_kept(tmp_path, step, shift, is_kept):
    module, saver, path = torch.nn.Linear(2, 2), ModelCheckpoint(), str(tmp_path / "a.ckpt")
    weights = {} if shift is None else {k: it + shift for k, it in module.state_dict().items()}
    torch.save({"global_step": step, "state_dict": weights}, path)
    facts = {"global_step": 3, "is_global_zero": True, "strategy": SingleDeviceStrategy()}
    trainer = SimpleNamespace(**facts, lightning_module=module, checkpoint_callbacks=[saver])
    with rewriting_checkpoints(trainer):
        assert saver.file_exists(path, trainer) == is_kept
