"""A policy that clones a robot arm's demonstrations, by flow matching over whole motions."""

from collections.abc import Sequence
from functools import partial
from math import pi

import torch
from torch import Tensor, nn

from cotune.lab.workloads import schedules
from cotune.lab.workloads.optimizers import adamw
from cotune.lab.workloads.unseen.draws import Draws
from cotune.lab.workloads.workload import Batch, Workload, generated

WAYPOINTS, JOINTS, OBSERVED, TREMOR = 16, 3, 6, 0.05
MOTION = WAYPOINTS * JOINTS
WIDTH, CONDITION, OCTAVES, BLOCKS = 256, 128, 8, 3


def _demonstrations(samples: Sequence[int]) -> tuple[Tensor, ...]:
    """The hand swerves to either side of an obstacle. The flow's noise and time come with each."""
    draws, along = Draws(samples), torch.linspace(0, 1, WAYPOINTS)
    observed = 2 * draws.uniform(OBSERVED) - 1
    start_x, start_y, goal_x, goal_y, place, size = observed[..., None].unbind(1)
    start, goal = torch.complex(start_x / 2 + 1, start_y), torch.complex(goal_x / 2 + 1, goal_y)
    side = (draws.uniform(1) - 0.5).sign()
    swerve = side * (0.3 + 0.15 * size) * (pi * along ** (1.6**place)).sin()
    hand = start + (goal - start) * (along**2 * (3 - 2 * along) + 1j * swerve)
    elbow = (hand.abs() ** 2 / 2 - 1).clamp(-1, 1).acos()
    shoulder = hand.angle() - elbow / 2
    wrist = (goal - start).sgn().imag - shoulder - elbow
    motion = 2 * torch.cat([shoulder + 1, elbow - 2, wrist + 1], 1) + TREMOR * draws.normal(MOTION)
    return observed, motion, draws.normal(MOTION), draws.uniform(1)


class Block(nn.Module):
    """The condition scales, shifts and gates it, and it begins as the identity (adaLN-Zero)."""

    def __init__(self) -> None:
        super().__init__()
        self.modulation = nn.Linear(CONDITION, 3 * WIDTH)
        for weight in self.modulation.parameters():
            nn.init.zeros_(weight)
        self.change = nn.Sequential(
            nn.Linear(WIDTH, 4 * WIDTH), nn.GELU(), nn.Linear(4 * WIDTH, WIDTH)
        )

    def forward(self, states: Tensor, condition: Tensor) -> Tensor:
        scale, shift, gate = self.modulation(condition).chunk(3, 1)
        normal = nn.functional.layer_norm(states, (WIDTH,))
        change: Tensor = gate * self.change(normal * (1 + scale) + shift)
        return states + change


class Policy(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.condition = nn.Sequential(
            nn.Linear(OBSERVED + 2 * OCTAVES, CONDITION),
            nn.SiLU(),
            nn.Linear(CONDITION, CONDITION),
            nn.SiLU(),
        )
        self.entry, self.exit = nn.Linear(MOTION, WIDTH), nn.Linear(WIDTH, MOTION)
        self.blocks = nn.ModuleList(Block() for _ in range(BLOCKS))

    def forward(self, observed: Tensor, motion: Tensor, time: Tensor) -> Tensor:
        angles = time * 2 ** torch.arange(OCTAVES)
        condition = self.condition(torch.cat([observed, angles.sin(), angles.cos()], 1))
        states = self.entry(motion)
        for block in self.blocks:
            states = block(states, condition)
        velocity: Tensor = self.exit(states)
        return velocity


def _flow_matching(model: nn.Module, batch: Batch) -> tuple[Tensor, int]:
    observed, motion, noise, time = batch
    velocity = model(observed, noise.lerp(motion, time), time)
    return nn.functional.mse_loss(velocity, motion - noise, reduction="sum"), motion.numel()


POLICY = Workload(
    name="flow-policy",
    model=Policy,
    optimizer=partial(adamw, betas=(0.95, 0.999), weight_decay=1e-6),
    loss=_flow_matching,
    batch_size=192,
    learning_rate=6e-3,
    warm_up_steps=50,
    max_grad_norm=None,
    budget=500,
    schedule=schedules.cosine,
    target_loss=0.26,
    final_loss=0.2049,
    **generated(_demonstrations, samples=1_000_000, held_out=4096),
)
