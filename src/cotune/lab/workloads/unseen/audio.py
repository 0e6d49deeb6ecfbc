"""A diagonal state-space model (S4D) that continues the sound of plucked strings."""

from collections.abc import Sequence
from functools import partial
from math import log, log1p, pi

import torch
from torch import Tensor, nn

from cotune.lab.workloads import schedules
from cotune.lab.workloads.optimizers import adamw
from cotune.lab.workloads.unseen.draws import Draws
from cotune.lab.workloads.workload import Workload, cross_entropy, generated

LENGTH, LEVELS, NOTES, HARMONICS, HISS = 64, 64, 12, 3, 0.01
WIDTH, MODES, LAYERS = 128, 8, 3


def _sounds(samples: Sequence[int]) -> tuple[Tensor, Tensor]:
    """Two fading notes with their overtones, in mu-law levels."""
    draws, time = Draws(samples), torch.arange(LENGTH + 1.0)
    pitches = 0.25 * 2 ** (draws.below(NOTES, 2, 1, 1) / NOTES)
    loudness, phases, fading = draws.uniform(3, 2, HARMONICS, 1).unbind(1)
    overtones = torch.arange(1.0, HARMONICS + 1)[:, None]
    waves = (pitches * overtones * time + 2 * pi * phases).sin() * (-fading * time / 60).exp()
    sound = (0.35 * loudness / overtones * waves).sum((1, 2)) + HISS * draws.normal(LENGTH + 1)
    companded = sound.sign() * (LEVELS * sound.abs().clamp(max=1)).log1p() / log1p(LEVELS)
    levels = ((companded + 1) / 2 * (LEVELS - 1)).round().long()
    return levels[:, :-1], levels[:, 1:]


class StateSpace(nn.Module):
    """Each channel is a few damped oscillators, run as one long causal convolution."""

    def __init__(self) -> None:
        super().__init__()
        self.log_interval = nn.Parameter(torch.empty(WIDTH, 1, 1).uniform_(log(0.01), log(0.3)))
        self.log_damping = nn.Parameter(torch.full((WIDTH, MODES, 1), log(0.5)))
        self.frequency = nn.Parameter(pi * torch.arange(MODES)[:, None].repeat(WIDTH, 1, 1))
        self.readout = nn.Parameter(torch.randn(2, WIDTH, MODES, 1))
        self.skip = nn.Parameter(torch.randn(WIDTH))

    def forward(self, states: Tensor) -> Tensor:
        interval = self.log_interval.exp()
        time = interval * torch.arange(LENGTH)
        angles, (real, imaginary) = self.frequency * time, interval * self.readout
        ringing = real * angles.cos() + imaginary * angles.sin()
        kernel = (ringing * (-self.log_damping.exp() * time).exp()).sum(1)
        spectrum = torch.fft.rfft(states.mT, 2 * LENGTH) * torch.fft.rfft(kernel, 2 * LENGTH)
        filtered: Tensor = torch.fft.irfft(spectrum)[..., :LENGTH].mT
        return self.skip * states + filtered


class Block(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.in_time = nn.Sequential(
            nn.LayerNorm(WIDTH), StateSpace(), nn.GELU(), nn.Linear(WIDTH, 2 * WIDTH), nn.GLU()
        )
        self.in_channels = nn.Sequential(
            nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 2 * WIDTH), nn.GELU(), nn.Linear(2 * WIDTH, WIDTH)
        )

    def forward(self, states: Tensor) -> Tensor:
        for part in (self.in_time, self.in_channels):
            states = states + part(states)
        return states


def _model() -> nn.Module:
    blocks = (Block() for _ in range(LAYERS))
    return nn.Sequential(
        nn.Embedding(LEVELS, WIDTH), *blocks, nn.LayerNorm(WIDTH), nn.Linear(WIDTH, LEVELS)
    )


AUDIO = Workload(
    name="ssm-audio",
    model=_model,
    optimizer=partial(adamw, weight_decay=0.05),
    loss=cross_entropy,
    batch_size=12,
    learning_rate=0.02,
    warm_up_steps=40,
    budget=500,
    schedule=schedules.cosine_to_a_tenth,
    target_loss=2.42,
    final_loss=2.344,
    **generated(_sounds, samples=100_000, held_out=192),
)
