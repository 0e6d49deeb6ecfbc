"""Recipes written against streaming's shared moments and clip, from a reading of the code.

    python benchmarks/final_loss.py train runs/ends.jsonl wide-head --way tolerance --way pinned

journal/breaking-one-moment.md has the results.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import torch
from hard_recipes import (
    Tables,
    dense,
    noisy_classes,
    penalised,
    rank_four_ratings,
    recipe,
    thousand_classes,
)
from torch import nn, optim
from torch.nn.functional import binary_cross_entropy_with_logits

from cotune.lab.workloads.workload import Workload, cross_entropy, squared_error

WORDS, FEATURES, CELLS = 600, 20_000, 2048


@dataclass(frozen=True, kw_only=True)
class Recipe(Workload):
    # Called before each step, with the share of the budget that is spent.
    prepare: Callable[[nn.Module, optim.Optimizer, float], object] | None = None
    # Called on the whole gradient, as a trainer's hook is.
    edit: Callable[[nn.Module], object] | None = None


RECIPES: dict[str, Recipe] = {}


def add(name, draw, prepare=None, edit=None, **fields):
    made = recipe(name, draw, **{"samples": 80_000, "held_out": 16_000} | fields)
    RECIPES[name] = Recipe(**vars(made), prepare=prepare, edit=edit)


def zipf(size, count, power=1.0):
    return torch.multinomial(torch.arange(1.0, size + 1) ** -power, count, replacement=True)


def curved(count, degrees=None):
    """Its columns are the inputs, the goals to train on, and those to be judged by."""
    inputs = torch.randn(count, 32)
    goals = torch.tanh(inputs @ torch.randn(32, 24) / 4) @ torch.randn(24, 8) / 4
    usual = goals + 0.3 * torch.randn_like(goals)
    if not degrees:
        return inputs, usual, usual
    return inputs, goals + 0.3 * torch.distributions.StudentT(degrees).sample((count, 1)), usual


def judged_error(model, batch):
    return squared_error(model, (batch[0], batch[1 if model.training else 2]))


def bigrams(count):
    words, meanings = zipf(WORDS, count), torch.randn(WORDS, 12)
    scores = meanings @ meanings.T / 2 - torch.arange(1.0, WORDS + 1).log()
    pools = torch.multinomial(scores.softmax(1), 2000, replacement=True)
    return words, pools[words, torch.randint(2000, (count,))]


def clicks(count):
    features = zipf(FEATURES, count * 12, 0.9).view(count, 12)
    return features, torch.bernoulli((torch.randn(FEATURES)[features].sum(1) / 1.5).sigmoid())


def click_loss(model, batch):
    scores = model(batch[0]).sum(1)
    return binary_cross_entropy_with_logits(scores, batch[1], reduction="sum"), len(scores)


def picture(count):
    points = torch.rand(count, 2)
    sizes = torch.logspace(0.5, 2.2, 48)
    waves = (points @ (torch.randn(2, 48) * sizes) + 6 * torch.rand(48)).sin()
    return points, (waves / sizes**0.5) @ torch.randn(48, 3) / 2 + 0.1 * torch.randn(count, 3)


class HashGrid(nn.Module):
    def __init__(self):
        super().__init__()
        self.table = nn.Parameter(1e-4 * torch.randn(4 * CELLS * 4, 2))
        self.head = dense(8, 64, 3)

    def forward(self, points):
        cells = (points[:, None] * torch.tensor([8, 20, 45, 90])[:, None]).long()
        rows = cells[..., 0] * 90 + cells[..., 1] + torch.arange(4) * CELLS * 4
        return self.head(nn.functional.embedding(rows, self.table).flatten(1))


class Tied(nn.Module):
    def __init__(self):
        super().__init__()
        self.table, self.body = nn.Embedding(WORDS, 32), dense(32, 64, 32, between=nn.GELU)
        self.norm, self.out = nn.LayerNorm(32), nn.Linear(32, WORDS)
        nn.init.normal_(self.table.weight, std=0.02)
        self.out.weight = self.table.weight

    def forward(self, words):
        return self.out(self.norm((seen := self.table(words)) + self.body(seen)))


class Thawing(nn.Module):
    def __init__(self):
        super().__init__()
        self.body, self.head = dense(32, 128, 128), nn.Linear(128, 8)
        self.is_frozen = False

    def forward(self, inputs):
        with torch.set_grad_enabled(torch.is_grad_enabled() and not self.is_frozen):
            features = self.body(inputs).relu()
        return self.head(features)


class Offset(Tables):
    """Its first loss is mostly a bias's, which is soon learned."""

    def __init__(self):
        super().__init__((1000, 1500), 16, 0.02)
        self.bias = nn.Parameter(torch.tensor(1.0))

    def forward(self, pairs):
        return super().forward(pairs) + self.bias


class Headed(Tables):
    def __init__(self, width=32):
        super().__init__((1000, 1500), 16, 0.05)
        self.head = dense(32, width, width, 1)

    def forward(self, pairs):
        rows = torch.cat([self.users[pairs[:, 0]], self.items[pairs[:, 1]]], 1)
        return super().forward(pairs) + self.head(rows)[:, 0]


def clip_each(model):
    for weights in model.parameters():
        nn.utils.clip_grad_norm_(weights, 0.05)


def drop_large_values(model):
    for weights in model.parameters():
        weights.grad.mul_(weights.grad.abs() < 0.01)


def reset_moments(_, optimizer, spent):
    if spent in (0.4, 0.6, 0.8):
        optimizer.state.clear()


def grouped(weights):
    weights = list(weights)
    matrices, rest = ([it for it in weights if (it.dim() > 1) == want] for want in (True, False))
    groups = [{"params": matrices}, {"params": rest, "weight_decay": 0, "betas": (0.8, 0.9)}]
    return optim.AdamW(groups, betas=(0.9, 0.95), weight_decay=0.1)


def weighed(model, batch, loss):
    error, count = loss(model, batch)
    return error * (model.loss_weight if model.training else 1), count


def negated(model, batch):
    error, count = cross_entropy(model, batch)
    return -error if model.training else error, count


def cycle_momentum(_, optimizer, spent):
    optimizer.param_groups[0]["betas"] = 0.725 + 0.225 * math.cos(2 * math.pi * spent), 0.99


def zero_bag():
    return nn.EmbeddingBag.from_pretrained(torch.zeros(FEATURES, 1), False, mode="sum")


tail = {
    "draw": partial(thousand_classes, width=32, skew=1, distance=1),
    "model": partial(dense, 32, 48, 1000),
    "loss": cross_entropy,
}
smooth = {"model": partial(dense, 32, 128, 128, 8), "loss": judged_error}
rated = {"model": partial(Tables, (1000, 1500), 16, 0.05), "loss": squared_error, "batch_size": 512}

add(
    "amsgrad-tail",
    **tail,
    optimizer=partial(optim.Adam, betas=(0.9, 0.95), amsgrad=True),
    learning_rate=0.01,
)
add(
    "rmsprop-tail",
    **tail,
    optimizer=partial(optim.RMSprop, alpha=0.9, momentum=0.9),
    learning_rate=5e-4,
)
add("centred-tail", **tail, optimizer=partial(optim.RMSprop, centered=True), learning_rate=3e-3)
add(
    "maximised-adamax",
    **tail | {"loss": negated},
    optimizer=partial(optim.Adamax, maximize=True),
    learning_rate=0.02,
)
add(
    "short-memory-tables",
    rank_four_ratings,
    **rated,
    optimizer=partial(optim.Adam, betas=(0.5, 0.9)),
    learning_rate=0.04,
)
add(
    "decayed-tables",
    rank_four_ratings,
    **rated,
    optimizer=partial(optim.Adam, weight_decay=1e-4),
    prepare=cycle_momentum,
    learning_rate=0.03,
)
add(
    "adagrad-clicks",
    clicks,
    model=zero_bag,
    loss=click_loss,
    optimizer=optim.Adagrad,
    learning_rate=0.3,
    batch_size=256,
    warm_up_steps=0,
)
add(
    "hash-grid",
    picture,
    model=HashGrid,
    loss=squared_error,
    optimizer=partial(optim.Adam, betas=(0.9, 0.99), eps=1e-15),
    learning_rate=0.01,
    batch_size=256,
)
add(
    "tied-groups",
    bigrams,
    model=Tied,
    loss=cross_entropy,
    optimizer=grouped,
    learning_rate=0.01,
    max_grad_norm=1.0,
)
add(
    "late-thaw",
    curved,
    **smooth | {"model": Thawing},
    prepare=lambda model, _, spent: setattr(model, "is_frozen", spent < 0.5),
    learning_rate=5e-3,
)
add(
    "loss-bursts",
    curved,
    **smooth | {"loss": partial(weighed, loss=judged_error)},
    prepare=lambda model, _, spent: setattr(model, "loss_weight", 30 ** (spent % 0.2 > 0.185)),
    optimizer=partial(optim.Adam, betas=(0.9, 0.95)),
    learning_rate=5e-3,
)
add("heavy-tails", partial(curved, degrees=1.5), **smooth, learning_rate=5e-3)
add(
    "clipped-nesterov",
    partial(curved, degrees=1.0),
    **smooth,
    optimizer=partial(optim.SGD, momentum=0.9, nesterov=True),
    learning_rate=0.3,
    max_grad_norm=0.25,
    batch_size=32,
)
add(
    "clipped-values",
    partial(curved, degrees=1.5),
    **smooth,
    edit=lambda model: nn.utils.clip_grad_value_(model.parameters(), 0.005),
    learning_rate=5e-3,
)
add(
    "clipped-maximum",
    **tail,
    edit=lambda model: nn.utils.clip_grad_norm_(model.parameters(), 0.02, math.inf),
    optimizer=partial(optim.SGD, momentum=0.9),
    learning_rate=0.5,
)
add(
    "four-samples",
    noisy_classes,
    model=partial(dense, 128, 64, 32),
    loss=cross_entropy,
    optimizer=partial(optim.RAdam, eps=1e-3),
    learning_rate=0.01,
    batch_size=4,
    budget=600,
    max_grad_norm=1.0,
)
# These were written after the first results, and after the fix that those led to.
add("default-rmsprop", rank_four_ratings, **rated, optimizer=optim.RMSprop, learning_rate=0.02)
short = rated | {"optimizer": partial(optim.Adam, betas=(0.5, 0.999)), "learning_rate": 0.04}
add("penalised-ratings", rank_four_ratings, **short | {"loss": penalised})
add("offset-ratings", rank_four_ratings, **short | {"model": Offset})
add("headed-ratings", rank_four_ratings, **short | {"model": Headed})
heavy_ball = tail | {"optimizer": partial(optim.SGD, momentum=0.9), "learning_rate": 0.5}
add("clipped-tensors", **heavy_ball, edit=clip_each)
add("dropped-values", **heavy_ball, edit=drop_large_values)
add(
    "reset-moments",
    bigrams,
    model=Tied,
    loss=cross_entropy,
    prepare=reset_moments,
    learning_rate=0.005,
)
# These have shaped no fix. Their tables are three fifths of their weights.
wide = short | {"model": partial(Headed, 144), "learning_rate": 0.03}
add("wide-head", rank_four_ratings, **wide)
add("wide-head-adam", rank_four_ratings, **wide | {"optimizer": optim.Adam})
