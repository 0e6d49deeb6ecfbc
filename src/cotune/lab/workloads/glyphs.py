"""Warped, noisy characters drawn in matplotlib's own fonts."""

import string
from collections.abc import Sequence
from functools import cache
from pathlib import Path

import matplotlib
import numpy as np
import torch
from PIL import Image, ImageDraw, ImageFont
from torch import Tensor, nn

from cotune.lab.workloads.workload import Data, generated

CHARACTERS = string.digits + string.ascii_letters
CLASSES = len(CHARACTERS)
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
# Standard deviations of the warp's entries, and of the noise in each pixel.
WARP, NOISE = 0.17, 0.3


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


def _drawn(samples: Sequence[int], warp: float) -> tuple[Tensor, Tensor]:
    """A sample's number seeds its warp and noise, so it is the same in whichever batch it falls."""
    draws = [np.random.default_rng(n).standard_normal(6 + SIDE**2, np.float32) for n in samples]
    warps, noise = torch.from_numpy(np.stack(draws)).split([6, SIDE**2], dim=1)  # type: ignore[no-untyped-call]
    glyphs = _glyphs()[torch.as_tensor(samples) % len(_glyphs())]
    affine = torch.eye(2, 3) + warp * warps.view(-1, 2, 3)
    grid = nn.functional.affine_grid(affine, list(glyphs.shape), align_corners=False)
    images = nn.functional.grid_sample(glyphs, grid, align_corners=False)
    return images + NOISE * noise.view_as(images), images


def noisy_and_clean(held_out: int) -> Data:
    return generated(lambda samples: _drawn(samples, WARP), SAMPLES, held_out)


def characters(held_out: int, warp: float = WARP, wrong_labels: float = 0.0) -> Data:
    """`wrong_labels` is the share of training samples whose label is drawn at random."""

    def label(sample: int) -> int:
        if wrong_labels and sample < SAMPLES:
            random = np.random.default_rng((sample, 1))
            if random.random() < wrong_labels:
                return int(random.integers(CLASSES))
        return sample % CLASSES

    def batch(samples: Sequence[int]) -> tuple[Tensor, Tensor]:
        return _drawn(samples, warp)[0], torch.tensor([label(sample) for sample in samples])

    return generated(batch, SAMPLES, held_out)
