"""All that a sender chooses, and every constant that trades bits against harm.

The choices are written in the payload, so a receiver needs none of this, and pods may differ in it.
journal/bounded-coder.md has the measurements.
"""

from math import inf, log2
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cotune.codecs.bounded.format import Flags, Ints
from cotune.codecs.bounded.records import CHOICE, Records, Survey
from cotune.codecs.spec import CodecSpec, Form
from cotune.core.configuration import SAFE_BOUND
from cotune.core.gradients import Floats

# A running size is the root of a value's mean square over about so many steps.
RUNNING_STEPS = 100
# A step with so many times the last one's energy counts in them only as far as it is not clipped.
SPIKE = 30
# How many times its running size the scale may be: of a row or a column, and of one value.
SCALE_CAP, VALUE_CAP = 1.0, 2.0
# The bold form's scale includes what waits, which is many steps' gradient at a wide bound. Its
# caps are wider by this much for each unit of the bound's square, or marks would take its bits.
BOLD_CAP_GROWTH = 3.0

# A tensor smaller than the model's typical one, or than this, gets a finer grid: bits are cheap
# there. The share of the grid is at least `FINEST_SHARE`, which is also that of a vector.
LARGE, FINEST_SHARE = 1 << 18, 1 / 8
# The grid is also finer by this power of the share of a tensor's values that are not zero.
LIVE_POWER, LEAST_LIVE_SHARE = {Form.CAUTIOUS: 0.5, Form.BOLD: 0.75}, 1 / 16
# Of what the factors leave. On a finer grid, too many values would lie beyond the largest level.
FINEST_GRID = 1 / 32
WIDEST_BOUND = {Form.CAUTIOUS: 1.0, Form.BOLD: 5.0}
# A wide, dense matrix takes a bit at under this bound, and half as many at this much more. Where
# scales and heads leave a narrow one fewer, a wider bound would hold back nearly all its values.
BOLD_BOUND_AT_A_BIT, BOLD_BOUND_A_HALVING = 1.7, 0.3
# A small matrix has too few values to spare that many at any rate. So it keeps to the first bound,
# at which a wide one takes half a bit. One of so many values gets the second; larger, more.
SMALL_BOLD_BOUND, MIDDLING, MIDDLING_BOLD_BOUND, BOLD_BOUND_A_DOUBLING = 1.75, 1 << 17, 2.9, 0.5
# With more than two pods their sum is coded again: at this share of the bound, or, at a rate, in
# so many more bits, up to twice as many.
MERGED_BOUND_SHARE, MERGED_EXTRA_BITS = 0.5, 1.0

# The bold form's zero reaches this share of its grid.
BOLD_ZERO = 0.8
# Until residuals have spread them, values of one size all fall within that zero, or all round up.
# So in its first steps at a rate, such a payload is made again, on ever narrower bounds.
CHECKED_STEPS, NARROWINGS, MOST_SENT_SHARE = 10, (1.0, 0.85, 0.7, 0.5), 1.15

# The share of the residual that goes with each step. Half has less noise, and more delay.
FEEDBACK = 0.5
# Noise adds to Adam's second moment, which slows it. So the cautious form holds back a share of
# each step's values: at half of the noise's share, their variance would stay as it was. Momentum is
# hurt by any delay, so it takes a little less; and none where the noise is too small to slow Adam.
DAMPING, UNDAMPED_BOUND = 0.4, 1 / 8

# The cautious form drops some of its residual when a chunk's energy falls by more than this.
LARGEST_FALL = 2.0
# One large value can hold that energy level. So a tensor also drops some of its own residual when
# the square of its typical value falls by more than this.
LARGEST_TYPICAL_FALL = 16.0
# Feedback cancels an error only if the next steps count as much, and clipping, the batch's size and
# Adam's denominator all follow the gradient's norm. So where the square of the norm's change in a
# step is over this share, over about so many steps, the grid is as much finer.
STEADY_SWING, SWING_STEPS, LEAST_STEADINESS = 0.08, 30, 1 / 128
# Under this agreement, over about so many steps, pods hold unlike data. Noise sized by one pod's
# gradient would then swamp their sum.
LEAST_AGREEMENT, AGREEMENT_STEPS = 0.7, 10
# Over so few steps, single values of independent gradients seem to cancel this much by chance.
CHANCE_EXCESS = 1.5
# A fixed bound is a share of the batch's own sampling noise, so that it is as harmless for a run
# that mostly swings. That noise counts as at least this share of the values' energy.
LEAST_NOISE_SHARE = 1 / 256
# Error that a swing leaves uncancelled is alike in all directions, where sampling noise is small in
# the weak ones. The less of that noise, the weaker the directions that a run can learn. So the grid
# is also finer where the swing is over this share of the noise's.
SWING_PER_NOISE = 0.4
# A pod that alone trains some direction oscillates alone, which looks like noise. But that cancels
# over steps, where half of a pod's noise or more adds up. Under this share, the noise is doubted.
LEAST_ADDING_UP, DOUBT_POWER = 0.4, 8

MOST_RANK = 64
# Each step tries so many more directions than the last one sent.
MORE_RANK = 4
# The rank that a new sender counts as last sent. Where none was, it tries every so many steps.
FIRST_RANK, PROBE_STEPS = 12, 8
# What a direction must save to be worth its processor time, in bits for each value of the matrix.
RANK_PRICE = 0.001
# The factors' grid, as a share of the one whose error would equal the rest.
FACTOR_GRID = 0.8
# Where the grid follows the rest, the factors get at least about this many bits a value.
LEAST_FACTOR_BITS = 0.1

# A tensor's grid is tightened while its noise is over this many times what the bound should give.
NOISE_SLACK = {Form.CAUTIOUS: 0.4, Form.BOLD: 2.0}
TIGHTEST, LOOSENING = 1 / 4, 1.05


class Swing(NamedTuple):
    """How much a gradient's norm changes from step to step."""

    # The running mean of the change's square, as a share.
    lately: float = 0.0
    # The last step's energy over the one before, or the other way round if that is more.
    ratio: float = 1.0


class Likeness(NamedTuple):
    """How a sender's values compare with the other pods', for each tensor."""

    # The sum's energy for each pod, over the sender's. It is under 1 where gradients cancel.
    agreement: Floats
    # The share of the values' energy that is sampling noise: new at each step, and in each pod.
    noise: Floats
    # That of the sum, whose norm is the one that is clipped.
    swing: Swing = Swing()


def survey(spec: CodecSpec, bound: float, steps: int, seed: int, residual_share: float) -> Survey:
    step_share = 1 / min(steps + 1, RUNNING_STEPS)
    scale_cap = SCALE_CAP * _leeway(spec, bound)
    return Survey(seed, residual_share, FEEDBACK, step_share, scale_cap)


def wary_spec(spec: CodecSpec, bound: float, steps: int) -> CodecSpec:
    """Adam remembers the first steps' noise, so pods count as unlike until they have been seen."""
    is_wary = steps < AGREEMENT_STEPS and bound > FINEST_GRID
    return replace(spec, whitened=True) if is_wary else spec


def kept_share(form: Form, energy: float, last_energy: float) -> float:
    """Of the residual. A full batch's error would swamp the short one that ends an epoch."""
    if form is Form.BOLD or not (energy and last_energy):
        return 1.0
    return min(1.0, LARGEST_FALL * energy / last_energy)


def kept_shares(form: Form, growth: Floats, weight: float, kept: float) -> Floats:
    """Of each tensor's residual, beside what is `kept` of all. The last step had this `weight`."""
    if form is Form.BOLD or not (whole := kept * weight**2):
        return np.ones_like(growth)
    return np.asarray(np.minimum(LARGEST_TYPICAL_FALL * growth, whole) / whole)


def believed_share(adding_up: Floats) -> Floats:
    """Of what looks like sampling noise."""
    return np.asarray(np.minimum(adding_up / LEAST_ADDING_UP, 1) ** DOUBT_POWER, np.float32)


def swung(swing: float, steps: int, energy: float, last_energy: float) -> Swing:
    if not (energy and last_energy):
        return Swing(swing)
    ratio = max(energy / last_energy, last_energy / energy)
    swing += (min(ratio**0.5 - 1, 1) ** 2 - swing) / min(steps + 1, SWING_STEPS)
    return Swing(swing, ratio)


def guarded_spec(spec: CodecSpec) -> CodecSpec:
    """What a sender really codes by. Only the cautious form at a safe bound has every guard."""
    if not 0 < spec.noise_share < 1:
        return spec
    bound = min(spec.bound or SAFE_BOUND, SAFE_BOUND)
    return replace(spec, form=Form.CAUTIOUS, bound=bound, bits=None)


def merged_spec(spec: CodecSpec) -> CodecSpec:
    if spec.bound:
        return replace(spec, bound=spec.bound * MERGED_BOUND_SHARE)
    return replace(spec, bits=spec.expected_bits + min(spec.expected_bits, MERGED_EXTRA_BITS))


def fineness(sides: Ints, typical: int) -> Floats:
    """Each tensor's share of the bound."""
    shares = np.sqrt(sides.prod(axis=1) / min(typical, LARGE)).clip(FINEST_SHARE, 1)
    return np.where(sides[:, 0] > 1, shares, FINEST_SHARE).astype(np.float32)


def ranks_to_try(spec: CodecSpec, sent: Floats, steps: int) -> Ints:
    """Given the ranks that were last `sent`. The kernels are fastest at multiples of four."""
    ranks = np.minimum(sent.astype(np.int64) * 9 // 32 * 4 + MORE_RANK, MOST_RANK)
    return ranks if spec.form is Form.BOLD or steps % PROBE_STEPS == 0 else ranks * (sent > 0)


@np.errstate(all="ignore")
def choose(
    spec: CodecSpec,
    bound: float,
    shares: Floats,
    measured: Records,
    last: Records,
    likeness: Likeness,
    swing: Swing,
) -> Records:
    """Each tensor's grid and rank, given its share of the bound and its `last` outcome."""
    choices = np.zeros(len(measured), CHOICE)
    choices["value_cap"] = VALUE_CAP * _leeway(spec, bound)
    if spec.form is Form.CAUTIOUS:
        cancels = likeness.agreement < LEAST_AGREEMENT
        noise = _harmless_noise(likeness, swing) if spec.bound else np.ones_like(shares)
        worth = np.minimum(noise, np.where(cancels, likeness.agreement, 1))
        bounds = bound * shares * np.sqrt(worth * spec.noise_share)
        _choose_cautious(choices, bounds, measured, cancels | spec.whitened)
        if bound > UNDAMPED_BOUND:
            choices["damping"] = DAMPING * np.fmin(last["noise"] / (last["sampled"] + 1), bounds**2)
    else:
        widest = _widest_bold(spec.bits, measured) if spec.bits else inf
        _choose_bold(choices, np.minimum(bound * shares, widest), measured, last)
    return choices


def _widest_bold(bits: float, measured: Records) -> Floats:
    doublings = np.log2(np.maximum(measured["rows"] * measured["columns"], 1) / MIDDLING)
    by_size = np.maximum(MIDDLING_BOLD_BOUND + BOLD_BOUND_A_DOUBLING * doublings, SMALL_BOLD_BOUND)
    by_rate = BOLD_BOUND_AT_A_BIT - BOLD_BOUND_A_HALVING * log2(bits)
    return np.asarray(np.minimum(by_size, by_rate), np.float32)


def _harmless_noise(likeness: Likeness, own: Swing) -> Floats:
    """The share of the bound's noise that each tensor may have."""
    swing, ratio = map(max, own, likeness.swing)
    noise = np.maximum(likeness.noise, LEAST_NOISE_SHARE)
    steadiness = min((STEADY_SWING / max(swing, STEADY_SWING)) ** 2, 2 * LARGEST_FALL / ratio)
    shares = np.minimum(steadiness, SWING_PER_NOISE * noise / swing)
    return np.asarray(noise * np.maximum(shares, LEAST_STEADINESS), np.float32)


def _choose_cautious(choices: Records, bounds: Floats, measured: Records, whitened: Flags) -> None:
    """The grid follows a value's whole size, so factors save bits. The rank saves the most."""
    rows, columns = (np.maximum(measured[side], 1)[:, None] for side in ("rows", "columns"))
    strengths = _strengths(measured)
    ranks = np.arange(strengths.shape[1], dtype=np.float32)
    entries = ranks * (1 / rows + 1 / columns)
    grids = np.maximum(2 * bounds, FINEST_GRID**2)[:, None]
    # For each rank: the rest's variance, with what rounding the factors adds to it.
    taken = strengths.cumsum(axis=1) - strengths
    rest = np.maximum(measured["energy"][:, None] - taken, 0) / (rows * columns)
    floor = grids**2 / 17
    variance = (rest + floor) / np.maximum(1 - FACTOR_GRID**2 * entries, 0.1)
    sizes = np.log2(1.42 * strengths * (2 / (rows + columns)) / FACTOR_GRID**2 + variance)
    factor_bits = (sizes.cumsum(axis=1) - sizes) * (1 / rows + 1 / columns)
    bits = (factor_bits + (1 - entries) * np.log2(variance)) / 2 + RANK_PRICE * ranks
    tried = np.count_nonzero(strengths, axis=1)
    rank = np.minimum(bits.argmin(axis=1), tried)
    if whitened.any():
        least = np.ceil(LEAST_FACTOR_BITS / 4 / (1 / rows + 1 / columns))[:, 0].astype(np.int64)
        rank = np.minimum(np.maximum(rank, least * whitened), tried)
    chosen = variance[np.arange(len(rank)), rank]
    left, grid = np.maximum(chosen - floor[:, 0], 0), grids[:, 0]
    size = np.sqrt(left.clip(0, 1))
    grid = np.maximum(grid * np.where(whitened, size, 1), FINEST_GRID * size.clip(FINEST_GRID))
    choices["grid"], choices["rank"] = grid, rank
    choices["factor_grid"] = FACTOR_GRID * np.sqrt(12 * (left + grid**2 / 17))


def _choose_bold(choices: Records, bounds: Floats, measured: Records, last: Records) -> None:
    """A wide zero, with levels at the mean of their values, which keeps the gradient's variance."""
    # The bits are so steep in a wide bound that it must make up for the rounding of the scales.
    sizes = np.sqrt(measured["energy"] / np.maximum(measured["rows"] * measured["columns"], 1))
    bounds = np.maximum(bounds * sizes.clip(2**-0.25, 2**0.25), FINEST_GRID / 2)
    choices["grid"] = grid = np.maximum(np.minimum(2 * bounds, 1), bounds / BOLD_ZERO)
    choices["widening"] = bounds / grid - 0.5
    choices["shrink"] = (last["excess"] / (last["raised"] + 16)).clip(-0.5, 0.5)
    cautious = np.zeros_like(choices)
    _choose_cautious(cautious, bounds, measured, np.zeros(len(bounds), bool))
    # Factors would make each zero cost a mark.
    is_dense = 2 * measured["touched"] > measured["rows"] * measured["columns"]
    choices["rank"] = is_dense * cautious["rank"]
    choices["factor_grid"] = cautious["factor_grid"]


def live_shares(spec: CodecSpec, sizes: Ints, measured: Records) -> Floats:
    """A row that is seldom touched keeps its error for long, and costs little."""
    shares = np.maximum(measured["touched"] / sizes, LEAST_LIVE_SHARE)
    return np.asarray(shares ** LIVE_POWER[spec.form], np.float32)


def tightened(form: Form, tightness: Floats, bound: float, outcomes: Records) -> Floats:
    """An even error within the bound has a third of its square, and feedback adds to that."""
    expected = max(bound, FINEST_GRID) ** 2 / 3 * 2 / (2 - FEEDBACK)
    allowed = NOISE_SLACK[form] * expected * outcomes["sampled"]
    change = np.sqrt((allowed + 1e-9) / (outcomes["noise"] + 1e-9))
    return np.asarray((tightness * change.clip(0.5, LOOSENING)).clip(TIGHTEST, 1), np.float32)


def first_bound(form: Form, bits: float) -> float:
    """About the bound at which Gaussian values take `bits`."""
    return min(max(2.07 / (4**bits - 1) ** 0.5, FINEST_GRID / 2), WIDEST_BOUND[form], 3.0)


def next_bound(form: Form, bound: float, sent_bits: float, bits: float) -> float:
    """Half of the way to the bound that would have sent `bits`."""
    excess = np.clip((sent_bits - bits) / min(1, 3 * max(sent_bits, bits)), -1, 1)
    return float(np.clip(bound * 2 ** (excess / 2), FINEST_GRID / 2, WIDEST_BOUND[form]))


def is_lopsided(sent_share: float, bits: float) -> bool:
    """Of a step's own values, the best code for Gaussian ones would send 1 - 4**-bits."""
    return bool(sent_share < 1 - 2**-bits or sent_share > MOST_SENT_SHARE)


def _strengths(measured: Records) -> Floats:
    """Those that any tensor has, and then a zero."""
    count = np.count_nonzero(measured["strengths"].any(axis=0))
    strengths = np.zeros((len(measured), count + 1), np.float32)
    strengths[:, :count] = measured["strengths"][:, :count]
    return strengths


def _leeway(spec: CodecSpec, bound: float) -> float:
    return 1.0 if spec.form is Form.CAUTIOUS else 1 + BOLD_CAP_GROWTH * bound**2
