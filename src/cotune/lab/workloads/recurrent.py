"""Recurrent networks trained from scratch."""

from functools import partial

import torch
from torch import Tensor, nn

from cotune.lab.workloads import schedules
from cotune.lab.workloads.optimizers import adam, sgd
from cotune.lab.workloads.text import BYTE_VALUES, next_bytes, next_tokens, words
from cotune.lab.workloads.workload import Workload, cross_entropy, squared_error, tabled

VOCABULARY = 4096
WAVES, TICKS, CHANNELS, TONES = 80_000, 16, 8, 4


class Outputs(nn.Module):
    """A recurrent layer without its last state."""

    def __init__(self, layer: nn.RNNBase) -> None:
        super().__init__()
        self.layer = layer

    def forward(self, inputs: Tensor) -> Tensor:
        outputs: Tensor = self.layer(inputs)[0]
        return outputs


def _language_model(vocabulary: int, embedding: int, width: int) -> nn.Module:
    layer = Outputs(nn.LSTM(embedding, width, batch_first=True))
    return nn.Sequential(nn.Embedding(vocabulary, embedding), layer, nn.Linear(width, vocabulary))


def _waves() -> tuple[Tensor, Tensor]:
    """Noisy sensors that each hear a fixed mix of tones, and their readings one tick later."""
    random = torch.Generator().manual_seed(0)
    pitch, phase, volume = torch.rand(3, WAVES, 1, TONES, generator=random)
    tones = (0.5 + volume) * torch.sin(2 * pitch * torch.arange(TICKS + 1)[:, None] + 6.3 * phase)
    heard = (tones @ torch.randn(TONES, CHANNELS, generator=random) / TONES**0.5).tanh()
    readings = heard + 0.05 * torch.randn(heard.shape, generator=random)
    return readings[:, :-1], readings[:, 1:]


LSTM_LM = Workload(
    name="lstm-lm",
    model=partial(_language_model, BYTE_VALUES, 64, 384),
    optimizer=partial(torch.optim.RMSprop, alpha=0.95),
    loss=cross_entropy,
    batch_size=16,
    learning_rate=9e-3,
    budget=700,
    target_loss=1.6,
    final_loss=1.425,
    **next_bytes(32),
)
LSTM_WORDS = Workload(
    name="lstm-words",
    model=partial(_language_model, VOCABULARY, 256, 256),
    optimizer=partial(sgd, momentum=0.0),
    loss=cross_entropy,
    batch_size=16,
    learning_rate=20.0,
    max_grad_norm=0.25,
    budget=800,
    schedule=schedules.linear,
    target_loss=3.6,
    final_loss=3.343,
    **tabled(lambda: next_tokens(words(VOCABULARY), 16), samples=40_000, held_out=256),
)
GRU_WAVES = Workload(
    name="gru-waves",
    model=lambda: nn.Sequential(
        Outputs(nn.GRU(CHANNELS, 256, batch_first=True)), nn.Linear(256, CHANNELS)
    ),
    optimizer=adam,
    loss=squared_error,
    batch_size=256,
    learning_rate=4.5e-2,
    budget=300,
    schedule=schedules.one_cycle,
    warm_up_steps=0,
    target_loss=0.045,
    final_loss=0.0366,
    **tabled(_waves, samples=WAVES - 1024, held_out=1024),
)
