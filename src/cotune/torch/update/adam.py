"""The step of PyTorch's Adam and AdamW, to the last bit, in one pass over memory.

That pass can also scale the gradient, and keep or leave the old values. Before its first use it is
tried beside PyTorch's own step, which serves instead if a bit differs. journal/native-adam.md has
what it gains.
"""

from array import array
from collections.abc import Mapping
from functools import cache, lru_cache
from itertools import chain
from operator import itemgetter
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, optim
from torch.optim import Optimizer

from cotune.torch.sharding.elementwise import is_elementwise
from cotune.torch.tensors.flat import Ints, copy_spares
from cotune.torch.tensors.memory import to_bytes
from cotune.torch.tensors.rows import describe

try:
    from cotune.torch.update._adam import step_runs

    _KINDS: tuple[type, ...] = optim.Adam, optim.AdamW
except ImportError:
    _KINDS = ()

MOMENTS = "exp_avg", "exp_avg_sq"

_STATE = itemgetter("step", *MOMENTS)
_NUMBERS = frozenset((int, float, np.float64))
# An unfused step keeps so many values of both moments in a core's cache.
_BATCH_VALUES = 1 << 14
_NO_SCRATCH = np.empty(0, np.float32)
# From a half down, `torch.lerp` starts from its other end.
_LEAST_BETA = 0.51


class Options(NamedTuple):
    """Of all of an optimizer's groups."""

    packed: bytes
    is_fused: bool

    def step(self, runs: Ints, factor: float = 1.0) -> None:
        if self.is_fused:
            return step_runs(runs, self.packed, factor, _NO_SCRATCH, None)
        # `torch.sqrt` does not always give the nearest number.
        scratch = np.ones((2, _BATCH_VALUES), np.float32)
        step_runs(runs, self.packed, factor, scratch, torch.from_numpy(scratch[1]).sqrt_)


def may_serve(optimizer: Optimizer) -> bool:
    """The kernel has only one thread."""
    return type(optimizer) in _KINDS and torch.get_num_threads() == 1


def options_of(optimizer: Optimizer) -> Options | None:
    """None if the kernel cannot take its step."""
    if not (may_serve(optimizer) and is_elementwise(optimizer)) or "grad_scale" in vars(optimizer):
        return None
    ways = {
        (it["fused"], it["foreach"], _decouples(optimizer, it)) for it in optimizer.param_groups
    }
    if len({bool(way[0]) for way in ways}) != 1 or not all(_is_exact(*way) for way in ways):
        return None
    return _options(optimizer)


def runs_of(counts: Ints, groups: Ints, gradients: Ints, steps: Ints, *places: Ints) -> Ints:
    """`places` are where to read, to write, and to keep the old values, or 0 not to. Each has three
    addresses a run: of its weights, and of its `MOMENTS`."""
    return np.ascontiguousarray(np.column_stack([counts, groups, gradients, steps, *places]))


def step(optimizer: Optimizer, factor: float = 1.0, copies: bytes = b"", tensors: int = -1) -> bool:
    """In place of `optimizer.step()`. If False, nothing has changed.

    It first makes the `copies` of a table for `copy_spares`, and scales each gradient by `factor`.
    With `tensors`, just so many parameters must have a gradient.
    """
    options = options_of(optimizer)
    return options is not None and _step(optimizer, options, factor, copies, tensors)


def _step(
    optimizer: Optimizer, options: Options, factor: float, copies: bytes, tensors: int
) -> bool:
    groups = [
        [it for it in each["params"] if it.grad is not None] for each in optimizer.param_groups
    ]
    stepped, states = [*chain.from_iterable(groups)], optimizer.state
    by_id = dict(zip(map(id, states), states.values(), strict=True))
    try:
        held = [*chain.from_iterable([(it.grad, it, *_STATE(by_id[id(it)])) for it in stepped])]
    except (KeyError, TypeError):  # PyTorch's first step makes the state.
        return False
    rows = describe(held) if tensors in (-1, len(stepped)) else None
    if not (rows and (plan := _plan(rows, tuple(map(len, groups)), copies))):
        return False
    if any(map(Tensor.is_neg, held[::5])):
        return False
    if copies:
        copy_spares(plan[1])
    options.step(plan[0], factor)
    torch.autograd.graph.increment_version(stepped)
    optimizer._opt_called = True  # type: ignore[attr-defined]  # Or a scheduler warns.
    return True


@lru_cache(4)
def _plan(rows: bytes, sizes: tuple[int, ...], copies: bytes) -> tuple[Ints, Ints] | None:
    """The runs, and the copies that they do not make."""
    places, counts, widths, _ = np.frombuffer(rows, np.int64).reshape(-1, 5, 4).transpose(2, 0, 1)
    moved = [1, 3, 4]
    are_alike = (counts[:, moved] == counts[:, :1]).all() and (counts[:, 2] == 1).all()
    if not (are_alike and (widths == 4).all() and _lie_apart(places, 4 * counts)):
        return None
    table = np.frombuffer(copies, np.int64).reshape(-1, 3)
    targets = {(source, size): target for target, source, size in table.tolist()}
    own, kept = places[:, moved], np.zeros((len(places), 3), np.int64)
    if targets:
        spans = zip(own.ravel().tolist(), (4 * counts[:, moved]).ravel().tolist(), strict=True)
        kept.flat = [targets.get(span, 0) for span in spans]  # type: ignore[misc, assignment]
    groups = np.repeat(np.arange(len(sizes)), sizes)
    runs = runs_of(counts[:, 0], groups, places[:, 0], places[:, 2], own, own, kept)
    return runs, table[~np.isin(table[:, 0], kept)]


def _lie_apart(starts: Ints, sizes: Ints) -> bool:
    starts, stops = np.sort(starts[sizes > 0]), np.sort((starts + sizes)[sizes > 0])
    return bool(starts.all() and (stops[:-1] <= starts[1:]).all())


def _decouples(optimizer: Optimizer, group: Mapping[str, Any]) -> bool:
    return bool(group.get("decoupled_weight_decay", type(optimizer) is optim.AdamW))


def _options(optimizer: Optimizer) -> Options | None:
    numbers, groups = array("d"), optimizer.param_groups
    for group in groups:
        its = group["lr"], *group["betas"], group["eps"], group["weight_decay"]
        is_plain = _NUMBERS.issuperset(map(type, its)) and _LEAST_BETA <= its[1] < 1
        if not is_plain or group["amsgrad"] or group["maximize"]:
            return None
        numbers.extend((*its, _decouples(optimizer, group)))
    return Options(numbers.tobytes(), bool(groups[0]["fused"]))


@cache
@torch.inference_mode(False)
def _is_exact(fused: bool | None, foreach: bool | None, decouples: bool) -> bool:
    """How PyTorch rounds depends on its build, and on the processor."""
    sizes, results = [*range(1, 48), 1000], []
    values = np.random.default_rng(0).standard_normal((5, sum(sizes)), np.float32)
    for is_ours in False, True:
        first, *gradients = (torch.split(torch.from_numpy(it.copy()), sizes) for it in values)
        kind, weights = optim.AdamW if decouples else optim.Adam, [*first]
        optimizer = kind(weights, 0.7, (0.6, 0.7), 0.03, 0.3, fused=fused, foreach=foreach)
        options = _options(optimizer)
        for number, each in enumerate(gradients):
            for weight, gradient in zip(weights, each, strict=True):
                weight.grad = gradient
            if not (is_ours and number):
                optimizer.step()
            elif not (options and _step(optimizer, options, 1.0, b"", -1)):
                return False
        held = chain(weights, *map(_STATE, optimizer.state.values()))
        results.append([*map(to_bytes, held)])
    return results[0] == results[1]
