"""Which settings leave a model's final loss alone. journal/streaming-by-default.md has the data."""

from math import sqrt

from cotune.core.configuration import Setting

# Summed at fewer bits, a model with tables has ended 6% above exact training.
HARMLESS_BITS = 8.0
# The share by which a final loss may exceed DDP's, unless the owner says otherwise.
PROMISED_TOLERANCE = 0.02
# Of a tolerance, what the harm that has been measured may take up.
_MARGIN = 0.875
# Streaming has been shown harmless on so many pods, and has been measured on so many.
_HARMLESS_PODS, _MEASURED_PODS = 4, 8
# The share of extra data that lowers a final loss by a share of itself.
_DATA_PER_LOSS = 5.0


def streaming_harm(bits: float, pods: float) -> float:
    """The share by which streaming raised the final loss of the model that it hurt most."""
    return 0.006 * sqrt(pods / 2) / bits + 0.004 * max(pods - 2, 0)


def make_up(setting: Setting, pods: int, tolerance: float) -> float:
    """The share of extra training that would bring a setting's harm within a tolerance."""
    if not setting.streams:
        return 0.0
    return _DATA_PER_LOSS * max(streaming_harm(setting.bits, pods) - _MARGIN * tolerance, 0.0)


def is_mild(
    setting: Setting, pods: int, tolerance: float = PROMISED_TOLERANCE, extra_training: float = 0.0
) -> bool:
    """Whether its exchange keeps any model and schedule within these terms. Its batch may not."""
    if not setting.streams:
        return setting.bits >= HARMLESS_BITS
    is_allowed_more = tolerance > PROMISED_TOLERANCE or extra_training > 0
    most_pods = _MEASURED_PODS if is_allowed_more else _HARMLESS_PODS
    # With nothing on time, a stiff model can collapse.
    is_measured = pods <= most_pods and setting.parts()[0] > 0
    return is_measured and make_up(setting, pods, tolerance) <= extra_training
