"""Convolutional networks trained from scratch."""

from functools import partial

from torch import Tensor, nn

from cotune.lab.workloads import glyphs, schedules
from cotune.lab.workloads.optimizers import adam, sgd
from cotune.lab.workloads.text import BYTE_VALUES, next_bytes
from cotune.lab.workloads.workload import Workload, cross_entropy, squared_error

# The batch of `glyphs`, in units of the first, beyond which a higher learning rate stops helping.
SATURATING_ACCUMULATION = 4


class Residual(nn.Sequential):
    def forward(self, stream: Tensor) -> Tensor:
        for layer in self:
            stream = stream + layer(stream)
        return stream


class Transpose(nn.Module):
    def forward(self, stream: Tensor) -> Tensor:
        return stream.mT


def _plain_network() -> nn.Module:
    layers: list[nn.Module] = []
    for before, after in ((1, 32), (32, 64), (64, 128)):
        layers += [
            nn.Conv2d(before, after, 3, stride=2, padding=1),
            nn.GroupNorm(8, after),
            nn.ReLU(),
        ]
    layers.append(nn.Flatten())
    for before, after in ((128 * (glyphs.SIDE // 8) ** 2, 1024), (1024, 512)):
        layers += [nn.Linear(before, after), nn.LayerNorm(after), nn.ReLU()]
    return nn.Sequential(*layers, nn.Linear(512, glyphs.CLASSES))


def _rate_scaling(accumulation: float) -> float:
    return accumulation * (1 + SATURATING_ACCUMULATION) / (accumulation + SATURATING_ACCUMULATION)


def _convolution(before: int, after: int, stride: int = 1) -> nn.Module:
    convolution = nn.Conv2d(before, after, 3, stride, padding=1, bias=False)
    return nn.Sequential(convolution, nn.BatchNorm2d(after), nn.ReLU())


def _residual_network() -> nn.Module:
    return nn.Sequential(
        _convolution(1, 32, stride=2),
        _convolution(32, 64, stride=2),
        _convolution(64, 128, stride=2),
        Residual(_convolution(128, 128)),
        _convolution(128, 256, stride=2),
        Residual(_convolution(256, 256)),
        nn.AdaptiveAvgPool2d(1),
        nn.Flatten(),
        nn.Linear(256, glyphs.CLASSES),
    )


def _autoencoder() -> nn.Module:
    return nn.Sequential(
        nn.Conv2d(1, 64, 8, stride=4, padding=2),
        nn.GELU(),
        nn.Conv2d(64, 256, 2, stride=2),
        Residual(nn.Sequential(nn.GELU(), nn.Conv2d(256, 256, 1))),
        nn.ConvTranspose2d(256, 64, 2, stride=2),
        nn.GELU(),
        nn.ConvTranspose2d(64, 1, 8, stride=4, padding=2),
    )


def _causal_network(width: int) -> nn.Module:
    def block(dilation: int) -> nn.Module:
        past = nn.ZeroPad1d((2 * dilation, 0))
        convolution = nn.Conv1d(width, 2 * width, 3, dilation=dilation)
        layers = nn.LayerNorm(width), Transpose(), past, convolution, Transpose(), nn.GLU()
        return nn.Sequential(*layers)

    return nn.Sequential(
        nn.Embedding(BYTE_VALUES, width),
        Residual(block(1), block(2), block(4)),
        nn.LayerNorm(width),
        nn.Linear(width, BYTE_VALUES),
    )


GLYPHS = Workload(
    name="glyphs",
    model=_plain_network,
    optimizer=sgd,
    loss=cross_entropy,
    batch_size=256,
    learning_rate=0.2,
    rate_scaling=_rate_scaling,
    budget=1400,
    target_loss=0.5,
    final_loss=0.4868,
    **glyphs.characters(held_out=2048),
)
RESNET = Workload(
    name="resnet",
    model=_residual_network,
    optimizer=partial(sgd, nesterov=True, weight_decay=5e-4),
    loss=cross_entropy,
    batch_size=64,
    learning_rate=0.3,
    warm_up_steps=0,
    max_grad_norm=None,
    budget=600,
    schedule=schedules.one_cycle,
    target_loss=1.8,
    final_loss=0.968,
    **glyphs.characters(held_out=1024, wrong_labels=0.1),
)
DENOISER = Workload(
    name="denoiser",
    model=_autoencoder,
    optimizer=adam,
    loss=squared_error,
    batch_size=256,
    learning_rate=1.8e-2,
    max_grad_norm=None,
    budget=250,
    schedule=schedules.cosine,
    target_loss=0.006,
    final_loss=0.005055,
    **glyphs.noisy_and_clean(held_out=512),
)
CONV_LM = Workload(
    name="conv-lm",
    model=partial(_causal_network, 256),
    optimizer=sgd,
    loss=cross_entropy,
    batch_size=2,
    learning_rate=0.15,
    budget=3000,
    schedule=schedules.stable_then_decay,
    target_loss=1.8,
    final_loss=1.525,
    **next_bytes(32),
)
