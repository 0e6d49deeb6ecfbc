"""Two models for `step.py --model step_models:MIXER`, or `DECODER`. Nothing was tuned for them."""

import torch
from torch import nn
from torch.nn import functional

from cotune.lab.workloads.workload import Workload

PATCHES, CHANNELS, CLASSES = 49, 128, 10
WIDTH, HEADS, WORDS, CONTEXT = 512, 8, 16_000, 128
SAMPLES = 1024


def perceptron(width, hidden):
    return nn.Sequential(nn.Linear(width, hidden), nn.GELU(), nn.Linear(hidden, width))


class MixerBlock(nn.Module):
    def __init__(self):
        super().__init__()
        self.norm, self.across = nn.LayerNorm(CHANNELS), perceptron(PATCHES, 64)
        self.within = nn.Sequential(nn.LayerNorm(CHANNELS), perceptron(CHANNELS, 4 * CHANNELS))

    def forward(self, patches):
        patches = patches + self.across(self.norm(patches).mT).mT
        return patches + self.within(patches)


class DecoderBlock(nn.Module):
    def __init__(self):
        super().__init__()
        self.attend = nn.Sequential(nn.RMSNorm(WIDTH), nn.Linear(WIDTH, 3 * WIDTH, bias=False))
        self.gate = nn.Sequential(nn.RMSNorm(WIDTH), nn.Linear(WIDTH, 6 * WIDTH, bias=False))
        self.mix = nn.Linear(WIDTH, WIDTH, bias=False)
        self.down = nn.Linear(3 * WIDTH, WIDTH, bias=False)

    def forward(self, stream):
        heads = self.attend(stream).unflatten(-1, (3, HEADS, -1)).permute(2, 0, 3, 1, 4)
        attended = functional.scaled_dot_product_attention(*heads, is_causal=True)
        stream = stream + self.mix(attended.transpose(1, 2).flatten(2))
        gate, value = self.gate(stream).chunk(2, -1)
        return stream + self.down(functional.silu(gate) * value)


def mixer():
    blocks = (MixerBlock() for _ in range(4))
    return nn.Sequential(nn.Linear(16, CHANNELS), *blocks, nn.Linear(CHANNELS, CLASSES))


def decoder():
    blocks = (DecoderBlock() for _ in range(10))
    last = nn.RMSNorm(WIDTH), nn.Linear(WIDTH, WORDS, bias=False)
    return nn.Sequential(nn.Embedding(WORDS, WIDTH), *blocks, *last)


def mixer_loss(model, images):
    labels = images.mean(1)[:, :CLASSES].argmax(1)
    return functional.cross_entropy(model(images).mean(1), labels, reduction="sum"), len(labels)


def decoder_loss(model, text):
    logits, labels = model(text[:, :-1]).flatten(0, 1), text[:, 1:].flatten()
    return functional.cross_entropy(logits, labels, reduction="sum"), len(labels)


def workload(model, data, loss, batch_size):
    return Workload(
        name=model.__name__,
        model=model,
        optimizer=torch.optim.AdamW,
        samples=len(data),
        batch=data.__getitem__,
        held_out=tuple,
        loss=loss,
        target_loss=0.0,
        batch_size=batch_size,
        learning_rate=1e-3,
    )


_random = torch.Generator().manual_seed(0)
_images = torch.randn(SAMPLES, PATCHES, 16, generator=_random)
_texts = (WORDS ** torch.rand(SAMPLES, CONTEXT + 1, generator=_random)).long() - 1
MIXER = workload(mixer, _images, mixer_loss, batch_size=16)
DECODER = workload(decoder, _texts, decoder_loss, batch_size=4)
