"""Gives a streaming pod's optimizer the moments that the pods' mean gradient would give it.

A pod's gradient g is noisier than the mean. So its second moment gains only `s + k (g² - s)`. The
steady part s is what the momentum foretold, and k is the share of the rest that the mean keeps.
An *outlier* is taken to be this pod's alone. It is sent to the others, and all then correct both
moments. The update is so nearly linear in the gradient. journal/one-moment.md has the reasons.

A native step does this as it goes. For any other, `prepare` first moves the moments by as much as
the optimizer's own formulas will then be off.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.utils._mode_utils import no_dispatch

from cotune.codecs.streaming import noise
from cotune.codecs.streaming.outliers import NO_CORRECTIONS, Entries, Heard
from cotune.core.gradients import Floats
from cotune.torch.tensors.flat import Ints
from cotune.torch.tensors.memory import address, on_host, values_at
from cotune.torch.update import match_kernel
from cotune.torch.update.match_kernel import Pooling, Rule, match_runs, scales_of
from cotune.torch.update.optimizers import Moments, added_decay, first_state, moments_of
from cotune.torch.update.several import members
from cotune.torch.update.watch import uncompiled

# An outlier has so many times the size that is usual in the noisiest pod.
OUTLIER = 4.0
# A pod with a count under the first has heavy-tailed gradients, and takes outliers from the second.
SMALL_COUNT, SMALL_COUNTS_OUTLIER = 1024, 2.5
_SPREAD_OVER_MEDIAN, _LARGEST = 1.5, 1e18
# What is left of a square must outweigh its rounding, in fp32 and in bfloat16.
_LEAST_KEPT, _LEAST_COARSE = 2.0**-12, 1 / 16
# If more than this share of a large model's values are outliers, none is sent.
_MOST_FOUND, _SMALL_MODEL = 1 / 8, 1 << 20


class Tensors:
    """The trained parameters, as they lie in a flat gradient."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self.parameters, self.sizes = parameters, [each.numel() for each in parameters]
        self.indices = {id(each): index for index, each in enumerate(parameters)}
        self.starts, self.values = np.cumsum([0, *self.sizes[:-1]]), sum(self.sizes)
        self.most_found = max(int(_MOST_FOUND * self.values), min(self.values, _SMALL_MODEL))

    @cached_property
    def room(self) -> Entries:
        """It takes memory only as it is filled."""
        return np.empty(self.most_found, np.uint64)


class Part(NamedTuple):
    """Of a parameter, from an `offset` on. `weights.grad` is its gradient."""

    tensor: int
    offset: int
    weights: Tensor
    state: dict[str, Any]


@dataclass
class Matching:
    """For one update. Call `read` before any of an optimizer's steps."""

    tensors: Tensors
    # An outlier's square over the usual one of the pods' mean; each tensor's k; and an outlier's.
    limit: float
    kept: Floats
    booked: float
    heard: Heard
    # Those are a step older than usual.
    are_late: bool
    picks: Sequence[tuple[int, Ints]]
    # An outlier must then also stand out among its tensor's values, as any of a table's does.
    is_young: bool
    # `.grad` times this is the pod's gradient. An optimizer that cannot be matched value by value
    # gets that over `match`.
    boost: float = 1.0
    match: float = 1.0
    found: Entries = field(default_factory=lambda: np.empty(0, np.uint64))

    def __post_init__(self) -> None:
        self._floors = np.zeros(len(self.kept), np.float32)
        self._samples = np.full((2, len(self.picks), noise.PICKS), np.nan, np.float32)
        # Optimizers, by `id`. One that steps again neither corrects nor lists again.
        self._read, self.stepped = set[int](), set[int]()
        self.start_over(self.tensors.room)

    def start_over(self, room: Entries) -> None:
        """Outliers are to be listed there."""
        self._room, self.count, self.found = room, 0, room[:0]

    def take_found(self, parts: Sequence[Entries], count: int) -> None:
        """Of all who have shared a step. With none, the step is still to be taken."""
        self.start_over(self.tensors.room)
        if 0 < count <= self.tensors.most_found:
            self.found = np.concatenate(parts)

    @property
    def sample(self) -> bytes:
        return b"" if np.isnan(self._samples).all() else noise.sample(*self._samples)

    def read(self, optimizer: Optimizer, factor: float = 1.0) -> None:
        """Takes samples. `.grad` is still to be scaled by `factor`."""
        self._repeats = id(optimizer) in self.stepped
        if id(optimizer) in self._read or not (self.picks or self.is_young):
            return
        self._read.add(id(optimizer))
        if not (kind := moments_of(optimizer)) or not kind.second:
            return
        groups = optimizer.param_groups
        rules = [_rule(kind, group) for group in groups]
        numbers = {id(it): n for n, group in enumerate(groups) for it in group["params"]}

        def take(picks: Sequence[tuple[int, Ints]]) -> tuple[list[int], Floats, Floats]:
            """Which of them it steps; their gradients, weights and moments; and their scales."""
            turns, rows, scales = [], np.zeros((4, len(picks), noise.PICKS), np.float32), []
            for turn, (tensor, at) in enumerate(picks):
                weights = self.tensors.parameters[tensor]
                if (number := numbers.get(id(weights))) is None or weights.grad is None:
                    continue
                state = optimizer.state.get(weights, {})
                held = weights.grad, weights, state.get(kind.first), state.get(kind.second)
                for row, each in zip(rows, held, strict=True):
                    row[turn] = 0 if each is None else values_at(each, at)
                decay = rules[number].decay * _sign(groups[number])
                scales.append((decay, *scales_of(rules[number], float(state.get("step", 0)))))
                turns.append(turn)
            rows[0] *= np.float32(factor)
            rows[0] *= np.float32(self.boost)
            return turns, rows[:, turns], np.array(scales, np.float32).reshape(-1, 3).T[..., None]

        if self.is_young:
            sizes = [(n, size) for n, size in enumerate(self.tensors.sizes) if size]
            spread = [(n, np.arange(noise.PICKS) * (it // noise.PICKS | 1) % it) for n, it in sizes]
            turns, rows, _ = take(spread)
            usual = _SPREAD_OVER_MEDIAN * np.median(np.abs(rows[0]), axis=1)
            self._floors[[sizes[it][0] for it in turns]] = np.fmin(OUTLIER * usual, _LARGEST) ** 2
        turns, (gradient, weights, first, second), (decay, steadiness, youth) = take(self.picks)
        with np.errstate(all="ignore"):
            slope, usual = gradient + decay * weights, second ** (1 + kind.is_maximum) * youth
            steady = np.minimum(first * first * steadiness, slope * slope)
            sized = slope / np.sqrt(usual), steady / usual
            self._samples[:, turns] = np.where(slope * slope < usual * self.limit, sized, 0)

    @contextmanager
    def pooling(
        self,
        tensors: Ints,
        offsets: Ints | int,
        sizes: Ints,
        boost: float,
        least: float = _LEAST_KEPT,
    ) -> Iterator[Pooling]:
        """Around a kernel's pass over runs of those tensors. No k is under `least`."""
        matches = np.empty(len(tensors), match_kernel.MATCH)
        matches["place"] = self.tensors.starts[tensors] + offsets
        matches["kept"], matches["floor"] = self.kept[tensors].clip(least), self._floors[tensors]
        count = np.array([self.count], np.int64)
        given = boost, self.limit, max(self.booked, least), self.are_late
        if self._repeats:
            yield Pooling(matches, *NO_CORRECTIONS, self._room[:0], count, *given)
            return
        corrections = self.heard.corrections(matches["place"], sizes)
        yield Pooling(matches, *corrections, self._room, count, *given)
        self.count = int(count[0])
        self.found = self._room[: self.count if self.count <= len(self._room) else 0]

    def whole(
        self, optimizer: Optimizer, stepped: Sequence[Tensor], factor: float
    ) -> AbstractContextManager[Pooling]:
        """Around a native step of those parameters."""
        self.read(optimizer, factor)
        indices = np.fromiter(map(self.tensors.indices.__getitem__, map(id, stepped)), np.int64)
        return self.pooling(indices, 0, np.take(self.tensors.sizes, indices), self.boost)

    @contextmanager
    def prepared(self, optimizer: Optimizer) -> Iterator[None]:
        """Around its own step, which then leaves `.grad` as a native one would."""
        indices, kind = self.tensors.indices, moments_of(optimizer)
        state_of = optimizer.state.__getitem__ if kind and kind.second else lambda _: {}
        with ExitStack() as copies:
            with no_dispatch():
                self.read(optimizer)
                for group in optimizer.param_groups:
                    stepped = [
                        it for it in group["params"] if id(it) in indices and it.grad is not None
                    ]
                    if self.writes_gradients(optimizer, group):
                        copies.enter_context(sparing_gradients(stepped))
                    parts = [Part(indices[id(it)], 0, it, state_of(it)) for it in stepped]
                    self.prepare(optimizer, group, parts)
            yield
        self.stepped.add(id(optimizer))

    @torch.no_grad()
    def prepare(
        self, optimizer: Optimizer, group: Mapping[str, Any], parts: Sequence[Part]
    ) -> None:
        """If it `writes_gradients`, it does so in place."""
        pairs = [(it, it.weights.grad) for it in parts if it.weights.grad is not None]
        kind = moments_of(optimizer)
        sign = _sign(group) if kind and kind.second else 1
        _scale(pairs, sign * self.boost if kind else self.boost / self.match)
        if not (kind and kind.second and pairs):
            return
        runs, are_written = [], (kind.is_maximum, False, True, True)
        is_coarse = any(gradient.dtype == torch.bfloat16 for _, gradient in pairs)
        with ExitStack() as copies:
            for (_, _, weights, state), gradient in pairs:
                state.update({} if state else first_state(kind, group, weights))
                held = gradient, weights, state.get(kind.first), state[kind.second]
                places = (_lent(copies, *it) for it in zip(held, are_written, strict=True))
                runs.append((gradient.numel(), int(state["step"]), *places))
            tensors, offsets = np.array([part[:2] for part, _ in pairs], np.int64).T
            table, least = np.array(runs, np.int64), _LEAST_COARSE if is_coarse else _LEAST_KEPT
            with self.pooling(tensors, offsets, table[:, 0], 1, least) as it:
                match_runs(table, np.array(_rule(kind, group), float), it)
        _scale(pairs, sign)

    def writes_gradients(self, optimizer: Optimizer, group: Mapping[str, Any]) -> bool:
        kind = moments_of(optimizer)
        if not kind:
            return self.boost != self.match
        return kind.is_maximum or self.boost != 1 or _sign(group) < 0

    @contextmanager
    def around_steps(self, optimizer: Optimizer) -> Iterator[None]:
        """In here, a script's optimizers are `prepared` as they step."""
        with uncompiled(), ExitStack() as hooks, ExitStack() as step:

            def before(member: Optimizer, *_: object) -> None:
                step.enter_context(self.prepared(member))

            for member in members(optimizer):
                hooks.enter_context(member.register_step_pre_hook(before))
                hooks.enter_context(member.register_step_post_hook(lambda *_: step.close()))
            yield


@contextmanager
def sparing_gradients(weights: Iterable[Tensor]) -> Iterator[None]:
    """In here, each has a copy of its `.grad`."""
    given = {each: each.grad for each in weights if each.grad is not None}
    with no_dispatch():
        for each, gradient in given.items():
            each.grad = gradient.clone()
    yield
    for each, gradient in given.items():
        each.grad = None if each.grad is None else gradient


def _scale(pairs: Iterable[tuple[Part, Tensor]], factor: float) -> None:
    for _, gradient in pairs if factor != 1 else ():
        gradient.mul_(float(np.float32(factor)))


def _sign(group: Mapping[str, Any]) -> float:
    return -1.0 if group.get("maximize") else 1.0


def _rule(kind: Moments, group: Mapping[str, Any]) -> Rule:
    beta1, beta2 = map(float, group.get("betas") or (0.0, group.get("alpha", 1.0)))
    decay = added_decay(kind, group)
    return Rule(kind.is_maximum, decay, beta1, beta2, 1 - beta2 or 1.0, float(group["eps"]))


def _lent(copies: ExitStack, tensor: Tensor | None, is_written: bool) -> int:
    """The address of its values in flat fp32. A copy is written back in the end."""
    if tensor is None:
        return 0
    flat = on_host(tensor.float())
    if flat is not tensor:
        copies.callback(tensor.copy_ if is_written else id, flat)
    return address(flat)
