"""Carries one worker's optimizer state to all, through an exchange that can only sum gradients.

That worker sends it in pieces of a gradient's size, and the others send zeros.
"""

import json
import zlib
from math import prod
from typing import Any

import numpy as np
import torch
from torch import Tensor

from cotune.core.gradients import Floats
from cotune.torch.trees import flatten, rebuild


class Parcel:
    """`tree` is given on the sender alone. Call `fill` and then `take`, once for each piece."""

    def __init__(self, tree: Any | None) -> None:
        self._pieces: list[Tensor] = []
        self._outline, self._values = b"", np.empty(0, np.float32)
        if tree is not None:
            tensors: dict[str, Tensor] = {}
            outline = flatten(tree, tensors, "")
            kinds = {name: (str(each.dtype), each.shape) for name, each in tensors.items()}
            self._outline = zlib.compress(json.dumps([outline, kinds]).encode())
            self._values = torch.cat([torch.empty(0), *map(_spelt, tensors.values())]).numpy()

    def fill(self, out: Floats) -> bytes | None:
        """Returns what must reach all workers beside it."""
        piece = self._values[len(self._pieces) * len(out) :][: len(out)]
        out[: len(piece)], out[len(piece) :] = piece, 0
        return None if self._pieces else self._outline or None

    def take(self, piece: Floats, beside: bytes) -> Any | None:
        """The tree, once it is whole. The sender too must use it, as the rung may round it."""
        self._outline = beside or self._outline
        self._pieces.append(torch.from_numpy(piece.copy()))
        outline, kinds = json.loads(zlib.decompress(self._outline))
        types = [getattr(torch, kind.removeprefix("torch.")) for kind, _ in kinds.values()]
        shapes = [shape for _, shape in kinds.values()]
        sizes = [
            prod(shape) * _width(kind, shape) for kind, shape in zip(types, shapes, strict=True)
        ]
        if sum(sizes) > len(self._pieces) * len(piece):
            return None
        parts = torch.split(torch.cat(self._pieces)[: sum(sizes)], sizes)
        return rebuild(outline, dict(zip(kinds, map(_read, parts, types, shapes), strict=False)))


def _bears_rounding(kind: torch.dtype, shape: Any) -> bool:
    """Counts and codes do not, so each of their bytes is a value, which 16 bits hold exactly."""
    return kind.is_floating_point and prod(shape) > 1


def _width(kind: torch.dtype, shape: Any) -> int:
    return 1 if _bears_rounding(kind, shape) else kind.itemsize


def _spelt(tensor: Tensor) -> Tensor:
    flat = tensor.detach().contiguous().view(-1)
    return (flat if _bears_rounding(tensor.dtype, tensor.shape) else flat.view(torch.uint8)).float()


def _read(values: Tensor, kind: torch.dtype, shape: Any) -> Tensor:
    if _bears_rounding(kind, shape):
        return values.to(kind, copy=True).view(shape)
    return values.to(torch.uint8).view(kind).view(shape)
