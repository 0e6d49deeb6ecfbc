"""A PointNet that tells which object a cloud of points was scanned from."""

from collections.abc import Sequence
from functools import cache, partial
from itertools import pairwise
from math import pi

import torch
from torch import Tensor, nn

from cotune.lab.workloads import schedules
from cotune.lab.workloads.optimizers import sgd
from cotune.lab.workloads.unseen.draws import Draws
from cotune.lab.workloads.workload import Batch, Workload, generated

OBJECTS, PARTS, POINTS, VARIETY, JITTER = 40, 5, 48, 0.12, 0.02
POINT_WIDTHS, CLOUD_WIDTHS, SMOOTHING = (3, 64, 128, 512), (512, 512, 256), 0.2


@cache
def _objects() -> Tensor:
    """Each part is a flat plate: a centre and two edges."""
    return 0.4 * torch.randn(OBJECTS, PARTS, 3, 3, generator=torch.Generator().manual_seed(0))


def _scans(samples: Sequence[int]) -> tuple[Tensor, Tensor]:
    """No two of an object are quite alike, and each is turned about the vertical."""
    draws = Draws(samples)
    labels = draws.below(OBJECTS, 1)[:, 0]
    parts = _objects()[labels] + VARIETY * draws.normal(PARTS, 3, 3)
    hit = parts[torch.arange(len(labels))[:, None], draws.below(PARTS, POINTS)]
    points = hit[:, :, 0] + ((draws.uniform(POINTS, 2, 1) - 0.5) * hit[:, :, 1:]).sum(2)
    x, y, z = (points + JITTER * draws.normal(POINTS, 3)).unbind(2)
    turned = torch.complex(x, y) * (2j * pi * draws.uniform(1)).exp()
    return torch.stack([turned.real, turned.imag, z], 2), labels


def _layers(widths: Sequence[int]) -> list[nn.Module]:
    return [
        nn.Sequential(nn.Linear(inputs, outputs, bias=False), nn.BatchNorm1d(outputs), nn.ReLU())
        for inputs, outputs in pairwise(widths)
    ]


class PointNet(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.each_point = nn.Sequential(*_layers(POINT_WIDTHS))
        self.head = nn.Sequential(
            *_layers(CLOUD_WIDTHS), nn.Dropout(0.3), nn.Linear(CLOUD_WIDTHS[-1], OBJECTS)
        )

    def forward(self, clouds: Tensor) -> Tensor:
        features = self.each_point(clouds.flatten(0, 1)).unflatten(0, clouds.shape[:2])
        logits: Tensor = self.head(features.max(1).values)
        return logits


def _smoothed_loss(model: nn.Module, batch: Batch) -> tuple[Tensor, int]:
    clouds, labels = batch
    loss = nn.functional.cross_entropy(
        model(clouds), labels, reduction="sum", label_smoothing=SMOOTHING
    )
    return loss, len(labels)


CLOUDS = Workload(
    name="point-clouds",
    model=PointNet,
    optimizer=partial(sgd, weight_decay=5e-4),
    loss=_smoothed_loss,
    batch_size=48,
    learning_rate=0.05,
    warm_up_steps=0,
    max_grad_norm=None,
    budget=500,
    schedule=schedules.linear,
    target_loss=1.54,
    final_loss=1.46,
    **generated(_scans, samples=200_000, held_out=1536),
)
