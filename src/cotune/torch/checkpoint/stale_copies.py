"""A new stage loads its weights only after the script has built objects that may copy them."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from math import ceil
from typing import NamedTuple

import torch
from torch import Tensor

from cotune.core.errors import InputError
from cotune.torch.tensors.memory import on_host
from cotune.torch.update.optimizers import tensors_in

_SAMPLE = 256
# How many of a weight's first values are looked for in a longer tensor; and the fewest that tell.
_HEAD, _FEWEST = 16, 4
# Whole numbers that follow a weight this closely, over this many values, are its codes.
_LIKENESS, _FEWEST_CODES = 0.8, 64


class _Marks(NamedTuple):
    sample: Tensor
    head: Tensor

    @classmethod
    def of(cls, tensor: Tensor) -> "_Marks":
        values = _values(tensor)
        parts = values[:: len(values) // _SAMPLE + 1], values[:_HEAD]
        return cls(*(it.to(torch.float64, copy=True) for it in parts))


# By size: each weight before the load, and after it.
_Replaced = dict[int, list[tuple[_Marks, _Marks]]]


@contextmanager
def refusing_stale_copies(
    weights: Sequence[Tensor],
    holders: Callable[[], Mapping[str, object]],
    used: Mapping[str, Sequence[Tensor]] = {},
) -> Iterator[None]:
    """Around a load of the weights. Each of the `holders` is a tree of tensors, by its name.

    What is named in `used` has been computed from those weights.
    """
    read = {name: [_Marks.of(it).sample for it in its] for name, its in used.items()}
    before = [(it, _Marks.of(it)) for it in tensors_in([*weights])]
    yield
    for name, samples in read.items():
        if not all(map(torch.equal, samples, (_Marks.of(it).sample for it in used[name]))):
            raise InputError(
                f"{name} has used the weights that the new stage has replaced with the "
                "checkpoint's. Run `cotune export`, and load that before you make the trainer"
            )
    replaced: _Replaced = defaultdict(list)
    for weight, old in before:
        alike = replaced[weight.numel()]
        if _varies(old.sample) and not torch.equal(old.sample, (new := _Marks.of(weight)).sample):
            alike.append((old, new))
    own = set(map(id, weights))
    half = sum(size * len(its) for size, its in replaced.items()) // 2
    for name, tree in holders().items():
        # Searching all of a teacher's tensors for each weight would take minutes.
        shortest_flat = 0 if name == "optimizer" else half
        for held in (it for it in tensors_in(tree, only_real=False) if id(it) not in own):
            # Elsewhere, a matrix of bytes is likelier to be a quantized teacher's.
            may_pack = name == "optimizer" or held.numel() in held.shape
            values = _values(held)
            is_packed = may_pack and _is_packed(values, replaced)
            if is_packed or _is_stale(values, replaced, shortest_flat):
                raise InputError(
                    f"the {name} holds a copy of the weights that the new stage has replaced "
                    "with the checkpoint's. Run `cotune export`, and load its "
                    "model.safetensors before you build that; or name it in `keep`"
                )


def _is_stale(values: Tensor, replaced: _Replaced, shortest_flat: int) -> bool:
    if values.is_complex() or not _varies(sample := _Marks.of(values).sample):
        return False
    size, alike = len(values), replaced.get(len(values), [])
    if not values.is_floating_point():
        pairs = ((_likeness(sample, old), _likeness(sample, new)) for old, new in alike)
        return size >= _FEWEST_CODES and any(it > max(new, _LIKENESS) for it, new in pairs)
    if size in replaced or size < shortest_flat:
        sample = sample.to(values.dtype)
        return any(_has(sample, old.sample) and not _has(sample, new.sample) for old, new in alike)
    shorter = (pair for length, its in replaced.items() if _FEWEST <= length < size for pair in its)
    heads = ((old.head, new.head) for old, new in shorter if _varies(old.head))
    return any(_has(values, old) and not _has(values, new) for old, new in heads)


def _is_packed(codes: Tensor, replaced: _Replaced) -> bool:
    """No format is assumed: they fill their words, and have a few bits for each replaced value."""
    if codes.is_floating_point() or codes.is_complex() or len(codes) in replaced:
        return False
    width, sizes = 8 * codes.itemsize, [size for size, its in replaced.items() for _ in its]
    fits = (
        len(codes) in (ceil(size * bits / width), ceil(size / (width // bits)))
        for size in {*sizes, sum(sizes)}
        for bits in range(1, 8)
        if size >= _FEWEST_CODES
    )
    # Seeds come in wider words, and indices and masks leave the upper bits empty.
    sample = _Marks.of(codes).sample
    is_full = _varies(sample) and bool(sample.abs().max() >= 2**width / 4)
    return width <= 32 and is_full and any(fits)


def _has(values: Tensor, run: Tensor) -> bool:
    run = run.to(values.dtype)
    starts = (values[: len(values) - len(run) + 1] == run[0]).nonzero()
    return bool((values[starts + torch.arange(len(run))] == run).all(1).any())


def _likeness(codes: Tensor, weight: _Marks) -> float:
    return float(torch.stack([codes, weight.sample]).corrcoef()[0, 1].nan_to_num())


def _varies(values: Tensor) -> bool:
    """A moment may begin as any constant."""
    return bool((values != values[:1]).any())


def _values(tensor: Tensor) -> Tensor:
    return on_host((tensor.int_repr() if tensor.is_quantized else tensor).detach()).flatten()
