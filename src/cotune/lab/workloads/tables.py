"""Models that are mostly embedding tables, of which a batch touches few rows."""

from functools import partial

import torch
from torch import Tensor, nn

from cotune.lab.workloads import schedules
from cotune.lab.workloads.optimizers import adam, adamw
from cotune.lab.workloads.text import words
from cotune.lab.workloads.workload import Batch, Workload, squared_error, tabled

USERS, ITEMS, TASTES, RATING_ROWS = 30_000, 10_000, 16, 3_000_000
FIELDS, VALUES, FIELD_WIDTH, CLICK_ROWS = 8, 4000, 32, 420_000
VOCABULARY = 8192


def _table(rows: int, width: int) -> nn.Module:
    table = nn.Embedding(rows, width)
    nn.init.normal_(table.weight, std=0.05)
    return table


class DotProduct(nn.Module):
    def __init__(self, left: int, right: int, width: int) -> None:
        super().__init__()
        self.left, self.right = _table(left, width), _table(right, width)

    def forward(self, pairs: Tensor) -> Tensor:
        scores: Tensor = (self.left(pairs[:, 0]) * self.right(pairs[:, 1])).sum(1)
        return scores


class ClickModel(nn.Sequential):
    def __init__(self) -> None:
        super().__init__(
            _table(FIELDS * VALUES, FIELD_WIDTH),
            nn.Flatten(),
            nn.Linear(FIELDS * FIELD_WIDTH, 512),
            nn.ReLU(),
            nn.Linear(512, 256),
            nn.ReLU(),
            nn.Linear(256, 1),
            nn.Flatten(0),
        )


def _popular(values: int, rows: int, skew: float, random: torch.Generator) -> Tensor:
    """Draws by Zipf's law, with the popular values scattered over the table."""
    weights = (1.0 + torch.randperm(values, generator=random)) ** -skew
    return torch.multinomial(weights, rows, replacement=True, generator=random)


def _ratings() -> tuple[Tensor, Tensor]:
    """How well a user's hidden tastes match an item's, with noise."""
    random = torch.Generator().manual_seed(0)
    pairs = torch.stack([_popular(size, RATING_ROWS, 0.7, random) for size in (USERS, ITEMS)], 1)
    users, items = (torch.randn(size, TASTES, generator=random) for size in (USERS, ITEMS))
    strengths = nn.functional.normalize(torch.arange(1.0, TASTES + 1) ** -0.5, dim=0)
    match = [(users[part[:, 0]] * items[part[:, 1]]) @ strengths for part in pairs.chunk(64)]
    return pairs, torch.cat(match) + 0.3 * torch.randn(RATING_ROWS, generator=random)


def _clicks() -> tuple[Tensor, Tensor]:
    """A click's odds follow from each field's value, and from neighbouring fields' together."""
    random = torch.Generator().manual_seed(0)
    fields = [field * VALUES + _popular(VALUES, CLICK_ROWS, 1.0, random) for field in range(FIELDS)]
    values = torch.stack(fields, 1)
    alone, together = torch.randn(2, FIELDS * VALUES, generator=random)[:, values]
    odds = (alone + together * together.roll(1, 1)).sum(1) * 0.7 - 1
    return values, torch.bernoulli(odds.sigmoid(), generator=random)


def _word_pairs() -> tuple[Tensor, Tensor]:
    """Words that stand up to two apart, and as many pairs that are matched at random."""
    stream, random = words(VOCABULARY, rb"[A-Za-z]+"), torch.Generator().manual_seed(0)
    near = torch.cat([torch.stack([stream[:-gap], stream[gap:]], 1) for gap in (1, 2)])
    apart = torch.stack([near[:, 0], near[torch.randperm(len(near), generator=random), 1]], 1)
    return torch.cat([near, apart]), torch.cat([torch.ones(len(near)), torch.zeros(len(near))])


def _log_loss(model: nn.Module, batch: Batch) -> tuple[Tensor, int]:
    inputs, labels = batch
    loss = nn.functional.binary_cross_entropy_with_logits(model(inputs), labels, reduction="sum")
    return loss, len(labels)


RATINGS = Workload(
    name="ratings",
    model=partial(DotProduct, USERS, ITEMS, 64),
    optimizer=partial(adamw, weight_decay=0.1),
    loss=squared_error,
    batch_size=4096,
    learning_rate=2e-2,
    max_grad_norm=None,
    budget=1200,
    schedule=schedules.linear,
    target_loss=0.33,
    final_loss=0.2063,
    **tabled(_ratings, samples=RATING_ROWS - 32_768, held_out=32_768),
)
CLICKS = Workload(
    name="clicks",
    model=ClickModel,
    optimizer=partial(torch.optim.Adagrad, eps=1e-4),
    loss=_log_loss,
    batch_size=128,
    learning_rate=0.03,
    max_grad_norm=None,
    budget=3000,
    target_loss=0.55,
    final_loss=0.5008,
    **tabled(_clicks, samples=CLICK_ROWS - 16_384, held_out=16_384),
)
SKIP_GRAM = Workload(
    name="skip-gram",
    model=partial(DotProduct, VOCABULARY, VOCABULARY, 256),
    optimizer=adam,
    loss=_log_loss,
    batch_size=512,
    learning_rate=3e-3,
    max_grad_norm=None,
    budget=1200,
    target_loss=0.635,
    final_loss=0.6155,
    **tabled(_word_pairs, samples=1_000_000, held_out=16_384),
)
