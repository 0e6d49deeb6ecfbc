"""Which settings leave a model's final loss alone. journal/streaming-by-default.md has the data."""

from math import sqrt

from cotune.core.configuration import Setting

# Summed at fewer bits, a model with tables has ended 6% above exact training.
HARMLESS_BITS = 8.0
# Of the final loss. It leaves a margin under the promised 2%.
HARMLESS_RISE = 0.0175
# Streaming has not been shown harmless on more.
_MOST_PODS = 4


def streaming_harm(bits: float, pods: float) -> float:
    """The share by which streaming raised the final loss of the model that it hurt most."""
    return 0.006 * sqrt(pods / 2) / bits + 0.004 * max(pods - 2, 0)


def is_mild(setting: Setting, pods: int) -> bool:
    """Whether its exchange is harmless for any model and schedule. Its batch is another matter."""
    if not setting.streams:
        return setting.bits >= HARMLESS_BITS
    # With nothing on time, a stiff model can collapse.
    is_shown = pods <= _MOST_PODS and setting.parts()[0] > 0
    return is_shown and streaming_harm(setting.bits, pods) <= HARMLESS_RISE
