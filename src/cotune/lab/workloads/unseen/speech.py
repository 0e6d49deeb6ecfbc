"""Separable convolutions with BatchNorm (QuartzNet) that transcribe made-up speech, by CTC."""

from collections.abc import Sequence
from functools import cache, partial

import torch
from torch import Tensor, nn

from cotune.lab.workloads import schedules
from cotune.lab.workloads.optimizers import adam
from cotune.lab.workloads.unseen.draws import Draws
from cotune.lab.workloads.workload import Batch, Workload, generated

FRAMES, BANDS, PHONES, FORMANTS, NOISE = 48, 40, 30, 3, 0.5
SHORTEST, LONGEST = 4, 8
# The share of a transcript's phones that are drawn at random.
SLIPS = 0.06
WIDTH, KERNELS = 192, (5, 5, 7)


@cache
def _formants() -> Tensor:
    return torch.rand(PHONES, FORMANTS, generator=torch.Generator().manual_seed(0))


def _utterances(samples: Sequence[int]) -> tuple[Tensor, Tensor, Tensor]:
    """Formants glide from one phone to the next, and each speaker shifts them all."""
    draws, most = Draws(samples), FRAMES // SHORTEST
    phones = (1 + draws.below(PHONES - 1, most)).cumsum(1) % PHONES
    ends = (SHORTEST + draws.below(LONGEST - SHORTEST + 1, most)).cumsum(1)
    lengths, places = (ends <= FRAMES).sum(1), (ends[..., None] <= torch.arange(FRAMES)).sum(1)
    formants = _formants()[phones.gather(1, places)].mT
    formants = nn.functional.avg_pool1d(formants, 3, 1, 1, count_include_pad=False)
    formants = formants * (0.85 + 0.15 * draws.uniform(1, 1)) + 0.1 * draws.uniform(1, 1)
    distances = (formants[:, :, None] - torch.linspace(0, 1, BANDS)[:, None]) / 0.04
    voice = (1 / (1 + distances**2)).sum(1) * (places < lengths[:, None])[:, None]
    written = phones.where(draws.uniform(most) > SLIPS, draws.below(PHONES, most))
    return voice + NOISE * draws.normal(BANDS, FRAMES), 1 + written, lengths


def _separable(inputs: int, kernel: int, stride: int = 1) -> nn.Module:
    return nn.Sequential(
        nn.Conv1d(inputs, inputs, kernel, stride, kernel // 2, groups=inputs, bias=False),
        nn.Conv1d(inputs, WIDTH, 1, bias=False),
        nn.BatchNorm1d(WIDTH),
    )


class Block(nn.Module):
    def __init__(self, kernel: int) -> None:
        super().__init__()
        self.change = nn.Sequential(_separable(WIDTH, kernel), nn.ReLU(), _separable(WIDTH, kernel))

    def forward(self, states: Tensor) -> Tensor:
        return torch.relu(states + self.change(states))


def _model() -> nn.Module:
    return nn.Sequential(
        _separable(BANDS, 5, stride=2),
        nn.ReLU(),
        *map(Block, KERNELS),
        nn.Conv1d(WIDTH, 2 * WIDTH, 1, bias=False),
        nn.BatchNorm1d(2 * WIDTH),
        nn.ReLU(),
        nn.Conv1d(2 * WIDTH, 1 + PHONES, 1),
        nn.LogSoftmax(1),
    )


def _ctc(model: nn.Module, batch: Batch) -> tuple[Tensor, int]:
    spectra, phones, lengths = batch
    odds = model(spectra).permute(2, 0, 1)
    frames = torch.full_like(lengths, len(odds))
    loss = nn.functional.ctc_loss(odds, phones, frames, lengths, reduction="sum")
    return loss, int(lengths.sum())


SPEECH = Workload(
    name="ctc-speech",
    model=_model,
    optimizer=partial(adam, betas=(0.9, 0.98), weight_decay=1e-6),
    loss=_ctc,
    batch_size=24,
    learning_rate=0.032,
    warm_up_steps=60,
    max_grad_norm=5.0,
    budget=500,
    schedule=schedules.quadratic,
    target_loss=1.0,
    final_loss=0.8869,
    **generated(_utterances, samples=100_000, held_out=1536),
)
