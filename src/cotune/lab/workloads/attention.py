"""Transformers trained from scratch."""

from functools import partial

import torch
from torch import Tensor, nn

from cotune.lab.workloads import glyphs, schedules
from cotune.lab.workloads.optimizers import Lion, MuonWithAdamW, adamw
from cotune.lab.workloads.text import BYTE_VALUES, CONTEXT, next_bytes
from cotune.lab.workloads.workload import Workload, cross_entropy

HEAD_WIDTH = 32
PATCH = 8


class Block(nn.Module):
    def __init__(self, width: int, causal: bool = True) -> None:
        super().__init__()
        self.attend = partial(nn.functional.scaled_dot_product_attention, is_causal=causal)
        self.attention_norm = nn.LayerNorm(width)
        self.query_key_value = nn.Linear(width, 3 * width, bias=False)
        self.attention_out = nn.Linear(width, width, bias=False)
        self.feed_forward = nn.Sequential(
            nn.LayerNorm(width), nn.Linear(width, 4 * width), nn.GELU(), nn.Linear(4 * width, width)
        )

    def forward(self, stream: Tensor) -> Tensor:
        heads = self.query_key_value(self.attention_norm(stream)).unflatten(-1, (3, -1, HEAD_WIDTH))
        attended = self.attend(*heads.permute(2, 0, 3, 1, 4))
        stream = stream + self.attention_out(attended.transpose(1, 2).flatten(2))
        result: Tensor = stream + self.feed_forward(stream)
        return result


class Transformer(nn.Module):
    def __init__(self, width: int, layers: int) -> None:
        super().__init__()
        self.positions = nn.Parameter(0.1 * torch.randn(CONTEXT, width))
        self.embedding = nn.Embedding.from_pretrained(  # type: ignore[no-untyped-call]
            0.1 * torch.randn(BYTE_VALUES, width), freeze=False
        )
        blocks = [Block(width) for _ in range(layers)]
        self.layers = nn.Sequential(*blocks, nn.LayerNorm(width), nn.Linear(width, BYTE_VALUES))

    def forward(self, tokens: Tensor) -> Tensor:
        logits: Tensor = self.layers(self.embedding(tokens) + self.positions[: tokens.shape[1]])
        return logits


class VisionTransformer(nn.Module):
    def __init__(self, width: int, layers: int) -> None:
        super().__init__()
        self.positions = nn.Parameter(0.1 * torch.randn((glyphs.SIDE // PATCH) ** 2, width))
        self.patches = nn.Conv2d(1, width, PATCH, stride=PATCH)
        self.blocks = nn.Sequential(*(Block(width, causal=False) for _ in range(layers)))
        self.head = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, glyphs.CLASSES))

    def forward(self, images: Tensor) -> Tensor:
        stream = self.blocks(self.patches(images).flatten(2).mT + self.positions)
        logits: Tensor = self.head(stream.mean(1))
        return logits


_language_model = partial(
    Workload, optimizer=partial(adamw, betas=(0.9, 0.99)), loss=cross_entropy, **next_bytes()
)
TINY_LM = _language_model(
    name="tiny-lm",
    model=partial(Transformer, 64, 2),
    batch_size=8,
    learning_rate=4e-3,
    budget=400,
    target_loss=2.3,
    final_loss=2.136,
)
DEEP_LM = _language_model(
    name="deep-lm",
    model=partial(Transformer, 256, 4),
    batch_size=16,
    learning_rate=1e-3,
    budget=800,
    target_loss=1.6,
)
WIDE_LM = _language_model(
    name="wide-lm",
    model=partial(Transformer, 512, 2),
    batch_size=16,
    learning_rate=7e-4,
    budget=500,
    target_loss=1.7,
)
MUON_LM = _language_model(
    name="muon-lm",
    model=partial(Transformer, 256, 2),
    optimizer=partial(MuonWithAdamW, hidden=slice(2, -1)),
    batch_size=8,
    learning_rate=4e-3,
    budget=400,
    schedule=schedules.stable_then_decay,
    target_loss=2.05,
    final_loss=1.701,
)
LION_LM = _language_model(
    name="lion-lm",
    model=partial(Transformer, 256, 2),
    optimizer=partial(Lion, weight_decay=0.3),
    batch_size=4,
    learning_rate=2e-4,
    warm_up_steps=100,
    budget=2000,
    schedule=schedules.linear,
    target_loss=2.0,
    final_loss=1.796,
    **next_bytes(32),
)
VIT = Workload(
    name="vit",
    model=partial(VisionTransformer, 256, 2),
    optimizer=partial(adamw, weight_decay=0.05),
    loss=cross_entropy,
    batch_size=32,
    learning_rate=1e-3,
    budget=500,
    schedule=schedules.cosine,
    target_loss=2.9,
    final_loss=2.427,
    **glyphs.characters(held_out=512, warp=0.1),
)
