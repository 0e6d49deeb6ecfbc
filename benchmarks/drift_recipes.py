"""Recipes written against streaming's drift, spread and travel, from a reading of the code.

    python benchmarks/final_loss.py train runs/ends.jsonl $(python benchmarks/drift_recipes.py) \
        --way tolerance --pods 2 --pods 4

journal/breaking-the-drift.md has the results.
"""

from dataclasses import replace
from functools import partial

import torch
from hard_recipes import Tables, correlated, dense, rank_four_ratings, recipe
from streaming_recipes import judged_error, zipf
from torch import nn, optim
from torch.nn import functional

from cotune.lab.workloads import schedules
from cotune.lab.workloads.workload import Workload, cross_entropy, squared_error


def noisy_pairs(count):
    """Its columns are a noisy signal, a second noisy copy to train on, and the clean one."""
    clean = torch.tanh(torch.randn(count, 6) @ torch.randn(6, 64) / 2)
    return clean + 0.3 * torch.randn_like(clean), clean + 0.5 * torch.randn_like(clean), clean


def demand(count):
    inputs = torch.randn(count, 48)
    rates = (2.5 + torch.tanh(inputs @ torch.randn(48, 32) / 10)).exp()
    return correlated(inputs, 0.7), torch.poisson(rates)


def poisson(model, batch):
    """It trains on PyTorch's likelihood, which omits a constant, and reports the deviance."""
    loss = functional.poisson_nll_loss(model(batch[0]) + 2.5, counts := batch[1], reduction="sum")
    return loss if model.training else loss + (counts.xlogy(counts) - counts).sum(), counts.numel()


def soft_labels(count):
    inputs = torch.randn(count, 32)
    scores = torch.tanh(inputs @ torch.randn(32, 24) / 6) @ torch.randn(24, 64) / 4
    return inputs, scores.softmax(1)


def divergence(model, batch):
    return functional.kl_div(model(batch[0]).log_softmax(1), batch[1], reduction="sum"), len(
        batch[0]
    )


def soft_cross_entropy(model, batch):
    """It has the gradient of the divergence, which is what it reports."""
    if not model.training:
        return divergence(model, batch)
    return functional.cross_entropy(model(batch[0]), batch[1], reduction="sum"), len(batch[0])


def offset_error(model, batch, constant):
    error, count = squared_error(model, batch)
    return error + model.training * constant * count, count


def clusters(count):
    labels = torch.randint(100, (count,))
    return correlated(0.7 * torch.randn(100, 64)[labels] + torch.randn(count, 64), 0.5), labels


def smoothed(model, batch):
    options = {"label_smoothing": 0.1 * model.training, "reduction": "sum"}
    return functional.cross_entropy(model(batch[0]), batch[1], **options), len(batch[1])


class Catalogue(Tables):
    """Beside its new tables, it tunes a far larger one that was trained before."""

    def __init__(self):
        super().__init__((1000, 1500), 16, 0.05)
        self.words, self.head = nn.Embedding(12_000, 32), dense(64, 64, 64, 1)

    def forward(self, pairs):
        rows = self.users[pairs[:, 0]], self.items[pairs[:, 1]], self.words(pairs[:, 1] * 8) / 20
        return super().forward(pairs) + self.head(torch.cat(rows, 1))[:, 0]


class Adapted(nn.Module):
    """Low-rank adapters on frozen layers."""

    def __init__(self, seed=1):
        super().__init__()
        random = torch.Generator().manual_seed(seed)
        self.frozen = nn.Parameter(torch.randn(3, 96, 96, generator=random) / 8, False)
        self.down, self.up = nn.Parameter(torch.randn(3, 96, 16) / 10), nn.Parameter()
        self.up.data = torch.zeros(3, 16, 96)

    def forward(self, inputs):
        for frozen, down, up in zip(self.frozen, self.down, self.up, strict=True):
            inputs = torch.tanh(inputs @ frozen + inputs @ down @ up)
        return inputs


@torch.no_grad()
def adapted_outputs(count):
    teacher, inputs = Adapted(), torch.randn(count, 96)
    teacher.up.normal_(std=0.05)
    return inputs, teacher(inputs)


def simulated(count):
    """A simulator's outputs have no noise."""
    inputs = torch.rand(count, 6) * 2 - 1
    return inputs, (inputs @ torch.randn(6, 16) + torch.rand(16)).sin()


def waves(count):
    points = torch.rand(count, 2) * 2 - 1
    return points, (points @ (8 * torch.randn(2, 32)) + torch.rand(32)).sin() @ torch.randn(32, 3)


class Siren(nn.Sequential):
    def __init__(self):
        super().__init__(nn.Linear(2, 96), nn.Linear(96, 96), nn.Linear(96, 96), nn.Linear(96, 3))
        nn.init.uniform_(self[0].weight, -0.5, 0.5)
        for layer in list(self)[1:]:
            nn.init.uniform_(layer.weight, -1 / 120, 1 / 120)

    def forward(self, points):
        for layer in list(self)[:-1]:
            points = (30 * layer(points)).sin()
        return self[-1](points)


def activations(count):
    present = zipf(256, count * 4, 0.7).view(count, 4)
    signal = (torch.randn(256, 48)[present] * torch.rand(count, 4, 1)).sum(1)
    return signal, signal


class TopK(nn.Module):
    def __init__(self):
        super().__init__()
        self.encoder, self.decoder = nn.Linear(48, 320), nn.Linear(320, 48)

    def forward(self, inputs):
        values, places = (codes := self.encoder(inputs)).topk(6)
        return self.decoder(torch.zeros_like(codes).scatter(1, places, values.relu()))


def skewed_and_even(count):
    """A sample of a long tail to train on, and one of a balanced set to be judged by."""
    centres, labels = torch.randn(300, 32), (zipf(300, count, 1.3), torch.randint(300, (count,)))
    return [it for each in labels for it in (centres[each] + torch.randn(count, 32), each)]


def balanced_when_held_out(model, batch):
    return cross_entropy(model, batch[:2] if model.training else batch[2:])


def look_ups(count):
    """Five keys with their values, and then one key again."""
    keys, values = torch.rand(count, 16).argsort(1)[:, :5], torch.randint(16, (count, 5))
    asked = torch.randint(5, (count, 1))
    return torch.cat([keys, values + 16, keys.gather(1, asked) + 32], 1), values.gather(1, asked)


class Recall(nn.Module):
    def __init__(self):
        super().__init__()
        self.table, self.out = nn.Embedding(48, 48), nn.Linear(48, 16)
        self.attention = nn.MultiheadAttention(48, 2, batch_first=True)

    def forward(self, words):
        rows = self.table(words)
        pairs = rows[:, :5] + rows[:, 5:10]
        return self.out(self.attention(rows[:, 10:], pairs, pairs, need_weights=False)[0])


class Ternary(nn.Linear):
    """Its gradient passes straight through the rounding."""

    def forward(self, inputs):
        size = self.weight.abs().mean()
        error = (self.weight / size).round().clamp(-1, 1) * size - self.weight
        return functional.linear(inputs, self.weight + error.detach(), self.bias)


def ternary():
    return nn.Sequential(nn.Linear(64, 96), nn.ReLU(), Ternary(96, 96), nn.ReLU(), Ternary(96, 100))


def normalised():
    blocks = [(nn.Linear(it, 96, False), nn.BatchNorm1d(96), nn.ReLU()) for it in (64, 96)]
    return nn.Sequential(*blocks[0], *blocks[1], nn.Linear(96, 100))


# The drift is a share of the training loss, which in these is far above the held-out one.
DENOISER = recipe(
    "denoiser",
    noisy_pairs,
    model=partial(dense, 64, 128, 64),
    loss=judged_error,
    learning_rate=3e-3,
    batch_size=64,
    schedule=schedules.constant,
)
DEMAND = recipe(
    "demand", demand, model=partial(dense, 48, 128, 32), loss=poisson, learning_rate=0.01
)
SMOOTHED = recipe(
    "smoothed",
    clusters,
    model=partial(dense, 64, 128, 100),
    loss=smoothed,
    optimizer=partial(optim.SGD, momentum=0.9),
    learning_rate=0.3,
)
# Travel and spread are means over all weights, and most of these hardly move.
CATALOGUE = recipe(
    "catalogue",
    rank_four_ratings,
    80_000,
    16_000,
    model=Catalogue,
    loss=squared_error,
    learning_rate=0.03,
    batch_size=512,
)
# These have no floor of noise, so the least loss of pace shows.
ADAPTERS = recipe(
    "adapters", adapted_outputs, model=Adapted, loss=squared_error, learning_rate=3e-3
)
SURROGATE = recipe(
    "surrogate",
    simulated,
    model=partial(dense, 6, 96, 96, 16, between=nn.SiLU),
    loss=squared_error,
    learning_rate=0.01,
    budget=400,
)
SIREN = recipe("siren", waves, model=Siren, loss=squared_error, learning_rate=5e-4)
RECALL = recipe(
    "recall",
    look_ups,
    model=Recall,
    loss=cross_entropy,
    optimizer=optim.AdamW,
    learning_rate=2e-3,
    max_grad_norm=1.0,
)
# In these, a small distance can switch a unit or a weight, which no gradient shows.
DICTIONARY = recipe("dictionary", activations, model=TopK, loss=squared_error, learning_rate=5e-3)
TERNARY = recipe("ternary", clusters, model=ternary, loss=cross_entropy, learning_rate=5e-3)
# Its training loss says little of the rare classes.
BALANCED_TEST = recipe(
    "balanced-test",
    skewed_and_even,
    model=partial(dense, 32, 64, 300),
    loss=balanced_when_held_out,
    optimizer=optim.AdamW,
    learning_rate=5e-3,
)
# Its running statistics are of the pods' own weights, and its rate never falls.
NORMALISED = recipe(
    "normalised",
    clusters,
    model=normalised,
    loss=cross_entropy,
    batch_size=64,
    optimizer=partial(optim.SGD, momentum=0.9, weight_decay=5e-4, nesterov=True),
    learning_rate=0.1,
    schedule=schedules.constant,
)
# These are the worst of a search that followed, and one control. Their batches are small.
usual = {"optimizer": partial(optim.AdamW, betas=(0.9, 0.95)), "batch_size": 32}
SMALL_SURROGATE = replace(SURROGATE, name="small-surrogate", **usual, max_grad_norm=1.0)
SMALL_ADAPTERS = replace(
    ADAPTERS, name="small-adapters", **usual | {"batch_size": 16}, learning_rate=5e-3, budget=600
)
DISTILLED = recipe(
    "distilled",
    soft_labels,
    model=partial(dense, 32, 128, 128, 64, between=nn.GELU),
    loss=soft_cross_entropy,
    **usual,
    learning_rate=0.01,
    budget=500,
)
DISTILLED_BY_DIVERGENCE = replace(DISTILLED, name="distilled-by-divergence", loss=divergence)
# These have a constant in the training loss. They shaped its reading, in turn.
SOFT_LABELS = replace(DISTILLED, name="soft-labels", optimizer=optim.AdamW)
SOFT_LABELS_SGD = replace(
    DISTILLED,
    name="soft-labels-sgd",
    optimizer=partial(optim.SGD, momentum=0.9),
    learning_rate=1.0,
    batch_size=128,
)
SOFT_LABELS_HOT = replace(SOFT_LABELS, name="soft-labels-hot", learning_rate=0.03, batch_size=512)
OFFSET_SURROGATE = replace(
    SURROGATE,
    name="offset-surrogate",
    model=partial(dense, 6, 128, 128, 16, between=nn.GELU),
    loss=partial(offset_error, constant=5.0),
    learning_rate=0.03,
    batch_size=1024,
)
OFFSET_ADAPTERS = replace(
    ADAPTERS, name="offset-adapters", loss=partial(offset_error, constant=0.92), learning_rate=0.02
)
SOFT_LABELS_LONG = replace(SOFT_LABELS_HOT, name="soft-labels-long", batch_size=128, budget=1000)
SOFT_LABELS_WIDE = replace(
    SOFT_LABELS, name="soft-labels-wide", model=partial(dense, 32, 256, 64), batch_size=2048
)
OFFSET_SIREN = replace(
    SIREN, name="offset-siren", loss=partial(offset_error, constant=100.0), learning_rate=2e-3
)
OFFSET_HOT = replace(
    OFFSET_SURROGATE,
    name="offset-hot",
    loss=partial(offset_error, constant=0.92),
    learning_rate=0.1,
)
# These then judged it.
SOFT_LABELS_DEEP = replace(
    SOFT_LABELS,
    name="soft-labels-deep",
    model=partial(dense, 32, 96, 96, 96, 64, between=nn.SiLU),
    learning_rate=0.02,
    batch_size=256,
)
SOFT_LABELS_FLAT = replace(
    SOFT_LABELS, name="soft-labels-flat", batch_size=128, schedule=schedules.stable_then_decay
)
OFFSET_DICTIONARY = replace(
    DICTIONARY,
    name="offset-dictionary",
    loss=partial(offset_error, constant=20),
    learning_rate=0.03,
)
HOT_DEMAND = replace(DEMAND, name="hot-demand", learning_rate=0.05, batch_size=512)
LONG_SURROGATE = replace(SURROGATE, name="long-surrogate", learning_rate=0.02, budget=800)
# This still breaks it.
SOFT_LABELS_HOTTER = replace(
    SOFT_LABELS_LONG, name="soft-labels-hotter", learning_rate=0.05, budget=500
)

if __name__ == "__main__":
    print(*(f"drift_recipes:{name}" for name, it in globals().items() if isinstance(it, Workload)))
