"""A recommender that attends over a shopper's session, and scores every item as the next."""

from functools import partial

import torch
from torch import Tensor, nn

from cotune.lab.workloads import schedules
from cotune.lab.workloads.workload import Workload, cross_entropy, tabled

SESSIONS, HISTORY, AISLES, SHELF = 600_000, 12, 60, 100
ITEMS, WIDTH, HIDDEN = AISLES * SHELF, 64, 256
# How often a shopper next views what goes with the last item, and how often browses anywhere.
FOLLOWING, STRAYING = 0.3, 0.1


def _sessions() -> tuple[Tensor, Tensor]:
    """A shopper keeps to two aisles, whose items are as unevenly popular as the aisles are."""
    random = torch.Generator().manual_seed(0)

    def popular(choices: int) -> Tensor:
        return torch.multinomial(
            1 / torch.arange(3.0, choices + 3), SESSIONS, True, generator=random
        )

    numbers = torch.randperm(ITEMS, generator=random)
    companions = torch.randint(ITEMS, (ITEMS,), generator=random)
    usual, other = popular(AISLES), popular(AISLES)
    viewed = [usual * SHELF + popular(SHELF)]
    for habit, whim, move in torch.rand(HISTORY, 3, SESSIONS, generator=random):
        aisles = usual.where(habit < 0.7, other).where(whim > STRAYING, popular(AISLES))
        viewed.append(
            companions[viewed[-1]].where(move < FOLLOWING, aisles * SHELF + popular(SHELF))
        )
    items = numbers[torch.stack(viewed, 1)]
    return items[:, :-1], items[:, -1]


class Recommender(nn.Module):
    """The last item asks which earlier ones matter, as in STAMP."""

    def __init__(self) -> None:
        super().__init__()
        self.items = nn.Embedding(ITEMS, WIDTH)
        nn.init.normal_(self.items.weight, std=0.05)
        self.keys, self.query = nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, WIDTH, bias=False)
        self.attention = nn.Sequential(nn.Tanh(), nn.Linear(WIDTH, 1, bias=False), nn.Softmax(1))
        self.scores = nn.Sequential(
            nn.Linear(2 * WIDTH, HIDDEN),
            nn.ReLU(),
            nn.Linear(HIDDEN, WIDTH),
            nn.LayerNorm(WIDTH),
            nn.Linear(WIDTH, ITEMS),
        )

    def forward(self, history: Tensor) -> Tensor:
        viewed = self.items(history)
        shares = self.attention(self.keys(viewed) + self.query(viewed[:, -1:]))
        logits: Tensor = self.scores(torch.cat([(shares * viewed).sum(1), viewed[:, -1]], 1))
        return logits


NEXT_ITEM = Workload(
    name="next-item",
    model=Recommender,
    optimizer=partial(torch.optim.Adagrad, eps=1e-8),
    loss=cross_entropy,
    batch_size=576,
    learning_rate=0.07,
    warm_up_steps=20,
    max_grad_norm=None,
    budget=500,
    schedule=schedules.stable_then_decay,
    target_loss=6.05,
    final_loss=5.742,
    **tabled(_sessions, samples=SESSIONS - 8192, held_out=8192),
)
