"""A job is saved under the bare model's names, and resumes whether or not it is compiled."""

from unittest.mock import patch

import pytest
import safetensors.torch
import torch
from torch import nn

from cotune.torch import Job
from tests.pytorch import toys


class Noisy(nn.Sequential):
    def __init__(self, *layers):
        super().__init__(*layers)
        self.generator = torch.Generator().manual_seed(len(layers))
        self.register_buffer("calls", torch.zeros(()), persistent=False)

    @torch.compiler.disable
    def forward(self, inputs):
        self.calls += 1
        noise = torch.randn(inputs.shape, generator=self.generator) / self.calls
        return super().forward(inputs + noise)


def run(compiled, folder, resumes=False):
    """Its weights in the end. Unless it resumes from `folder`, it exports step 3 there."""
    torch.manual_seed(0)
    model = Noisy(Noisy(nn.Linear(8, 8), nn.BatchNorm1d(8), nn.Tanh()), nn.Linear(8, 3))
    optimizer, teacher = torch.optim.AdamW(model.parameters()), nn.Linear(1, 1)
    if compiled == "block":
        model[0] = torch.compile(model[0], backend="eager")
    if compiled == "whole":
        model, teacher = (torch.compile(each, backend="eager") for each in (model, teacher))
    options = {"state": {"teacher": teacher}, "resume": folder if resumes else None}
    job = Job(model, optimizer, toys.points(24), epochs=1, **options)

    def after_step(result):
        teacher.bias.data += result.loss
        if result.step == 3:
            job.export(folder)

    assert len(toys.train(job, model, after_step)) == (3 if resumes else 6)
    return [*toys.weights(model), *toys.weights(teacher)]


def exported_names(folder):
    return set(safetensors.torch.load_file(folder / "model.safetensors"))


@pytest.mark.parametrize("keeps_wrappers_names", [False, True])
@pytest.mark.parametrize("first", [None, "whole", "block"])
def test_compiling_may_change_between_launches(first, keeps_wrappers_names, tmp_path):
    expected = run(None, tmp_path / "bare")
    if keeps_wrappers_names:  # As 0.4.0 did.
        with patch("cotune.torch.checkpoint.parts.uncompiled", lambda state: state, create=True):
            run(first, tmp_path / "first")
    else:
        run(first, tmp_path / "first")
    assert exported_names(tmp_path / "first") == exported_names(tmp_path / "bare")
    for second in None, "whole", "block":
        assert run(second, tmp_path / "first", resumes=True) == expected
