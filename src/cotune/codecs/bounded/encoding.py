"""The sender in plain numpy: its definition, and the fallback for the compiled kernels.

Those round differently, so their payloads may differ a little. Any receiver reads both.
"""

import sys
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cotune.codecs.bounded import decoding, factors, format, records
from cotune.codecs.bounded.format import Ints
from cotune.codecs.bounded.packing import pack
from cotune.codecs.bounded.records import Records, State, Survey
from cotune.codecs.codec import Bytes
from cotune.core.gradients import Floats

Doubles = NDArray[np.float64]
NOWHERE = np.empty(0, np.float32)
_SQUARE_OFFSET = (1023 - records.SQUARE_BIAS) << 7


class _Tensor(NamedTuple):
    """All but `state` are of the live rows and columns only."""

    state: State
    rows: Ints
    columns: Ints
    gradient: Floats
    owed: Floats
    row_scales: Ints
    column_scales: Ints
    centre: int
    scales: Floats
    even: Floats
    directions: Floats
    strengths: Floats


class _Writer:
    def __init__(self) -> None:
        self.streams: list[list[Bytes]] = [[np.empty(0, np.uint8)] for _ in range(format.STREAMS)]

    def put(self, stream: int, symbols: Bytes) -> None:
        if stream != format.UNSENT:
            self.streams[stream].append(symbols)

    def number(self, number: int, size: int = 1) -> None:
        self.put(format.HEADS, np.array([number], "<i4").view(np.uint8)[:size])

    def vector(self, levels: Ints) -> None:
        symbols = format.symbols_of(levels)
        stream = int(format.class_of(symbols.mean())) if symbols.any() else format.UNSENT
        self.number(stream)
        self.put(stream, symbols)


def residuals(state: State) -> Floats:
    return (state & np.uint32(0xFFFF0000)).view(np.float32)


def _squares(state: State) -> Doubles:
    return ((state & 0xFFFF).astype(np.int64) + _SQUARE_OFFSET << 45).view(np.float64)


def with_residuals_scaled(state: State, sizes: Ints, shares: Floats) -> State:
    """Each tensor's by its share. It leaves `state` as it is, for the round may be aborted."""
    if not len(changed := np.flatnonzero(shares < 1)):
        return state
    state, stops = state.copy(), sizes.cumsum()
    for index in changed:
        part = state[stops[index] - sizes[index] : stops[index]]
        part[:] = _upper_half(residuals(part) * np.float32(shares[index])) | part & 0xFFFF
    return state


def scale_last_step(before: State, after: State, share: float) -> None:
    """Keeps in `after` only what `share` of a step's gradient would have added to the squares."""
    old, new = _squares(before), _squares(after)
    kept = np.minimum(new, old + share**2 * (new - old))
    after -= (after & 0xFFFF) - ((kept.view(np.int64) >> 45) - _SQUARE_OFFSET).astype(np.uint32)


@np.errstate(all="ignore")
def measure(
    sides: Ints,
    values: Floats,
    before: State,
    after: State,
    survey: Survey,
    ranks: Ints,
    measured: Records,
    /,
) -> object:
    """Fills `measured`, with up to `ranks` strengths. Returns the work for `encode`."""
    residual = residuals(before) * np.float32(survey.residual_share)
    owed = values + residual * np.float32(survey.feedback)
    if not np.abs(owed).max() < records.LARGEST_VALUE:
        return records.TOO_LARGE if np.isfinite(values).all() else records.NOT_FINITE
    squares = _squares(before)
    squares += survey.step_share * (np.square(values, dtype=np.float64) - squares)
    # Rounded at random, as a step's change can be less than the last place.
    random = format.random_bytes(survey.seed, np.arange(1), len(values))[0].astype(np.int64)
    codes = (squares.view(np.int64) + (random << 37) >> 45) - _SQUARE_OFFSET
    after[:] = _upper_half(residual) | codes.clip(0, 0xFFFF)
    measured[:] = 0
    tensors, start = [], 0
    for index, (rows, columns) in enumerate(sides.tolist()):
        span = slice(start, start := start + rows * columns)
        gradient, due = values[span].reshape(rows, columns), owed[span].reshape(rows, columns)
        state = after[span].reshape(rows, columns)
        tensor = _measure(gradient, due, state, survey, ranks[index]) if gradient.any() else None
        tensors.append(tensor)
        if tensor:
            strengths = np.pad(tensor.strengths, (0, format.LARGEST_RANK - len(tensor.strengths)))
            energy = np.square(tensor.even).sum()
            measured[index] = *tensor.even.shape, np.count_nonzero(gradient), energy, strengths
    return sides, tensors


def _measure(gradient: Floats, owed: Floats, state: State, survey: Survey, rank: int) -> _Tensor:
    is_matrix = len(gradient) > 1
    rows = np.flatnonzero(gradient.any(axis=1))
    columns = np.flatnonzero(gradient.any(axis=0) | (not is_matrix))
    live = np.ix_(rows, columns)
    gradient, owed = gradient[live], owed[live]
    now, running = np.square(owed, dtype=np.float64) + 1e-100, _squares(state[live])
    by_column = capped = np.ones(len(columns))
    if is_matrix:
        by_column, usual = ((it / it.mean(axis=1)[:, None]).mean(axis=0) for it in (now, running))
        capped = np.minimum(by_column, survey.scale_cap**2 * usual)
    by_row = np.minimum((now / by_column).mean(axis=1), survey.scale_cap**2 * running.mean(axis=1))
    centre = round(np.log2(by_row).mean())
    row_scales, column_scales = (
        _levels(np.rint(side)) for side in (np.log2(by_row) - centre, np.log2(capped))
    )
    scales = np.outer(format.scale_of(centre + row_scales), format.scale_of(column_scales))
    even = np.nan_to_num(owed / scales).clip(-1e6, 1e6)
    found = factors.directions(even, min(rank, min(even.shape) // 2))
    sizes = row_scales, column_scales, centre, scales
    return _Tensor(state, rows, columns, gradient, owed, *sizes, even, *found)


@np.errstate(all="ignore")
def encode(
    work: object,
    choices: Records,
    seed: int,
    dithered: bool,
    outcomes: Records,
    sent: Floats = NOWHERE,
    /,
) -> tuple[bytes, list[bytes]]:
    """The modes and sections of a payload. It fills `outcomes`, and the residuals of `after`.

    `sent` gets what a receiver will decode.
    """
    assert isinstance(work, tuple)
    sides, tensors = work
    writer, outcomes[:] = _Writer(), 0
    for index, tensor in enumerate(tensors):
        if tensor:
            own_seed = format.tensor_seed(seed, index)
            outcomes[index] = _encode(writer, tensor, choices[index], own_seed, dithered)
        else:
            writer.number(0)
    packed = pack(list(map(np.concatenate, writer.streams)))
    if len(sent):
        decoding.decode(sides, [(seed, *packed)], sys.maxsize, sent)
    return packed


def _encode(
    writer: _Writer, tensor: _Tensor, choice: Records, seed: int, dithered: bool
) -> tuple[float, ...]:
    live, is_matrix = np.ix_(tensor.rows, tensor.columns), len(tensor.state) > 1
    codes = tensor.state[live] & np.uint32(0xFFFF)
    grid_code, shrink = factors.short_code(choice["grid"]), round(128 * float(choice["shrink"]))
    grid, rank = format.short_float(grid_code), int(choice["rank"])
    found = tensor.directions[:rank], tensor.strengths[:rank]
    fitted = factors.fit(tensor.even, *found, float(choice["factor_grid"]))
    product = np.zeros_like(tensor.even)
    if fitted:
        product = decoding.product_of(format.short_float(fitted.unit), *fitted[1:])

    # A running square's code is about 128 times its logarithm.
    scale_codes = np.add.outer(tensor.row_scales, tensor.column_scales) + tensor.centre
    over = 128 * (scale_codes + records.SQUARE_BIAS) - int(256 * np.log2(choice["value_cap"]))
    halvings = (over - codes + 255 >> 8).clip(0, format.MOST_HALVINGS)
    holes = tensor.gradient == 0
    # With no dither and no factors, a level of zero is a zero, and needs no mark.
    hole_mark = format.HOLE if dithered or fitted else 0
    marks = np.where(holes, hole_mark, halvings + (halvings > 0)).astype(np.uint8)

    held = tensor.even.clip(-records.MOST_DAMPED, records.MOST_DAMPED) * choice["damping"]
    rest = (tensor.even - held - product * decoding.is_predicted(marks)) / np.ldexp(grid, -halvings)
    random = None
    if dithered:
        random = format.random_bytes(seed, tensor.rows, tensor.state.shape[1])[:, tensor.columns]
        dither, sign = format.dither_of(random)
        rounded = np.rint(rest * sign + dither)
    else:
        rounded = np.copysign(np.rint(np.abs(rest) - choice["widening"]), rest)
    escaped = (np.abs(rounded) > format.LARGEST_LEVEL) | (halvings == format.MOST_HALVINGS)
    escaped &= ~holes
    levels = _levels(rounded * ~holes)
    symbols = np.where(escaped, np.uint8(format.ESCAPE), format.symbols_of(levels))
    sent = decoding.placed(levels, random, marks, product, grid, np.float32(shrink / 128))
    sent = np.where(holes, 0, np.where(escaped, tensor.owed, sent * tensor.scales))
    tensor.state[live] = _upper_half(residuals(tensor.state[live]) + tensor.gradient - sent) | codes

    flags = format.LIVE | format.DITHERED * dithered | format.MARKED * bool(marks.any())
    few = [2 * len(it) < side for it, side in zip(tensor[1:3], tensor.state.shape, strict=True)]
    writer.number(flags | format.FEW_ROWS * few[0] | format.FEW_COLUMNS * few[1])
    writer.number(tensor.centre, 2)
    writer.number(grid_code, 2)
    writer.number(shrink)
    if is_matrix:
        for places, side, is_few in zip(tensor[1:3], tensor.state.shape, few, strict=True):
            writer.vector(np.bincount(places, minlength=side) ^ (not is_few))
        writer.vector(tensor.row_scales)
        writer.vector(tensor.column_scales)
        _write_factors(writer, fitted)
    spreads = _write_spreads(writer, np.where(marks, 0, rest), symbols, is_matrix, dithered)
    if marks.any():
        writer.put(format.MARKS, marks.ravel())
    classes = decoding.classes_of(spreads, marks, random)
    for each in range(format.CLASSES):
        writer.put(each, symbols[classes == each])
    writer.put(format.ESCAPED, tensor.owed[escaped].view(np.uint8))

    sample = slice(seed % min(records.SAMPLE_STRIDE, len(sent)), None, records.SAMPLE_STRIDE)
    noise = np.square((sent - tensor.gradient)[sample], dtype=np.float64) / _squares(codes[sample])
    raised = ((levels != 0) & ~escaped & (marks == 0))[sample]
    excess = (np.abs(levels[sample]) - np.abs(rest[sample]))[raised].sum()
    return (~holes[sample]).sum(), noise.clip(0, 1e6).sum(), raised.sum(), excess


def _write_factors(writer: _Writer, fitted: factors.Factors | None) -> None:
    writer.number(len(fitted.weights) if fitted else 0)
    if fitted:
        writer.number(fitted.unit, 2)
        writer.put(format.HEADS, fitted.weights.astype(np.uint8))
        for left, right in zip(fitted.left, fitted.right, strict=True):
            writer.vector(left)
            writer.vector(right)


def _write_spreads(
    writer: _Writer, rest: Floats, symbols: Bytes, is_matrix: bool, dithered: bool
) -> Ints:
    """They only choose each symbol's stream, so a poor one costs bits and adds no error."""
    sizes = np.minimum(np.abs(rest), format.LARGEST_LEVEL) + 1e-3
    sides = [np.zeros(side, np.int64) for side in rest.shape]
    if dithered:
        spread = round(2 * np.log2(sizes.mean())) + format.UNIT_SPREAD
        for axis in 0, 1:
            if is_matrix and rest.shape[axis] >= records.FEWEST_FOR_SPREAD:
                sides[1 - axis] = _levels(np.rint(2 * np.log2(sizes.mean(axis) / sizes.mean())))
    else:
        spread = int(np.searchsorted(format.CONTEXTS[::8], format.class_of(symbols.mean())))
    writer.number(spread)
    for side in sides if is_matrix else ():
        writer.vector(side)
    return np.asarray(spread + np.add.outer(*sides))


def _levels(whole: Floats | Doubles) -> Ints:
    return whole.clip(-format.LARGEST_LEVEL, format.LARGEST_LEVEL).astype(np.int64)


def _upper_half(values: Floats) -> State:
    return values.view(np.uint32) + np.uint32(0x8000) & np.uint32(0xFFFF0000)
