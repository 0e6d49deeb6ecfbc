"""What another library has prepared for its own exchange is refused by name."""

import pytest
import torch
from torch import nn
from torch.distributed._composable.replicate import replicate

from cotune.core.errors import InputError
from cotune.torch import Job
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import points


def job_of(model):
    return Job(model, torch.optim.SGD(model.parameters()), points())


@pytest.mark.parametrize("wrap", [replicate, lambda layer: nn.Sequential(replicate(layer))])
def test_a_replicated_model_is_refused(wrap):
    with pytest.raises(InputError, match=r"replicate\(\) is not supported"):
        job_of(wrap(nn.Linear(8, 3)))


def test_a_scripts_own_class_may_have_the_name_of_replicates():
    assert job_of(type("DDP", (nn.Linear,), {})(8, 3)).outcome is None


def prepared():
    from accelerate import Accelerator

    model = nn.Linear(8, 3)
    Job(*Accelerator(cpu=True).prepare(model, torch.optim.SGD(model.parameters())), points())


def test_an_optimizer_that_accelerate_has_prepared_is_refused(tmp_path):
    pytest.importorskip("accelerate")
    with pytest.raises(RuntimeError, match=r"InputError: AcceleratedOptimizer .*\.prepare"):
        Launcher(tmp_path, "ddp", workers=1).run(prepared)
