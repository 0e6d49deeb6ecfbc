"""A graph network that predicts each atom's charge in made-up molecules."""

from functools import partial

import torch
from torch import Tensor, nn

from cotune.lab.workloads import schedules
from cotune.lab.workloads.optimizers import sgd
from cotune.lab.workloads.workload import Batch, Workload, tabled

MOLECULES, ATOMS, ELEMENTS, RINGS = 70_000, 16, 32, 2
WIDTH, LAYERS = 160, 4


def _molecules() -> tuple[Tensor, Tensor, Tensor]:
    """Trees with rings closed at random. Charge flows along bonds, and neighbours screen it."""
    random = torch.Generator().manual_seed(0)
    elements = torch.randint(ELEMENTS, (MOLECULES, ATOMS), generator=random)
    later = torch.arange(1, ATOMS).expand(MOLECULES, -1)
    earlier = (later - 1 - torch.randint(3, later.shape, generator=random)).clamp(min=0)
    closing = torch.randint(ATOMS, (2, MOLECULES, RINGS), generator=random)
    bonds = torch.zeros(MOLECULES, ATOMS, ATOMS, dtype=torch.bool)
    ends = torch.cat([torch.stack([later, earlier]), closing], 2)
    bonds[torch.arange(MOLECULES)[:, None], ends[0], ends[1]] = True
    bonds = (bonds | bonds.mT) & ~torch.eye(ATOMS, dtype=torch.bool)
    pull = torch.randn(ELEMENTS, ELEMENTS, generator=random)
    flows = ((pull - pull.T)[elements[:, :, None], elements[:, None, :]] * bonds).sum(2) / 2
    softness = torch.randn(ELEMENTS, generator=random)[elements]
    screened = (flows.tanh()[:, None, :] * bonds).sum(2) * softness / 2
    return elements, bonds, flows + screened + 0.15 * torch.randn(flows.shape, generator=random)


class Convolution(nn.Module):
    """An atom is updated from itself and the sum of its neighbours."""

    def __init__(self) -> None:
        super().__init__()
        self.norm = nn.LayerNorm(WIDTH)
        self.update = nn.Sequential(
            nn.Linear(2 * WIDTH, 2 * WIDTH), nn.ReLU(), nn.Linear(2 * WIDTH, WIDTH)
        )

    def forward(self, atoms: Tensor, bonds: Tensor) -> Tensor:
        own = self.norm(atoms)
        change: Tensor = self.update(torch.cat([own, bonds @ own], 2))
        return atoms + change


class GraphNetwork(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.elements = nn.Embedding(ELEMENTS, WIDTH)
        self.layers = nn.ModuleList(Convolution() for _ in range(LAYERS))
        self.head = nn.Sequential(nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 1), nn.Flatten(1))

    def forward(self, elements: Tensor, bonds: Tensor) -> Tensor:
        atoms, bonds = self.elements(elements), bonds.float()
        for layer in self.layers:
            atoms = layer(atoms, bonds)
        charges: Tensor = self.head(atoms)
        return charges


def _absolute_error(model: nn.Module, batch: Batch) -> tuple[Tensor, int]:
    elements, bonds, charges = batch
    return (model(elements, bonds) - charges).abs().sum(), charges.numel()


CHARGES = Workload(
    name="graph-charges",
    model=GraphNetwork,
    optimizer=partial(sgd, weight_decay=1e-4),
    loss=_absolute_error,
    batch_size=64,
    learning_rate=0.25,
    budget=700,
    schedule=schedules.cosine,
    target_loss=0.22,
    final_loss=0.1645,
    **tabled(_molecules, samples=MOLECULES - 1024, held_out=1024),
)
