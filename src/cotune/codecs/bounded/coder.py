"""Sums a chunk across pods with a bound on each value's error.

Only a sender keeps state. A payload says all that is needed to decode it, so no abort, switch or
lost worker can leave two pods decoding differently.
"""

import struct
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest, xxh32_intdigest

from cotune.codecs.bounded import format, kernels, payload, records, rule
from cotune.codecs.bounded.agreement import Agreement
from cotune.codecs.bounded.encoding import (
    NOWHERE,
    residuals,
    scale_last_step,
    with_residuals_scaled,
)
from cotune.codecs.bounded.packing import Sections
from cotune.codecs.bounded.payload import Tag
from cotune.codecs.bounded.records import Records, State
from cotune.codecs.bounded.sample import Sample
from cotune.codecs.chunks import typical_size
from cotune.codecs.interface import Payload, Usage
from cotune.codecs.spec import CodecSpec, Form
from cotune.core.gradients import Floats, Shapes


class _Layout:
    def __init__(self, spec: CodecSpec, shapes: Shapes, typical: int) -> None:
        self.sides = format.matrices(shapes)
        self.sizes = self.sides.prod(axis=1)
        self.count, self.sample = int(self.sizes.sum()), Sample(self.sizes)
        self.fineness = rule.fineness(self.sides, typical or typical_size(shapes))
        self.key = xxh3_64_intdigest(self.sides.tobytes())
        self.largest_bytes = spec.largest_bytes(shapes)
        # A value has at most a mark, a level, an escape, and three symbols of factors and scales.
        self.most_symbols = 9 * self.count + 32 * len(self.sides) + 64


class _Fit(NamedTuple):
    """The bound that a spec's rate has led to, in so many steps."""

    spec: CodecSpec
    bound: float
    steps: int


class _Memory(NamedTuple):
    """What a sender carries from one step to the next. Only `state` is ever written again."""

    state: State
    steps: int
    # The share of the residuals in `state` that is still to be sent.
    share: float
    # Of the last step that was not all zeros.
    energy: float
    swing: rule.Swing
    fitted: _Fit | None
    # By tensor.
    ranks: Floats
    tightness: Floats
    outcomes: Records
    # As `Sample.growth` gave it.
    sampled: Floats


class Sender:
    """One stream of payloads. What a step's payload leaves out is added to the next step's.

    Where a step's value is zero nothing is sent, and the residual waits for a step where it is not.
    """

    def __init__(self, spec: CodecSpec, layout: _Layout, identity: tuple[int, int, int]) -> None:
        self._spec, self._layout, self._identity = spec, layout, identity
        self._memory: _Memory | None = None
        # The round in progress works in a second buffer, so that an abort loses nothing.
        self._spare: State | None = None
        # The last step was a spike, and the spare buffer still has the state before it.
        self._has_spiked = False
        self._next: _Memory | None = None
        # Of the last payload, unless its round was abandoned.
        self.usage, self.sealed = Usage(), b""
        # What expanding it would give, which saves its own sender that work.
        self.sections: Sections | None = None

    @property
    def residual(self) -> Floats | None:
        memory = self._memory
        return residuals(memory.state) * np.float32(memory.share) if memory else None

    def take_over(self, other: "Sender") -> None:
        self._memory, self._spare = other._memory, other._spare

    def encode(
        self, values: Floats, step: int, likeness: rule.Likeness, pods: int, sent: Floats = NOWHERE
    ) -> bytes:
        """`values` are the sum over so many `pods`. `sent` gets what its `sections` decode to."""
        self.sealed = sealed = payload.seal(
            *self._code_enough(values, step, likeness, sent), self._layout.key, pods
        )
        self.usage = self.usage._replace(values=len(values), sent_bytes=len(sealed))
        return sealed

    def abandon(self) -> None:
        self._next, self.usage, self.sealed, self.sections = None, Usage(), b"", None

    def commit(self) -> None:
        self.sealed, self.sections = b"", None
        if self._next and self._memory:
            self._has_spiked = self._next.energy > rule.SPIKE * self._memory.energy > 0
            self._memory, self._spare, self._next = self._next, self._memory.state, None

    def scale_residuals(self, share: float) -> None:
        if self._memory:
            self._memory = self._memory._replace(share=self._memory.share * share)
            # The optimizer never saw a clipped spike, so it must not count in the running sizes.
            if self._has_spiked and self._spare is not None:
                scale_last_step(self._spare, self._memory.state, share)

    def _code_enough(
        self, values: Floats, step: int, likeness: rule.Likeness, sent: Floats
    ) -> tuple[Tag, Payload]:
        spec, bound, steps = self._fit()
        is_checked = spec.form is Form.BOLD and spec.bits and steps < rule.CHECKED_STEPS
        for narrowing in rule.NARROWINGS:
            self.abandon()
            coded = self._code(values, step, likeness, sent, _Fit(spec, bound * narrowing, steps))
            if not (is_checked and self._is_lopsided(values)):
                break
        return coded

    def _is_lopsided(self, values: Floats) -> bool:
        if not (self._memory and self._next):
            return False
        sample, states = self._layout.sample, (self._memory.state, self._next.state)
        before, after = (residuals(each.take(sample.places)) for each in states)
        held_back = sample.share(after - self._memory.share * before, values.take(sample.places))
        return rule.is_lopsided(1 - held_back, self._spec.expected_bits)

    def _code(
        self, values: Floats, step: int, likeness: rule.Likeness, sent: Floats, fit: _Fit
    ) -> tuple[Tag, Payload]:
        spec, layout, tensors = self._spec, self._layout, len(self._layout.sides)
        if not spec.noise_share:
            return Tag.EXACT, values.data
        memory = self._memory = self._memory or self._first_memory()
        if self._spare is None:
            self._spare = np.empty_like(memory.state)
        seed, bound = xxh32_intdigest(struct.pack("<4q", *self._identity, step)), fit.bound
        energy = _energy(values) or memory.energy
        kept = rule.kept_share(spec.form, energy, memory.energy * memory.share**2)
        swing = rule.swung(memory.swing.lately, memory.steps, energy, memory.energy)
        survey = rule.survey(spec, bound, memory.steps, seed, memory.share * kept)
        measured, outcomes = np.empty(tensors, records.MEASURED), np.empty(tensors, records.OUTCOME)
        growth, sampled = layout.sample.growth(values, memory.sampled)
        each_kept = rule.kept_shares(spec.form, growth, memory.share, kept)
        before = with_residuals_scaled(memory.state, layout.sizes, each_kept)
        states, self._has_spiked = (before, self._spare), False
        tried = rule.ranks_to_try(spec, memory.ranks, memory.steps)
        work = kernels.measure(layout.sides, values, *states, survey, tried, measured)
        if work == records.NOT_FINITE:
            return Tag.NOT_FINITE, b""
        if work == records.TOO_LARGE:
            return Tag.EXACT, values.data
        shares = layout.fineness * memory.tightness * rule.live_shares(spec, layout.sizes, measured)
        wary = rule.wary_spec(spec, bound, memory.steps)
        choices = rule.choose(wary, bound, shares, measured, memory.outcomes, likeness, swing)
        packed = kernels.encode(work, choices, seed, spec.form is Form.CAUTIOUS, outcomes, sent)
        body = payload.compress(seed, *packed)
        if len(body) >= values.nbytes:
            return Tag.EXACT, values.data
        self.sections = seed, *packed
        fitted = None
        if spec.bits:
            sent_bits = 8 * (payload.HEAD_BYTES + len(body) + payload.CHECKSUM_BYTES) / layout.count
            next_bound = rule.next_bound(spec.form, bound, sent_bits, spec.bits)
            fitted = _Fit(spec, next_bound, fit.steps + 1)
        tightness = rule.tightened(spec.form, memory.tightness, bound, outcomes)
        ranks = np.where(measured["rows"], choices["rank"], memory.ranks)
        by_tensor = ranks, tightness, outcomes, sampled
        self._next = _Memory(self._spare, memory.steps + 1, 1.0, energy, swing, fitted, *by_tensor)
        self.usage = Usage(0, 0, 0, float(outcomes["noise"].sum()), int(outcomes["sampled"].sum()))
        return Tag.CODED, body

    def _fit(self) -> _Fit:
        spec, fitted = self._spec, self._memory.fitted if self._memory else None
        if fitted and fitted.spec == spec:
            return fitted
        return _Fit(spec, spec.bound or rule.first_bound(spec.form, spec.expected_bits), 0)

    def _first_memory(self) -> _Memory:
        state, ones = np.zeros(self._layout.count, np.uint32), np.ones_like(self._layout.fineness)
        outcomes, ranks = np.zeros(len(ones), records.OUTCOME), rule.FIRST_RANK * ones
        sampled = np.zeros(len(self._layout.sample.places), np.float32)
        return _Memory(state, 0, 1.0, 0.0, rule.Swing(), None, ranks, ones, outcomes, sampled)


class BoundedCoder:
    """The `Coder` of the cautious and bold forms."""

    def __init__(
        self, spec: CodecSpec, shapes: Shapes, pod_index: int, seed: int, typical: int
    ) -> None:
        self._layout = layout = _Layout(spec, shapes, typical)
        self.spec, self.size = spec, spec.expected_bytes(shapes)
        self._guarded = guarded = rule.guarded_spec(spec)
        self.own = Sender(guarded, layout, (seed, pod_index, 0))
        self.merged = Sender(rule.merged_spec(guarded), layout, (seed, pod_index, 1))
        self._agreement, self._step = Agreement(layout.sample), 0
        # Until the next `finish`, it holds what this pod's payload decodes to.
        self._begun = NOWHERE

    def take_over(self, other: "BoundedCoder") -> None:
        self.own.take_over(other.own)
        self.merged.take_over(other.merged)
        self._agreement = other._agreement
        self._agreement.abandon()
        if (other._guarded.form, self._guarded.form) == (Form.BOLD, Form.CAUTIOUS):
            # Many steps' gradient may wait there, and would arrive all at once.
            self.scale_residuals(0)

    @property
    def usage(self) -> Usage:
        return self.own.usage._replace(merged_bytes=self.merged.usage.sent_bytes)

    def encode(self, pod_sum: Floats, step: int, out: Floats | None = None) -> Payload:
        self._step, self._begun = step, NOWHERE if out is None else out
        self.merged.abandon()
        self._agreement.see_own(pod_sum)
        return self.own.encode(pod_sum, step, self._agreement.of_own, 1, self._begun)

    def merge(self, payloads: Sequence[Payload]) -> Payload:
        total = np.empty(self._layout.count, np.float32)
        self.finish(payloads, total)
        return self.merged.encode(total, self._step, self._agreement.of_sum, len(payloads))

    def finish(self, payloads: Sequence[Payload], out: Floats) -> None:
        try:
            self._add_up(payloads, out)
        except ValueError as error:
            raise ValueError(f"a payload is refused: {error}") from error

    def commit(self) -> None:
        self._agreement.commit()
        self.own.commit()
        self.merged.commit()

    def abandon(self) -> None:
        self._begun = NOWHERE
        self._agreement.abandon()
        self.own.abandon()
        self.merged.abandon()

    def scale_residuals(self, share: float) -> None:
        self.own.scale_residuals(share)
        self.merged.scale_residuals(share)

    def _own_sections(self, data: Payload) -> Sections | None:
        alike = (it for it in (self.own, self.merged) if len(it.sealed) == len(data))
        return next((it.sections for it in alike if it.sealed.startswith(data)), None)

    def _add_up(self, payloads: Sequence[Payload], out: Floats) -> None:
        layout, most = self._layout, self._layout.most_symbols
        opened = [payload.unseal(each, layout.key, layout.largest_bytes) for each in payloads]
        coded = [
            self._own_sections(each) or payload.expand(body, 2 * most)
            for each, (tag, _, body) in zip(payloads, opened, strict=True)
            if tag is Tag.CODED
        ]
        begun, self._begun = self._begun, NOWHERE
        # Only the first two terms of a sum may change places.
        own = [at for at, it in enumerate(coded[:2]) if it is self.own.sections and out is begun]
        if own:
            del coded[own[0]]
        kernels.decode(layout.sides, coded, most, out, bool(own))
        for tag, _, body in opened:
            if tag is Tag.NOT_FINITE:
                out.fill(np.nan)
            elif tag is Tag.EXACT:
                if len(body) != out.nbytes:
                    raise ValueError(f"it has {len(body)} bytes of values, not {out.nbytes}")
                with np.errstate(invalid="ignore", over="ignore"):
                    out += np.frombuffer(body, np.float32)
        self._agreement.see_sum(out, sum(pods for _, pods, _ in opened), _energy(out))


@np.errstate(all="ignore")
def _energy(values: Floats) -> float:
    """In fp32 where that is safe, as it is much quicker."""
    quick = float(values @ values)
    return quick if 1e-25 < quick < 1e35 else float(np.square(values, dtype=np.float64).sum())
