"""A deep and cross network that predicts quantiles of a delivery's time from a table."""

from functools import partial

import torch
from torch import Tensor, nn

from cotune.lab.workloads import schedules
from cotune.lab.workloads.workload import Batch, Workload, tabled

ROWS, MEASURES = 500_000, 16
# How many values each categorical column has, from a weekday to a customer.
COLUMNS = (7, 24, 40, 150, 600, 2500, 12_000)
EMBEDDING, HIDDEN, CROSSINGS = 24, 512, 3
WIDTH = len(COLUMNS) * EMBEDDING + MEASURES
QUANTILES = (0.1, 0.5, 0.9)


def _deliveries() -> tuple[Tensor, Tensor, Tensor]:
    """Each column adds a delay, and scales the effect of some measures. The noise is skewed."""
    random = torch.Generator().manual_seed(0)
    measures = torch.randn(ROWS, MEASURES, generator=random)
    effects = (measures @ torch.randn(MEASURES, len(COLUMNS), generator=random) / 3).sin()
    columns, delays = [], torch.zeros(ROWS)
    for values, effect in zip(COLUMNS, effects.T, strict=True):
        columns.append((values ** torch.rand(ROWS, generator=random)).long() - 1)
        added, scaling = torch.randn(2, values, generator=random)[:, columns[-1]]
        delays += 0.3 * added + 0.4 * scaling * effect
    lateness = torch.empty(ROWS).exponential_(generator=random) * 0.4 * measures[:, 0].sigmoid()
    return torch.stack(columns, 1), measures, delays + lateness


class DeepAndCross(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.tables = nn.ModuleList(nn.Embedding(values, EMBEDDING) for values in COLUMNS)
        for table in self.tables.parameters():
            nn.init.normal_(table, std=0.05)
        self.crossings = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(CROSSINGS))
        self.deep = nn.Sequential(
            nn.Linear(WIDTH, HIDDEN),
            nn.ReLU(),
            nn.Linear(HIDDEN, HIDDEN),
            nn.ReLU(),
            nn.Linear(HIDDEN, len(QUANTILES)),
        )

    def forward(self, categories: Tensor, measures: Tensor) -> Tensor:
        embedded = (table(column) for table, column in zip(self.tables, categories.T, strict=True))
        crossed = row = torch.cat([*embedded, measures], 1)
        for crossing in self.crossings:
            crossed = crossed + row * crossing(crossed)
        quantiles: Tensor = self.deep(crossed)
        return quantiles


def _pinball(model: nn.Module, batch: Batch) -> tuple[Tensor, int]:
    categories, measures, delays = batch
    errors = delays[:, None] - model(categories, measures)
    return (errors * (torch.tensor(QUANTILES) - (errors < 0).float())).sum(), len(delays)


DELIVERIES = Workload(
    name="deliveries",
    model=DeepAndCross,
    optimizer=partial(torch.optim.RMSprop, alpha=0.9, eps=1e-7),
    loss=_pinball,
    batch_size=1024,
    learning_rate=6e-3,
    max_grad_norm=None,
    budget=600,
    schedule=schedules.two_drops,
    target_loss=0.33,
    final_loss=0.2273,
    **tabled(_deliveries, samples=ROWS - 16_384, held_out=16_384),
)
