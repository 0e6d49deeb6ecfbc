"""A convolutional variational autoencoder of pen strokes in black and white."""

from collections.abc import Sequence

import torch
from torch import Tensor, nn

from cotune.lab.workloads import schedules
from cotune.lab.workloads.unseen.draws import Draws
from cotune.lab.workloads.workload import Batch, Workload, generated

SIDE, STROKES, DOTS = 24, 2, 16
CHANNELS, HIDDEN, LATENT = (32, 64), 256, 20
MAPS = CHANNELS[1], SIDE // 4, SIDE // 4
FLAT = MAPS[0] * MAPS[1] * MAPS[2]


def _drawings(samples: Sequence[int]) -> tuple[Tensor, Tensor]:
    """Bézier curves, inked at random by their darkness. The latent's noise comes with each."""
    draws, along = Draws(samples), torch.linspace(0, 1, DOTS)[:, None]
    first, bend, last = (0.1 + 0.8 * draws.uniform(3, 2, STROKES, 1, 1)).unbind(1)
    dots = first.lerp(bend, along).lerp(bend.lerp(last, along), along).flatten(2, 3)
    pen = 0.03 + 0.02 * draws.uniform(1, 1, 1)
    across, down = (1 / (1 + ((dots - torch.linspace(0, 1, SIDE)) / pen) ** 4)).unbind(1)
    inked = draws.uniform(SIDE, SIDE) < 1 - (-down.mT @ across).exp()
    return inked[:, None].float(), draws.normal(LATENT)


class Autoencoder(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.encoder = nn.Sequential(
            nn.Conv2d(1, CHANNELS[0], 4, 2, 1),
            nn.ELU(),
            nn.Conv2d(CHANNELS[0], CHANNELS[1], 4, 2, 1),
            nn.ELU(),
            nn.Flatten(),
            nn.Linear(FLAT, HIDDEN),
            nn.ELU(),
            nn.Linear(HIDDEN, 2 * LATENT),
        )
        self.decoder = nn.Sequential(
            nn.Linear(LATENT, HIDDEN),
            nn.ELU(),
            nn.Linear(HIDDEN, FLAT),
            nn.ELU(),
            nn.Unflatten(1, MAPS),
            nn.ConvTranspose2d(CHANNELS[1], CHANNELS[0], 4, 2, 1),
            nn.ELU(),
            nn.ConvTranspose2d(CHANNELS[0], 1, 4, 2, 1),
        )

    def forward(self, images: Tensor, noise: Tensor) -> tuple[Tensor, Tensor]:
        """Each pixel's logit, and the posterior's divergence from the prior."""
        mean, log_variance = self.encoder(images).chunk(2, 1)
        divergence = (mean**2 + log_variance.exp() - log_variance - 1).sum() / 2
        return self.decoder(mean + noise * (log_variance / 2).exp()), divergence


def _negative_elbo(model: nn.Module, batch: Batch) -> tuple[Tensor, int]:
    """In nats a pixel."""
    images, noise = batch
    logits, divergence = model(images, noise)
    error = nn.functional.binary_cross_entropy_with_logits(logits, images, reduction="sum")
    return error + divergence, images.numel()


DRAWINGS = Workload(
    name="vae-strokes",
    model=Autoencoder,
    optimizer=torch.optim.Adamax,
    loss=_negative_elbo,
    batch_size=72,
    learning_rate=0.024,
    max_grad_norm=0.5,
    budget=500,
    schedule=schedules.hold_then_exponential,
    target_loss=0.19,
    final_loss=0.1794,
    **generated(_drawings, samples=200_000, held_out=1024),
)
