"""Byte-level transformers that learn Python, from the source of the standard library."""

import sysconfig
from collections.abc import Sequence
from functools import cache, partial
from pathlib import Path

import torch
from torch import Tensor, nn

from cotune.core.errors import CotuneError
from cotune.workloads.workload import Workload, cross_entropy

CONTEXT = 64
HEAD_WIDTH = 32
BYTE_VALUES = 256
# Packages that every distribution of Python 3.11 or later ships with their source.
SOURCES = ("*.py", "asyncio/*.py", "email/*.py", "http/*.py", "logging/*.py", "xml/*/*.py")
CORPUS_BYTES = 4_000_000
# The corpus is cut into passages, and one passage in every so many is never trained on.
PASSAGE_BYTES = 2000
PASSAGES_PER_HELD_OUT = 16
PASSAGES = CORPUS_BYTES // PASSAGE_BYTES
HELD_OUT_PASSAGES = PASSAGES // PASSAGES_PER_HELD_OUT
WINDOW_STRIDE = 8
WINDOWS_PER_PASSAGE = (PASSAGE_BYTES - CONTEXT - 1) // WINDOW_STRIDE


class Block(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.attention_norm = nn.LayerNorm(width)
        self.query_key_value = nn.Linear(width, 3 * width, bias=False)
        self.attention_out = nn.Linear(width, width, bias=False)
        self.feed_forward = nn.Sequential(
            nn.LayerNorm(width), nn.Linear(width, 4 * width), nn.GELU(), nn.Linear(4 * width, width)
        )

    def forward(self, stream: Tensor) -> Tensor:
        heads = self.query_key_value(self.attention_norm(stream)).unflatten(-1, (3, -1, HEAD_WIDTH))
        query, key, value = heads.permute(2, 0, 3, 1, 4)
        attended = nn.functional.scaled_dot_product_attention(query, key, value, is_causal=True)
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
        logits: Tensor = self.layers(self.embedding(tokens) + self.positions)
        return logits


@cache
def _passages() -> tuple[Tensor, Tensor]:
    """Those to train on, and those held out."""
    library = Path(sysconfig.get_path("stdlib"))
    files = [path for pattern in SOURCES for path in sorted(library.glob(pattern))]
    text = bytearray().join(path.read_bytes() for path in files)
    if len(text) < CORPUS_BYTES:
        raise CotuneError(f"{library} holds {len(text)} bytes of source; {CORPUS_BYTES} are needed")
    corpus = torch.frombuffer(text, dtype=torch.uint8)[:CORPUS_BYTES]
    groups = corpus.view(HELD_OUT_PASSAGES, PASSAGES_PER_HELD_OUT, PASSAGE_BYTES)
    return groups[:, 1:].flatten(0, 1), groups[:, 0]


def _shifted(windows: Tensor) -> tuple[Tensor, Tensor]:
    return windows[:, :-1].long(), windows[:, 1:].long()


def _batch(samples: Sequence[int]) -> tuple[Tensor, Tensor]:
    numbers = torch.as_tensor(samples)[:, None]
    offsets = numbers % WINDOWS_PER_PASSAGE * WINDOW_STRIDE + torch.arange(CONTEXT + 1)
    return _shifted(_passages()[0][numbers // WINDOWS_PER_PASSAGE, offsets])


def _held_out() -> list[tuple[Tensor, Tensor]]:
    return [_shifted(windows) for windows in torch.split(_passages()[1][:, : CONTEXT + 1], 16)]


def language_model(
    name: str, *, width: int, layers: int, batch_size: int, learning_rate: float, target_loss: float
) -> Workload:
    return Workload(
        name=name,
        model=partial(Transformer, width, layers),
        optimizer=partial(torch.optim.AdamW, betas=(0.9, 0.99), fused=True),
        samples=(PASSAGES - HELD_OUT_PASSAGES) * WINDOWS_PER_PASSAGE,
        batch=_batch,
        held_out=_held_out,
        loss=cross_entropy,
        target_loss=target_loss,
        batch_size=batch_size,
        learning_rate=learning_rate,
    )
