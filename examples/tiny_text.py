"""A byte-level language model and its data, shared by train_ddp.py and train_cotune.py."""

import sysconfig
from pathlib import Path

import torch
from torch import nn
from torch.utils.data import TensorDataset

CONTEXT = 64


def text_dataset(sequences=4096):
    """Python's own standard library, so that nothing need be downloaded."""
    files = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
    text = bytearray(b"".join(file.read_bytes() for file in files))
    rows = torch.frombuffer(text, dtype=torch.uint8)[: sequences * (CONTEXT + 1)]
    rows = rows.long().view(-1, CONTEXT + 1)
    return TensorDataset(rows[:, :-1], rows[:, 1:])


class ByteModel(nn.Module):
    def __init__(self, width=128):
        super().__init__()
        self.bytes = nn.Embedding(256, width)
        self.places = nn.Embedding(CONTEXT, width)
        layer = nn.TransformerEncoderLayer(width, 4, 4 * width, dropout=0.0, batch_first=True)
        self.layers = nn.TransformerEncoder(layer, 2)
        self.head = nn.Linear(width, 256)

    def forward(self, inputs):
        mask = nn.Transformer.generate_square_subsequent_mask(CONTEXT)
        hidden = self.layers(self.bytes(inputs) + self.places.weight, mask, is_causal=True)
        return self.head(hidden).transpose(1, 2)
