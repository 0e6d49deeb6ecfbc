"""A U-Net with batch normalisation that labels each pixel by the shape that covers it."""

from collections.abc import Sequence
from functools import partial

import numpy as np
import torch
from torch import Tensor, nn

from cotune.lab.workloads import schedules
from cotune.lab.workloads.optimizers import sgd
from cotune.lab.workloads.workload import Workload, cross_entropy, generated

SIDE, SHAPES, KINDS, NOISE = 24, 3, 4, 0.35
# The share of pixels whose label is drawn at random.
SLIPS = 0.02
CHANNELS = (16, 32, 64, 128)


def _scenes(samples: Sequence[int]) -> tuple[Tensor, Tensor]:
    """Discs, squares, rings and crosses of any colour, each over the last."""
    randoms = [np.random.default_rng(sample) for sample in samples]
    draws = torch.from_numpy(np.stack([r.random((8, SHAPES, 1, 1), np.float32) for r in randoms]))
    noise = np.stack([r.standard_normal((3, SIDE, SIDE), np.float32) for r in randoms])
    images, labels = NOISE * torch.from_numpy(noise), torch.zeros(len(samples), SIDE, SIDE).long()
    paint, axis = torch.zeros_like(images), torch.linspace(-0.15, 1.15, SIDE)
    for shape in draws.unbind(2):
        x, y, size, kind, brightness = shape[:, :5].unbind(1)
        radius, kind = 0.18 + 0.14 * size, (KINDS * kind).long()
        across, down = ((axis - x) / radius).abs(), ((axis[:, None] - y) / radius).abs()
        distance, square = across.hypot(down), across.maximum(down) < 1
        ring, cross = (distance - 0.75).abs() < 0.25, square & (across.minimum(down) < 0.35)
        masks = torch.stack([distance < 1, square, ring, cross], 1)
        covered = masks[torch.arange(len(samples)), kind.flatten()]
        colour = nn.functional.normalize(shape[:, 5:] - 0.5) * (0.7 + brightness[:, None])
        paint, labels = colour.where(covered[:, None], paint), (kind + 1).where(covered, labels)
    slips = torch.from_numpy(np.stack([r.random((SIDE, SIDE)) for r in randoms])) / SLIPS
    return images + paint, labels.where(slips >= 1, (slips * (1 + KINDS)).long())


def _block(inputs: int, outputs: int) -> nn.Module:
    layers: list[nn.Module] = []
    for width in (inputs, outputs):
        convolution = nn.Conv2d(width, outputs, 3, padding=1, bias=False)
        layers += [convolution, nn.BatchNorm2d(outputs), nn.ReLU(inplace=True)]
    return nn.Sequential(*layers)


class UNet(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.down = nn.ModuleList(map(_block, (3, *CHANNELS), CHANNELS))
        narrower = CHANNELS[-2::-1]
        self.widen = nn.ModuleList(nn.ConvTranspose2d(2 * n, n, 2, stride=2) for n in narrower)
        self.up = nn.ModuleList(_block(2 * n, n) for n in narrower)
        self.head = nn.Conv2d(CHANNELS[0], 1 + KINDS, 1)

    def forward(self, images: Tensor) -> Tensor:
        skipped: list[Tensor] = []
        for block in self.down:
            skipped.append(block(nn.functional.max_pool2d(skipped[-1], 2) if skipped else images))
        maps = skipped.pop()
        for widen, block in zip(self.widen, self.up, strict=True):
            maps = block(torch.cat([widen(maps), skipped.pop()], 1))
        logits: Tensor = self.head(maps)
        return logits.movedim(1, -1)


UNET = Workload(
    name="unet-shapes",
    model=UNet,
    optimizer=partial(sgd, nesterov=True, weight_decay=1e-4),
    loss=cross_entropy,
    batch_size=16,
    learning_rate=0.3,
    warm_up_steps=0,
    budget=800,
    schedule=schedules.one_cycle,
    target_loss=0.27,
    final_loss=0.2119,
    **generated(_scenes, samples=100_000, held_out=512),
)
