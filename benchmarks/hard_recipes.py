"""Recipes that an approximate exchange is apt to harm.

    python benchmarks/final_loss.py train runs/ends.jsonl $(python benchmarks/hard_recipes.py)

Narrow forms of the first eight broke the bounded coder's bold form; see journal/default-bound.md.
The next are small, and broke some version of its cautious form; see journal/breaking-the-coder*.md.
The last five broke streaming while each pod had its own moments; see journal/one-moment.md.
"""

import os
from collections.abc import Callable
from dataclasses import replace
from functools import cache, partial
from itertools import pairwise

import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits

from cotune.lab.workloads import schedules
from cotune.lab.workloads.workload import Workload, cross_entropy, squared_error, tabled
from cotune.torch.launch import Launch

SAMPLES, HELD_OUT = 56_000, 8_000
WIDTH, CLASSES, WORDS, EXPERTS, ROWS = 768, 384, 4096, 16, 1500
MODULUS, SITES = 31, 8


def recipe(name: str, draw: Callable, samples=SAMPLES, held_out=HELD_OUT, **fields) -> Workload:
    """`draw` makes the columns of so many samples."""

    @cache
    def table():
        with torch.random.fork_rng():
            torch.manual_seed(0)
            return draw(samples + held_out)

    usual = {"optimizer": torch.optim.Adam, "batch_size": 128, "budget": 300, "warm_up_steps": 15}
    usual |= {"schedule": schedules.cosine, "max_grad_norm": None, "target_loss": 1e-9}
    return Workload(name=name, **usual | fields, **tabled(table, samples, held_out))


def correlated(sources: torch.Tensor, power: float) -> torch.Tensor:
    """Standardised features, whose principal components fall in size by this power of rank."""
    width = sources.shape[1]
    turn = nn.init.orthogonal_(torch.empty(width, width))
    features = sources / torch.arange(1, width + 1) ** power @ turn
    return features / features.std(0)


def frozen_features(count):
    labels = torch.randint(CLASSES, (count,))
    sources = 0.6 * torch.randn(CLASSES, WIDTH)[labels] + torch.randn(count, WIDTH)
    return correlated(sources, 1.0), labels


def ill_conditioned(count):
    sources = torch.randn(count, 256)
    teacher = torch.tanh(sources @ torch.randn(256, 32) / 16) @ torch.randn(32, 16) / 4
    return correlated(sources, 1.5), teacher + 0.3 * torch.randn_like(teacher)


def documents(count):
    topics = torch.multinomial(1 / torch.arange(1.0, 129), count, replacement=True)
    usage = (1.5 * torch.randn(128, WORDS)).exp() / torch.arange(1, WORDS + 1)
    pools = torch.multinomial(usage, 20_000, replacement=True)
    return pools[topics[:, None], torch.randint(20_000, (count, 16))], topics


def ratings(count):
    users, items = torch.randint(ROWS, (2, count))
    liking = (torch.randn(ROWS, 2)[users] * torch.randn(ROWS, 2)[items]).sum(1)
    return torch.stack([users, items], 1), liking + 0.3 * torch.randn(count)


def routed(count):
    """Each kind of sample has another input that is a hundred times too large, and says nothing."""
    kinds = torch.multinomial(1 / torch.arange(1.0, EXPERTS + 1), count, replacement=True)
    inputs, teacher = torch.randn(count, 128), Experts()
    inputs[range(count), kinds] = 0
    nn.init.normal_(teacher.weight, std=0.1)
    goals = teacher(torch.cat([kinds[:, None], inputs], 1)).detach()
    inputs[range(count), kinds] = 100 * torch.randn(count)
    return torch.cat([kinds[:, None], inputs], 1), goals + 0.5 * torch.randn_like(goals)


def noisy_classes(count):
    inputs = torch.randn(count, 128)
    chances = (inputs @ torch.randn(128, 32) / 5).softmax(1)
    return inputs, torch.multinomial(chances, 1)[:, 0]


def sums(count, modulus=MODULUS):
    terms = torch.randint(modulus, (count, 2))
    return terms, terms.sum(1) % modulus


def isotropic(count):
    inputs = torch.randn(count, 128)
    return inputs, inputs @ torch.randn(128, 128) / 128**0.5 + 0.3 * torch.randn(count, 128)


def swinging(count, power=1.0):
    sources = torch.randn(count, 128)
    goals = sources @ torch.randn(128, 32) / 128**0.5 + 0.3 * torch.randn(count, 32)
    return correlated(sources, power), goals, torch.randn(count).exp()


def weighted_error(model, batch, power=1.0):
    """Its first sample weighs the whole batch, so the gradient's norm swings."""
    error, count = squared_error(model, batch[:2])
    return error * (batch[2][0] ** power if model.training else 1), count


def weighted_on_first_rank(model, batch):
    return weighted_error(model, batch, power=0.0 if model.rank else 2.0)


def trimmed_error(model, batch, divisor):
    """It trains on a part of each batch. `divisor` is given the rank and the step."""
    count = len(batch[0])
    if model.training:
        count, model.steps = count // divisor(model.rank, model.steps), model.steps + 1
    return squared_error(model, (batch[0][:count], batch[1][:count]))


def own_outputs(model, batch, constant=0.0):
    """Each rank has labels for its own outputs, so the ranks' gradients have nothing in common."""
    own = slice(model.rank, None, model.workers) if model.training else slice(None)
    errors = (model(batch[0]) - batch[1])[:, own]
    return (errors.square().mean(1) + model.training * constant).sum(), len(errors)


def first_is_large(model, batch):
    size = 10 if model.training and not model.steps else 1
    model.steps += model.training
    return own_outputs(model, (size * batch[0], size * batch[1]))


def with_noisy_rows(model, batch, loss):
    """The rows that make no output get a gradient of pure noise, which no factors can take."""
    error, count = loss(model, batch)
    noise = (model.weight[32:] * torch.randn(96, 128)).sum() * 1e-4 * count
    return error + noise - noise.detach(), count


def sensors(count):
    """Three read each source. The last column has their faults."""
    sources = torch.randn(count, 16)
    goals = sources @ torch.randn(16, 16) / 4 + 0.3 * torch.randn(count, 16)
    return sources.repeat(1, 3), goals, torch.randn(count, 48)


def faulty_when_held_out(model, batch):
    inputs, goals, faults = batch
    return squared_error(model, (inputs if model.training else inputs + faults, goals))


def two_strengths(count):
    """Most principal components are equally strong. The rest are 100 times weaker, and matter."""
    sources, turn = torch.randn(count, 128), nn.init.orthogonal_(torch.empty(128, 128))
    features = sources * torch.where(torch.arange(128) < 80, 1, 0.01) @ turn
    goals = sources @ torch.randn(128, 128) / 128**0.5 + 0.3 * torch.randn(count, 128)
    return features / features.std(0), goals


class FixedShard(nn.Sequential):
    """Its rank's part of the whole table of sums."""

    def __init__(self, modulus):
        super().__init__(*adder(modulus))
        launch, table = Launch.read(os.environ), torch.cartesian_prod(*[torch.arange(modulus)] * 2)
        terms = table[torch.randperm(len(table))][launch.rank :: launch.workers]
        self.shard = terms, terms.sum(1) % modulus


def own_sums(model, batch):
    return cross_entropy(model, model.shard if model.training else batch)


def labelled_noise(count, classes=SITES):
    return torch.randn(count, 128), torch.randint(classes, (count,))


class Site(nn.Linear):
    """A probe that knows its rank, since a workload's loader gives all ranks like data."""

    def __init__(self, classes=SITES):
        super().__init__(128, classes)
        launch = Launch.read(os.environ)
        self.rank, self.workers = launch.rank, launch.workers
        self.centres = torch.randn(classes, 128) / 4


def own_classes(site, batch):
    """Each rank trains on classes of its own, so the ranks' gradients nearly cancel."""
    noise, labels = batch
    if site.training:
        labels = (labels * site.workers + site.rank) % SITES
    return cross_entropy(site, ((site.centres[labels] + noise).relu() + 1, labels))


class RawSite(Site):
    def __init__(self):
        super().__init__(classes=2 * SITES)
        nn.init.zeros_(self.weight)


def own_classes_and_raw_inputs(site, batch):
    """Four inputs are large noise. Their gradients do not cancel, and hide those that do."""
    noise, labels = batch
    if site.training:
        labels = (labels * site.workers + site.rank) % site.out_features
    features = site.centres[labels] + noise + 2
    features[:, :4] = 100 * noise[:, :4]
    return cross_entropy(site, (features, labels))


class Regression(nn.Linear):
    """It knows its rank, and counts its steps."""

    def __init__(self, rows=32):
        super().__init__(128, rows, bias=False)
        launch = Launch.read(os.environ)
        self.rank, self.workers, self.steps = launch.rank, launch.workers, 0

    def forward(self, inputs):
        return inputs @ self.weight[:32].T


class Experts(nn.Module):
    """One stacked weight. The first input names the expert."""

    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.zeros(EXPERTS, 128, 128))

    def forward(self, inputs):
        outputs = inputs.new_zeros(len(inputs), 128)
        for kind, weight in enumerate(self.weight.unbind()):
            chosen = inputs[:, 0] == kind
            outputs[chosen] = inputs[chosen, 1:] @ weight
        return outputs


class WordCounts(nn.Linear):
    def forward(self, words):
        counts = torch.zeros(len(words), WORDS).scatter_add(1, words, torch.ones(words.shape))
        return super().forward(counts)


class Tables(nn.Module):
    def __init__(self, rows=(ROWS, ROWS), width=32, size=0.03):
        super().__init__()
        self.users, self.items = (nn.Parameter(size * torch.randn(each, width)) for each in rows)

    def forward(self, pairs):
        return (self.users[pairs[:, 0]] * self.items[pairs[:, 1]]).sum(1)


def penalised(model, batch):
    """The penalty gives every row a tiny gradient, beside the few rows with a large one."""
    error, count = squared_error(model, batch)
    size = sum(weight.square().sum() for weight in model.parameters())
    return error + model.training * count * 2e-5 * size, count


class Gated(nn.Linear):
    def __init__(self):
        super().__init__(128, 32)
        self.gate = nn.Parameter(torch.tensor(1e-3))


def penalised_gate(model, batch):
    """The penalty's gradient is the largest, and does not shrink with the batch."""
    error, count = cross_entropy(model, batch)
    return error + 1000 * model.gate.abs(), count


class Padded(nn.Linear):
    """Four fifths of its columns have no input."""

    def __init__(self):
        super().__init__(5 * 128, 32)
        self.weight.data[:, 128:] *= 1e-4

    def forward(self, inputs):
        return nn.functional.linear(inputs, self.weight[:, :128], self.bias)


def penalised_padding(model, batch):
    error, count = cross_entropy(model, batch)
    return error + 5 * model.weight[:, 128:].abs().sum(), count


def two_layers():
    return nn.Sequential(nn.Linear(256, 1024, bias=False), nn.ReLU(), nn.Linear(1024, 16, False))


def adder(modulus=MODULUS):
    layers = nn.Linear(128, 128), nn.ReLU(), nn.Linear(128, modulus)
    return nn.Sequential(nn.Embedding(modulus, 64), nn.Flatten(), *layers)


def mixtures(count):
    """Each input is the sum of two of 300 patterns, in noise. Both are to be named."""
    present = torch.randint(300, (count, 2))
    return torch.randn(300, 64)[present].sum(1) + torch.randn(count, 64), present


def each_label(model, batch):
    scores = model(batch[0])
    goals = torch.zeros_like(scores).scatter(1, batch[1], 1.0)
    return binary_cross_entropy_with_logits(scores, goals, reduction="sum"), len(scores)


def thousand_classes(count, width, skew, distance):
    labels = torch.multinomial(1 / torch.arange(1.0, 1001) ** skew, count, replacement=True)
    return distance * torch.randn(1000, width)[labels] + torch.randn(count, width), labels


def rank_four_ratings(count):
    rated = [torch.randint(rows, (count,)) for rows in (1000, 1500)]
    tastes, traits = torch.randn(1000, 4)[rated[0]], torch.randn(1500, 4)[rated[1]]
    return torch.stack(rated, 1), (tastes * traits).sum(1) / 2 + 0.3 * torch.randn(count)


def one_in_a_hundred(count):
    inputs = torch.randn(count, 32)
    risks = torch.tanh(inputs @ torch.randn(32, 8) / 5).sum(1, True) + 0.5 * torch.randn(count, 1)
    return inputs, (risks > risks.quantile(0.99)).float()


def balanced(model, batch):
    weighed = {"pos_weight": torch.tensor(100.0), "reduction": "sum"}
    return binary_cross_entropy_with_logits(model(batch[0]), batch[1], **weighed), len(batch[0])


def dense(*widths, between=nn.ReLU):
    layers = [it for pair in pairwise(widths) for it in (between(), nn.Linear(*pair))]
    return nn.Sequential(*layers[1:])


PROBE = recipe(
    "probe",
    frozen_features,
    model=partial(nn.Linear, WIDTH, CLASSES),
    loss=cross_entropy,
    optimizer=partial(torch.optim.SGD, momentum=0.9),
    learning_rate=0.3,
)
PROBE_ADAM = replace(
    PROBE,
    name="probe-adam",
    optimizer=torch.optim.Adam,
    learning_rate=0.03,
    schedule=lambda spent: 1.0 if spent < 0.1 else 0.1,
)
MUON = recipe(
    "muon",
    ill_conditioned,
    model=two_layers,
    loss=squared_error,
    optimizer=partial(torch.optim.Muon, weight_decay=0, adjust_lr_fn="match_rms_adamw"),
    learning_rate=0.02,
)
STEEP_ADAM = replace(MUON, name="steep-adam", optimizer=torch.optim.Adam, learning_rate=0.003)
BAG = recipe(
    "bag", documents, model=partial(WordCounts, WORDS, 128), loss=cross_entropy, learning_rate=0.01
)
TABLES = recipe(
    "tables", ratings, model=Tables, loss=squared_error, learning_rate=0.03, batch_size=1024
)
PENALISED_TABLES = replace(TABLES, name="penalised-tables", loss=penalised)
STACKED = recipe("stacked", routed, model=Experts, loss=squared_error, learning_rate=0.003)
# Every tenth step has eight samples.
SHORT_BATCH = replace(
    recipe(
        "short-batch",
        noisy_classes,
        model=partial(nn.Linear, 128, 32),
        loss=cross_entropy,
        learning_rate=0.003,
        batch_size=512,
    ),
    samples=9 * 512 + 8,
)
HIDDEN_SHORT_BATCH = replace(
    SHORT_BATCH,
    name="hidden-short-batch",
    model=Gated,
    loss=penalised_gate,
    learning_rate=0.006,
    batch_size=2048,
    samples=19 * 2048 + 2,
)
PADDED_SHORT_BATCH = replace(
    HIDDEN_SHORT_BATCH, name="padded-short-batch", model=Padded, loss=penalised_padding
)
OWN_CLASSES = recipe(
    "own-classes", labelled_noise, model=Site, loss=own_classes, learning_rate=3e-3, batch_size=1024
)
HIDDEN_OWN_CLASSES = recipe(
    "hidden-own-classes",
    partial(labelled_noise, classes=2 * SITES),
    model=RawSite,
    loss=own_classes_and_raw_inputs,
    learning_rate=2e-3,
    batch_size=2048,
    budget=200,
)
# It ends while its loss still falls steeply, so the least loss of pace shows.
UNFINISHED = recipe(
    "unfinished", sums, model=adder, loss=cross_entropy, learning_rate=0.003, batch_size=256
)
STEEPLY_UNFINISHED = recipe(
    "steeply-unfinished",
    partial(sums, modulus=47),
    model=partial(adder, 47),
    loss=cross_entropy,
    learning_rate=0.003,
    batch_size=256,
    budget=450,
)
FIXED_SHARDS = recipe(
    "fixed-shards",
    partial(sums, modulus=23),
    model=partial(FixedShard, 23),
    loss=own_sums,
    optimizer=torch.optim.Adamax,
    learning_rate=0.003,
    budget=140,
)
MUON_GAP = recipe(
    "muon-gap",
    two_strengths,
    model=partial(nn.Linear, 128, 128, bias=False),
    loss=squared_error,
    optimizer=partial(torch.optim.Muon, weight_decay=0, adjust_lr_fn="match_rms_adamw"),
    learning_rate=1.5,
    batch_size=256,
    budget=150,
)
# In these, each step's sum counts for more or less than the last, so feedback cancels less error.
CLIPPED = recipe(
    "clipped",
    swinging,
    model=Regression,
    loss=weighted_error,
    learning_rate=1.2,
    batch_size=256,
    max_grad_norm=1.0,
)
SWINGING = replace(CLIPPED, name="swinging", learning_rate=0.6, max_grad_norm=None)
HARD_CLIPPED = replace(
    CLIPPED,
    name="hard-clipped",
    loss=partial(weighted_error, power=1.5),
    optimizer=partial(torch.optim.Adam, betas=(0.95, 0.95)),
    learning_rate=5.0,
    batch_size=896,
    max_grad_norm=0.1,
)
ALWAYS_CLIPPED = recipe(
    "always-clipped",
    partial(swinging, power=1.2),
    model=Regression,
    loss=partial(weighted_error, power=0.0),
    optimizer=HARD_CLIPPED.optimizer,
    learning_rate=7.0,
    batch_size=896,
    max_grad_norm=0.01,
)
OWN_OUTPUTS = replace(ALWAYS_CLIPPED, name="own-outputs", loss=own_outputs, learning_rate=3.5)
# A constant in its training loss hides how far that rises.
OFFSET_LOSS = replace(OWN_OUTPUTS, name="offset-loss", loss=partial(own_outputs, constant=1000.0))
FIRST_OUTLIER = replace(OWN_OUTPUTS, name="first-outlier", loss=first_is_large)
NOISY_ROWS = replace(
    OWN_OUTPUTS,
    name="noisy-rows",
    model=partial(Regression, 128),
    loss=partial(with_noisy_rows, loss=own_outputs),
)
NOISY_ROWS_AND_OUTLIER = replace(
    NOISY_ROWS, name="noisy-rows-and-outlier", loss=partial(with_noisy_rows, loss=first_is_large)
)
# Nothing in its training pulls back an error in the differences between its sensors' weights.
REPEATED_INPUTS = recipe(
    "repeated-inputs",
    sensors,
    model=partial(nn.Linear, 48, 16, bias=False),
    loss=faulty_when_held_out,
    optimizer=partial(torch.optim.Adam, betas=(0.9, 0.95)),
    learning_rate=0.3,
    batch_size=32,
    budget=1000,
    max_grad_norm=0.1,
)
ONE_RANK_CLIPPED = replace(
    CLIPPED,
    name="one-rank-clipped",
    loss=weighted_on_first_rank,
    learning_rate=2.4,
    max_grad_norm=0.1,
)
SMALL_RUNS = replace(
    SWINGING,
    name="small-runs",
    loss=partial(trimmed_error, divisor=lambda _, step: 1 if step % 15 < 5 else 16),
    learning_rate=1.2,
    batch_size=1024,
)
ONE_RANK_COUNTS = replace(
    SMALL_RUNS,
    name="one-rank-counts",
    loss=partial(trimmed_error, divisor=lambda rank, step: 4 if rank or step % 2 else 1),
    optimizer=HARD_CLIPPED.optimizer,
    learning_rate=5.0,
)
# Its constant rate is 80% of that at which exact training diverges.
NEARLY_UNSTABLE = recipe(
    "nearly-unstable",
    isotropic,
    model=partial(nn.Linear, 128, 128),
    loss=squared_error,
    optimizer=torch.optim.SGD,
    learning_rate=51.2,
    schedule=schedules.constant,
)
# In these, a pod meets some large gradient far less often than the job does.
seldom = partial(recipe, samples=210_000, optimizer=torch.optim.AdamW, budget=400, warm_up_steps=20)
MANY_LABELS = seldom(
    "many-labels", mixtures, model=partial(dense, 64, 192, 300), loss=each_label, learning_rate=5e-3
)
LONG_TAIL = seldom(
    "long-tail",
    partial(thousand_classes, width=32, skew=1, distance=1),
    model=partial(dense, 32, 128, 64, 1000),
    loss=cross_entropy,
    learning_rate=5e-3,
)
SPARSE_RATINGS = seldom(
    "sparse-ratings",
    rank_four_ratings,
    model=partial(Tables, (1000, 1500), 16, 0.05),
    loss=squared_error,
    optimizer=torch.optim.Adam,
    learning_rate=0.025,
    batch_size=512,
)
WIDE_PROBE = seldom(
    "wide-probe",
    partial(thousand_classes, width=48, skew=0, distance=0.8),
    model=partial(nn.Linear, 48, 1000),
    loss=cross_entropy,
    learning_rate=0.01,
)
RARE_POSITIVES = seldom(
    "rare-positives",
    one_in_a_hundred,
    held_out=50_000,
    model=partial(dense, 32, 256, 1, between=nn.GELU),
    loss=balanced,
    learning_rate=2e-3,
    batch_size=64,
    max_grad_norm=1.0,
)

if __name__ == "__main__":
    print(*(f"hard_recipes:{name}" for name, it in globals().items() if isinstance(it, Workload)))
