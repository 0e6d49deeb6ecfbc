"""Which settings leave a model's final loss alone. journal/streaming-by-default.md has the data."""

from enum import StrEnum
from math import sqrt
from typing import NamedTuple

from cotune.core.configuration import SAFE_BOUND, Setting

# Whether a job with no option may take the cautious form, within its optimizer's safe bound. If
# not, it packs floats, and the headline fleet takes over twice as long. It is off because readers
# wrote recipes that it harms. Turn it on once none can: journal/default-bound.md lists the checks.
CAUTIOUS_BY_DEFAULT = False
# For a job that ends only at its target, which harm costs only time.
MILD_BITS = 8.0
# The limit on harm for a job with no option. An owner also passes it to let a job stream, which a
# job that ends only at its target may do unasked.
USUAL_TOLERANCE = 0.02
IID_ADVICE = (
    "Pass iid_data=True only if every worker gets the same kind of data. A DataLoader with "
    "shuffle=True over all the data needs no such word"
)
# Of a tolerance, what the harm that has been measured may take up.
_MARGIN = 0.875
# Streaming has been shown harmless on so many pods, and has been measured on so many.
_HARMLESS_PODS, _MEASURED_PODS = 4, 8
# The share of extra data that lowers a final loss by a share of itself.
_DATA_PER_LOSS = 5.0
# Lion was harmed this many times more than any of PyTorch's own optimizers.
_OTHER_OPTIMIZER = 1.45


class Doubt(StrEnum):
    """What a run can show, by which the harm measured on other models says nothing of its own."""

    EDITS = "its script changes the gradient's direction"
    FALLING_RATE = "its learning rate has fallen"
    OTHER_CLIP = "its script clips by something other than the gradient's norm"
    ADDED_TERM = "its script adds to the gradient, or changes single values of it"
    IDLE_TENSORS = "some of its tensors have a gradient only now and then"
    SWINGING_STATISTICS = "each step upsets its running statistics"
    DRIFT = "its pods drift further apart than its tolerance allows, at any bits"
    RISEN_LOSS = "its loss has risen since it began to stream"
    STALLED = "it has stopped nearing its held-out target"


def streaming_harm(bits: float, pods: float) -> float:
    """The share by which streaming raised the final loss of the model that it hurt most."""
    return 0.006 * sqrt(pods / 2) / bits + 0.004 * max(pods - 2, 0)


def summing_harm(bits: float, pods: float) -> float:
    """The same for the bounded coder. More than two pods code each value a second time."""
    return 0.02 * (1 if pods <= 2 else 2) / bits**2


class Terms(NamedTuple):
    """What decides how few bits a job may send."""

    pods: int
    has_stock_optimizer: bool = True
    tolerance: float = USUAL_TOLERANCE
    extra_training: float = 0.0
    # Extra training also makes up for the coarse sums that `min_bits` or a pin allows.
    cover_sums: bool = False
    # As in `JobSpec`.
    safe_bound: float = 0.0
    is_doubted: bool = False

    @property
    def usual(self) -> "Terms":
        """Had its owner given the usual tolerance, and no more."""
        return self._replace(tolerance=USUAL_TOLERANCE, extra_training=0.0)

    @property
    def allowance(self) -> float:
        """The harm that is either tolerated or made up for."""
        return self.tolerance + self.extra_training / _DATA_PER_LOSS

    def shortfall(self, setting: Setting) -> float:
        """The share of extra training that would bring a setting's harm within the tolerance."""
        if not self._cover(setting) or setting.is_cautious_within(self.safe_bound):
            return 0.0
        harm_of = streaming_harm if setting.kind.pods_differ else summing_harm
        harm = harm_of(setting.bits, self.pods)
        harm *= 1 if self.has_stock_optimizer else _OTHER_OPTIMIZER
        if setting.form and self.safe_bound:
            harm *= (SAFE_BOUND / self.safe_bound) ** 2
        return _DATA_PER_LOSS * max(harm - _MARGIN * self.tolerance, 0.0)

    def make_up(self, setting: Setting) -> float:
        """The share of extra data that the job trains on at a setting."""
        return self.extra_training and min(self.shortfall(setting), self.extra_training)

    def allow(self, setting: Setting) -> bool:
        """Whether they let a job stream so. They allow no coded sum, and no other batch."""
        has_terms = self.tolerance or self.extra_training
        if self.is_doubted or not (setting.kind.pods_differ and has_terms):
            return False
        are_wide = self.tolerance > USUAL_TOLERANCE or self.extra_training > 0
        most_pods = _MEASURED_PODS if are_wide else _HARMLESS_PODS
        # With nothing on time, a stiff model can collapse.
        is_measured = self.pods <= most_pods and setting.parts()[0] > 0
        return is_measured and self.shortfall(setting) <= self.extra_training

    def tolerance_for(self, setting: Setting) -> float | None:
        """The least that would allow it, in whole percent, and not under the usual one."""
        percents = range(round(100 * USUAL_TOLERANCE), 101)
        wider = (self._replace(tolerance=percent / 100) for percent in percents)
        return next((terms.tolerance for terms in wider if terms.allow(setting)), None)

    def _cover(self, setting: Setting) -> bool:
        return setting.kind.pods_differ or (self.cover_sums and bool(setting.form))
