"""An option that no controller could read is converted, or refused by name before any work."""

import msgspec
import numpy as np
import pytest
import torch

import cotune.torch
from cotune.core.errors import InputError
from cotune.core.jobs import JobSpec


def job_with(**options):
    model = torch.nn.Linear(2, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    return cotune.torch.Job(model, optimizer, [torch.ones(1, 2)], max_steps=1, **options)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("family", 7),
        ("target_loss", "1e-3"),
        ("target_loss", torch.tensor(0.1)),
        ("weight", True),
        ("weight", None),
        ("tolerance", False),
        ("accumulation", True),
    ],
)
def test_an_option_of_the_wrong_type_is_refused_by_name(name, value):
    with pytest.raises(InputError, match=name):
        job_with(**{name: value})


@pytest.mark.parametrize("name", ["target_loss", "weight", "tolerance", "extra_training"])
def test_a_numpy_float_reaches_the_controller_as_a_float(name):
    sent = msgspec.msgpack.encode(job_with(**{name: np.float64(0.5)})._spec)
    assert getattr(msgspec.msgpack.decode(sent, type=JobSpec), name) == 0.5
