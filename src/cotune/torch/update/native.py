"""The steps of PyTorch's usual optimizers, to the last bit, in one pass over memory.

That pass can also scale the gradient, match a streaming pod's moments, and keep or leave the old
values. Before its first use it is tried beside PyTorch's own step, which serves instead if a bit
differs. journal/native-steps.md has what it gains.
"""

import inspect
from array import array
from collections.abc import Callable, Mapping
from contextlib import nullcontext
from functools import cache, lru_cache
from itertools import chain
from operator import attrgetter, itemgetter
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import torch
from torch import Tensor, optim
from torch.optim import Optimizer

from cotune.torch.sharding.elementwise import is_elementwise, state_names
from cotune.torch.tensors.flat import Ints, copy_spares
from cotune.torch.tensors.memory import are_apart, to_bytes
from cotune.torch.tensors.rows import describe
from cotune.torch.update.match_kernel import Pooling
from cotune.torch.update.matching import Matching
from cotune.torch.update.optimizers import moments_of

Group: TypeAlias = Mapping[str, Any]
# The options that choose among an optimizer's formulas.
Switches: TypeAlias = tuple[tuple[str, bool], ...]

_SWITCHES = "fused", "foreach", "momentum", "nesterov", "decoupled_weight_decay"
_UNSERVED = "amsgrad", "maximize", "centered"
# The kernel's places for an optimizer's state.
_SLOTS = {"step"}, {"exp_avg", "momentum_buffer"}, {"exp_avg_sq", "exp_inf", "square_avg", "sum"}
_NUMBERS = frozenset((bool, int, float, np.float64))
_ADAM, _ADAMAX, _RMSPROP, _SGD = range(4)
# An unfused step keeps so many values of both moments in a core's cache.
_BATCH_VALUES = 1 << 14
_NO_SCRATCH = np.empty(0, np.float32)
# From a half down, `torch.lerp` starts from its other end.
_LEAST_BETA = 0.51
_LEAST_FLOAT = 1e-37
# For the trial. They are large, so that each rounding shows.
_TRIED = {"lr": 0.7, "betas": (0.6, 0.7), "alpha": 0.7, "eps": 0.03, "weight_decay": 0.3}
_TRIED |= {"dampening": 0.3, "lr_decay": 0.3}


class _Terms(NamedTuple):
    """The kernel's `Group`. A moment becomes `beta` times itself, plus `gain` times the news."""

    rule: int
    rate: float
    decay: float
    shrink: float = 1.0
    beta1: float = 0.0
    gain1: float = 1.0
    beta2: float = 1.0
    gain2: float = 1.0
    eps: float = 0.0
    rate_decay: float = 0.0
    is_nesterov: bool = False


def _adam(it: Group, rule: int = _ADAM, decouples: bool = False) -> _Terms:
    rate, decay, shrink, (beta1, beta2) = it["lr"], it["weight_decay"], 1.0, it["betas"]
    if it.get("decoupled_weight_decay", decouples):
        decay, shrink = 0.0, 1 - rate * decay
    return _Terms(rule, rate, decay, shrink, beta1, 1 - beta1, beta2, 1 - beta2, it["eps"])


def _rmsprop(it: Group) -> _Terms:
    moments = it["momentum"], 1.0, it["alpha"], 1 - it["alpha"]
    return _Terms(_RMSPROP, it["lr"], it["weight_decay"], 1.0, *moments, it["eps"])


def _adagrad(it: Group) -> _Terms:
    return _Terms(_RMSPROP, it["lr"], it["weight_decay"], eps=it["eps"], rate_decay=it["lr_decay"])


def _sgd(it: Group) -> _Terms:
    moment = it["momentum"], 1 - it["dampening"]
    return _Terms(_SGD, it["lr"], it["weight_decay"], 1.0, *moment, is_nesterov=it["nesterov"])


_TERMS: dict[type, Callable[[Group], _Terms]] = {
    optim.Adam: _adam,
    optim.AdamW: lambda it: _adam(it, decouples=True),
    optim.Adamax: lambda it: _adam({**it, "decoupled_weight_decay": False}, _ADAMAX),
    optim.RMSprop: _rmsprop,
    optim.Adagrad: _adagrad,
    optim.SGD: _sgd,
}
try:
    from cotune.torch.update._native import step_runs
except ImportError:
    _TERMS.clear()


class NativeStep(NamedTuple):
    """With the options that an optimizer's groups have now."""

    groups: bytes
    # Of the count of steps and of both moments; empty for what it does not keep.
    names: tuple[str, ...]
    # `torch.sqrt` does not always give the nearest number.
    needs_torchs_roots: bool
    # Its first step is as any other, from a state of zeros.
    starts_at_zero: bool

    @classmethod
    def of(cls, optimizer: Optimizer, matches: bool = False) -> "NativeStep | None":
        if not (may_serve(optimizer) and is_elementwise(optimizer)):
            return None
        if matches and not moments_of(optimizer):
            return None
        if "grad_scale" in vars(optimizer) or not (groups := _packed(optimizer)):
            return None
        known = [name for name in _SWITCHES if name in optimizer.defaults]
        ways = (
            tuple((name, bool(it.get(name))) for name in known) for it in optimizer.param_groups
        )
        kind: Any = type(optimizer)
        tried, *others = {_tried(kind, way) for way in ways}
        return cls(groups, *tried[1:]) if tried and not others else None

    def run(self, runs: Ints, factor: float = 1.0, pooling: Pooling | None = None) -> None:
        if not self.needs_torchs_roots:
            return step_runs(runs, self.groups, factor, _NO_SCRATCH, None, pooling)
        scratch = np.ones((2, _BATCH_VALUES), np.float32)
        step_runs(runs, self.groups, factor, scratch, torch.from_numpy(scratch[1]).sqrt_, pooling)

    def take(
        self,
        optimizer: Optimizer,
        factor: float = 1.0,
        copies: bytes = b"",
        matching: Matching | None = None,
    ) -> bool:
        """As `step`."""
        lists = map(itemgetter("params"), optimizer.param_groups)
        groups = [[it for it in each if it.grad is not None] for each in lists]
        stepped, states = [*chain.from_iterable(groups)], optimizer.state
        by_id = dict(zip(map(id, states), states.values(), strict=True))
        held = [*map(attrgetter("grad"), stepped), *stepped]
        try:
            for name in filter(None, self.names):
                held += map(itemgetter(name), map(by_id.__getitem__, map(id, stepped)))
        except (KeyError, TypeError):  # PyTorch's first step makes the state.
            return False
        rows = describe(held)
        plan = _plan(rows, tuple(map(len, groups)), self.names, copies) if rows else None
        if not plan or any(map(Tensor.is_neg, held[: len(stepped)])):
            return False
        if copies:
            copy_spares(plan[1])
        with matching.whole(optimizer, stepped, factor) if matching else nullcontext() as pooling:
            self.run(plan[0], factor, pooling)
        torch.autograd.graph.increment_version(stepped)
        optimizer._opt_called = True  # type: ignore[attr-defined]  # Or a scheduler warns.
        return True


def may_serve(optimizer: Optimizer) -> bool:
    """The kernel has only one thread."""
    return type(optimizer) in _TERMS and torch.get_num_threads() == 1


def step(
    optimizer: Optimizer, factor: float = 1.0, copies: bytes = b"", matching: Matching | None = None
) -> bool:
    """In place of `optimizer.step()`. If False, nothing has changed.

    It first makes the `copies` of a table for `copy_spares`, and scales each gradient by `factor`.
    """
    native = NativeStep.of(optimizer, bool(matching))
    return native is not None and native.take(optimizer, factor, copies, matching)


def runs_of(counts: Ints, groups: Ints, gradients: Ints, steps: Ints, *places: Ints) -> Ints:
    """`places` are where to read, to write, and to keep the old values, or 0 not to. Each has three
    addresses a run: of its weights, and of both moments."""
    return np.ascontiguousarray(np.column_stack([counts, groups, gradients, steps, *places]))


@lru_cache(4)
def _plan(
    rows: bytes, sizes: tuple[int, ...], names: tuple[str, ...], copies: bytes
) -> tuple[Ints, Ints] | None:
    """The runs, and the copies that they do not make."""
    are_held, full = [True, True, *map(bool, names)], np.zeros((5, sum(sizes), 4), np.int64)
    full[are_held] = np.frombuffer(rows, np.int64).reshape(-1, sum(sizes), 4)
    places, counts, widths, _ = full.T
    due = np.where([1, 1, 0, 1, 1], counts[:, :1], 1)
    fit = (counts == due) & (widths == 4)
    if not (fit[:, are_held].all() and places[counts > 0].all() and are_apart(places, 4 * counts)):
        return None
    table = np.frombuffer(copies, np.int64).reshape(-1, 3)
    targets = {(source, size): target for target, source, size in table.tolist()}
    own, kept = places[:, [1, 3, 4]], np.zeros((len(places), 3), np.int64)
    if targets:
        spans = zip(own.ravel().tolist(), (4 * counts[:, 0]).repeat(3).tolist(), strict=True)
        kept.ravel()[:] = [targets.get(span, 0) for span in spans]
    groups = np.repeat(np.arange(len(sizes)), sizes)
    runs = runs_of(counts[:, 0], groups, places[:, 0], places[:, 2], own, own, kept)
    return runs, table[~np.isin(table[:, 0], kept)]


def _packed(optimizer: Optimizer) -> bytes:
    """Empty if the kernel lacks some option."""
    numbers, terms_of = array("d"), _TERMS[type(optimizer)]
    for group in optimizer.param_groups:
        if any(map(group.get, _UNSERVED)):
            return b""
        if not _NUMBERS.issuperset(map(type, terms := terms_of(group))):
            return b""
        if terms.beta1 < (_LEAST_BETA if terms.rule in (_ADAM, _ADAMAX) else 0):
            return b""
        if 0 < abs(terms.decay) < _LEAST_FLOAT or (type(terms.rate) is int and not terms.rate):
            return b""  # In fp32 the first would vanish, and the second would get a sign.
        numbers.extend((*terms, bool(group.get("fused") and "fused" in optimizer.defaults)))
    return numbers.tobytes()


@cache
@torch.inference_mode(False)
def _tried(kind: Any, switches: Switches) -> NativeStep | None:
    """None unless it gives PyTorch's bits, which depend on its build and on the processor."""
    sizes, results, on = [*range(1, 48), 1000], [], dict(switches)
    options: dict[str, Any] = {**_TRIED, **on, "momentum": 0.6 * on.get("momentum", False)}
    options["dampening"] *= not on.get("nesterov")
    options["nesterov"] = on.get("nesterov") and on.get("momentum")
    if options["nesterov"] and on["foreach"]:  # That step writes to `.grad`.
        return None
    known = inspect.signature(kind).parameters
    values = np.random.default_rng(0).standard_normal((5, sum(sizes)), np.float32)
    for is_native in False, True:
        weights, *gradients = (torch.split(torch.from_numpy(it.copy()), sizes) for it in values)
        optimizer = kind(weights, **{key: it for key, it in options.items() if key in known})
        group, rule = optimizer.param_groups[0], _TERMS[kind](optimizer.defaults).rule
        names = ("".join(slot.intersection(state_names(optimizer, group))) for slot in _SLOTS)
        has_roots = rule == _RMSPROP or (rule == _ADAM and not on["fused"])
        from_zero = kind not in (optim.SGD, optim.Adagrad)
        native = NativeStep(_packed(optimizer), tuple(names), has_roots, from_zero)
        for number, each in enumerate(gradients):
            for weight, gradient in zip(weights, each, strict=True):
                weight.grad = gradient
            if not (is_native and number):
                optimizer.step()
            elif not native.take(optimizer):
                return None
        held = chain(weights, *map(dict.values, optimizer.state.values()))
        results.append([to_bytes(it) for it in held if it is not None])
    return native if results[0] == results[1] else None
