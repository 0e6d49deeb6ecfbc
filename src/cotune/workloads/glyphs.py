"""A convolutional network that reads warped, noisy characters drawn in matplotlib's own fonts."""

import string
from collections.abc import Sequence
from functools import cache, partial
from pathlib import Path

import matplotlib
import numpy as np
import torch
from PIL import Image, ImageDraw, ImageFont
from torch import Tensor, nn

from cotune.workloads.workload import Workload, cross_entropy

CHARACTERS = string.digits + string.ascii_letters
FONTS = (
    "DejaVuSans.ttf",
    "DejaVuSans-*",
    "DejaVuSansMono*",
    "DejaVuSerif.ttf",
    "DejaVuSerif-*",
    "STIXGeneral*",
    "cmr10*",
    "cmb10*",
    "cmss10*",
    "cmtt10*",
)
SIDE = 32
SAMPLES = 1 << 20
HELD_OUT_SAMPLES = 2048
# Standard deviations of the warp's entries, and of the noise in each pixel.
WARP, NOISE = 0.17, 0.3
# The batch, in units of the first, beyond which a higher learning rate stops helping.
SATURATING_ACCUMULATION = 4


def _network() -> nn.Module:
    layers: list[nn.Module] = []
    for before, after in ((1, 32), (32, 64), (64, 128)):
        layers += [
            nn.Conv2d(before, after, 3, stride=2, padding=1),
            nn.GroupNorm(8, after),
            nn.ReLU(),
        ]
    layers.append(nn.Flatten())
    for before, after in ((128 * (SIDE // 8) ** 2, 1024), (1024, 512)):
        layers += [nn.Linear(before, after), nn.LayerNorm(after), nn.ReLU()]
    return nn.Sequential(*layers, nn.Linear(512, len(CHARACTERS)))


@cache
def _glyphs() -> Tensor:
    """Every character in the first font, then every character in the second, and so on."""
    folder = Path(matplotlib.get_data_path(), "fonts", "ttf")
    images = []
    for path in (path for pattern in FONTS for path in sorted(folder.glob(pattern))):
        font = ImageFont.truetype(path, size=SIDE * 0.7)
        for character in CHARACTERS:
            image = Image.new("L", (SIDE, SIDE))
            ImageDraw.Draw(image).text((SIDE / 2, SIDE / 2), character, 255, font, anchor="mm")
            images.append(np.asarray(image, np.float32) / 255)
    return torch.from_numpy(np.stack(images)[:, None])


def _batch(samples: Sequence[int]) -> tuple[Tensor, Tensor]:
    """A sample's number seeds its warp and noise, so it is the same in whichever batch it falls."""
    draws = [np.random.default_rng(n).standard_normal(6 + SIDE**2, np.float32) for n in samples]
    warps, noise = torch.from_numpy(np.stack(draws)).split([6, SIDE**2], dim=1)  # type: ignore[no-untyped-call]
    numbers = torch.as_tensor(samples)
    glyphs = _glyphs()[numbers % len(_glyphs())]
    affine = torch.eye(2, 3) + WARP * warps.view(-1, 2, 3)
    grid = nn.functional.affine_grid(affine, list(glyphs.shape), align_corners=False)
    images = nn.functional.grid_sample(glyphs, grid, align_corners=False)
    return images + NOISE * noise.view_as(images), numbers % len(CHARACTERS)


@cache
def _held_out() -> list[tuple[Tensor, Tensor]]:
    starts = range(SAMPLES, SAMPLES + HELD_OUT_SAMPLES, 256)
    return [_batch(range(start, start + 256)) for start in starts]


def _rate_scaling(accumulation: float) -> float:
    return accumulation * (1 + SATURATING_ACCUMULATION) / (accumulation + SATURATING_ACCUMULATION)


GLYPHS = Workload(
    name="glyphs",
    model=_network,
    optimizer=partial(torch.optim.SGD, momentum=0.9, fused=True),
    samples=SAMPLES,
    batch=_batch,
    held_out=_held_out,
    loss=cross_entropy,
    target_loss=0.5,
    batch_size=256,
    learning_rate=0.2,
    rate_scaling=_rate_scaling,
)
