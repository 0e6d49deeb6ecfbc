"""A sparse mixture of experts that continues texts in several made-up dialects."""

from functools import partial

import torch
from torch import Tensor, nn

from cotune.lab.workloads import schedules
from cotune.lab.workloads.optimizers import adamw
from cotune.lab.workloads.workload import Batch, Workload, cross_entropy, tabled

TEXTS, LENGTH, SYMBOLS, DIALECTS, CLASSES = 40_000, 32, 96, 4, 6
WIDTH, LAYERS, EXPERTS, CHOSEN, REACH = 96, 2, 8, 2, 4
BALANCING = 0.01


def _texts() -> tuple[Tensor, Tensor, Tensor]:
    """A symbol depends on the dialect, on the last symbol, and on the class of the one before."""
    random = torch.Generator().manual_seed(0)
    shapes = (1, 1), (DIALECTS, 1), (1, CLASSES), (DIALECTS, CLASSES)
    effects = [torch.randn(*shape, SYMBOLS, SYMBOLS, generator=random) for shape in shapes]
    odds = (1.6 * sum(effects[1:], effects[0])).softmax(3).cumsum(3)
    dialects = torch.randint(DIALECTS, (TEXTS,), generator=random)
    symbols = list(torch.randint(SYMBOLS, (2, TEXTS), generator=random))
    for draw in torch.rand(LENGTH, TEXTS, 1, generator=random):
        bounds = odds[dialects, symbols[-2] % CLASSES, symbols[-1]]
        symbols.append(torch.searchsorted(bounds, draw)[:, 0].clamp(max=SYMBOLS - 1))
    texts = torch.stack(symbols[1:], 1)
    return dialects, texts[:, :-1], texts[:, 1:]


class Layer(nn.Module):
    """A short causal convolution, and then each token's two experts."""

    def __init__(self) -> None:
        super().__init__()
        self.mixing_norm, self.routing_norm = nn.RMSNorm(WIDTH), nn.RMSNorm(WIDTH)
        self.mixing = nn.Conv1d(WIDTH, WIDTH, REACH, padding=REACH - 1)
        self.router = nn.Linear(WIDTH, EXPERTS, bias=False)
        self.experts = nn.ModuleList(
            nn.Sequential(nn.Linear(WIDTH, 4 * WIDTH), nn.SiLU(), nn.Linear(4 * WIDTH, WIDTH))
            for _ in range(EXPERTS)
        )

    def forward(self, states: Tensor) -> tuple[Tensor, Tensor]:
        """Also gives the Switch Transformer's penalty for uneven routing."""
        states = states + self.mixing(self.mixing_norm(states).mT)[..., : states.shape[1]].mT
        tokens = self.routing_norm(states).flatten(0, 1)
        shares = self.router(tokens).softmax(1)
        gates, chosen = shares.topk(CHOSEN)
        gates, change = gates / gates.sum(1, keepdim=True), torch.zeros_like(tokens)
        for number, expert in enumerate(self.experts):
            rows, places = torch.where(chosen == number)
            change.index_add_(0, rows, expert(tokens[rows]) * gates[rows, places, None])
        loads = chosen.flatten().bincount(minlength=EXPERTS) / chosen.numel()
        return states + change.view_as(states), EXPERTS * loads @ shares.mean(0)


class Mixture(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.dialects, self.symbols = nn.Embedding(DIALECTS, WIDTH), nn.Embedding(SYMBOLS, WIDTH)
        self.layers = nn.ModuleList(Layer() for _ in range(LAYERS))
        self.head = nn.Sequential(nn.RMSNorm(WIDTH), nn.Linear(WIDTH, SYMBOLS, bias=False))

    def forward(self, dialects: Tensor, symbols: Tensor) -> tuple[Tensor, Tensor]:
        states, imbalance = (
            self.symbols(symbols) + self.dialects(dialects)[:, None],
            torch.zeros(()),
        )
        for layer in self.layers:
            states, penalty = layer(states)
            imbalance = imbalance + penalty
        return self.head(states), imbalance


def _balanced_loss(model: nn.Module, batch: Batch) -> tuple[Tensor, int]:
    dialects, symbols, following = batch
    logits, imbalance = model(dialects, symbols)
    loss, count = cross_entropy(nn.Identity(), (logits, following))
    return loss + model.training * BALANCING * imbalance * count, count


MIXTURE = Workload(
    name="experts-lm",
    model=Mixture,
    optimizer=partial(adamw, betas=(0.9, 0.95), weight_decay=0.1),
    loss=_balanced_loss,
    batch_size=32,
    learning_rate=8e-3,
    budget=800,
    schedule=schedules.stable_then_decay,
    target_loss=2.35,
    final_loss=2.121,
    **tabled(_texts, samples=TEXTS - 1024, held_out=1024),
)
