"""A perceptron that imitates a random one, with a batch far past the critical one."""

from functools import partial

import torch
from torch import Tensor, nn

from cotune.lab.workloads import schedules
from cotune.lab.workloads.optimizers import adamw
from cotune.lab.workloads.workload import Workload, squared_error, tabled

ROWS, FEATURES, OUTPUTS = 400_000, 32, 32


def _perceptron(width: int) -> nn.Module:
    hidden = nn.Linear(FEATURES, width), nn.GELU(), nn.Linear(width, width), nn.GELU()
    return nn.Sequential(*hidden, nn.Linear(width, OUTPUTS))


def _examples() -> tuple[Tensor, Tensor]:
    random = torch.Generator().manual_seed(0)
    outputs = inputs = torch.randn(ROWS, FEATURES, generator=random)
    for width in (64, 64, OUTPUTS):
        weights = torch.randn(outputs.shape[1], width, generator=random)
        outputs = (1.5 * outputs @ weights / len(weights) ** 0.5).tanh()
    return inputs, outputs + 0.05 * torch.randn(outputs.shape, generator=random)


STUDENT = Workload(
    name="student",
    model=partial(_perceptron, 384),
    optimizer=adamw,
    loss=squared_error,
    batch_size=4096,
    learning_rate=3e-2,
    budget=400,
    schedule=schedules.cosine,
    target_loss=0.045,
    final_loss=0.03348,
    **tabled(_examples, samples=ROWS - 4096, held_out=4096),
)
