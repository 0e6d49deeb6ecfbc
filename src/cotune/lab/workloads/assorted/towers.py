"""Two towers that learn to match a picture's features with its tags, by a contrastive loss."""

from functools import partial
from math import log

import torch
from torch import Tensor, nn
from torch.nn.functional import cross_entropy, normalize

from cotune.lab.workloads import schedules
from cotune.lab.workloads.optimizers import adamw
from cotune.lab.workloads.workload import Batch, Workload, tabled

PAIRS, THEMES, FEATURES = 300_000, 16, 64
FACETS, CHOICES = 8, 256
WIDTH, SHARED = 640, 128
# Each pair is told apart from the others of its group, however many workers share the batch.
GROUP = 128


def _pairs() -> tuple[Tensor, Tensor]:
    """Both views follow from hidden themes: one through a noisy network, one by nearest tags."""
    random = torch.Generator().manual_seed(0)
    features = themes = torch.randn(PAIRS, THEMES, generator=random)
    for width in (96, FEATURES):
        weights = torch.randn(features.shape[1], width, generator=random)
        features = (2 * features @ weights / len(weights) ** 0.5).tanh()
    tags = []
    for facet in range(FACETS):
        meanings = normalize(torch.randn(THEMES, CHOICES, generator=random), dim=0)
        seen = themes + torch.randn(themes.shape, generator=random)
        nearest = [(part @ meanings).argmax(1) for part in seen.chunk(64)]
        tags.append(facet * CHOICES + torch.cat(nearest))
    return features + 0.3 * torch.randn(features.shape, generator=random), torch.stack(tags, 1)


def _tower(first: nn.Module, width: int) -> nn.Module:
    hidden = nn.Linear(width, WIDTH), nn.GELU(), nn.Linear(WIDTH, WIDTH), nn.GELU()
    return nn.Sequential(first, *hidden, nn.Linear(WIDTH, SHARED, bias=False))


class TwoTowers(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        tags = nn.EmbeddingBag(FACETS * CHOICES, SHARED)
        nn.init.normal_(tags.weight, std=0.1)
        self.pictures, self.tags = _tower(nn.LayerNorm(FEATURES), FEATURES), _tower(tags, SHARED)
        self.log_sharpness = nn.Parameter(torch.tensor(log(1 / 0.07)))

    def forward(self, features: Tensor, tags: Tensor) -> tuple[Tensor, Tensor]:
        pictures = normalize(self.pictures(features)) * self.log_sharpness.exp()
        return pictures, normalize(self.tags(tags))


def _contrastive(model: nn.Module, batch: Batch) -> tuple[Tensor, int]:
    pictures, tags = model(*batch)
    losses = []
    for left, right in zip(pictures.split(GROUP), tags.split(GROUP), strict=True):
        scores, own = left @ right.T, torch.arange(len(left))
        losses += [cross_entropy(each, own, reduction="sum") for each in (scores, scores.T)]
    return torch.stack(losses).sum() / 2, len(pictures)


TOWERS = Workload(
    name="two-towers",
    model=TwoTowers,
    optimizer=partial(adamw, betas=(0.9, 0.98), eps=1e-6, weight_decay=0.1),
    loss=_contrastive,
    batch_size=512,
    learning_rate=2e-3,
    warm_up_steps=50,
    budget=500,
    schedule=schedules.cosine,
    target_loss=0.55,
    final_loss=0.4402,
    **tabled(_pairs, samples=PAIRS - 8192, held_out=8192),
)
