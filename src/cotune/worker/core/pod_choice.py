"""Whether a job's pods code what moves inside them, or move fp32 and leave coding to the owners.

Coding wins unless links are fast and cores are few. How fast they are for this gradient, with its
zeros, shows only in real steps, so where coding holds a step up the lead tries both.
"""

from collections import defaultdict
from statistics import median

from msgspec.structs import astuple

from cotune.core.configuration import FULL_BITS, Setting
from cotune.core.jobs import JobSpec
from cotune.core.measurements import Parts

# With less, the difference is a few milliseconds.
LEAST_GRADIENT_BYTES = 32_000_000
# Of each way. The first does not count, as it makes the coders and their memory.
TRIED_STEPS = 4
# Of a step: what coding must take for a trial, and what the plain pod must then save.
WORTHWHILE_SHARE = 0.05


class PodChoice:
    """Call `order` as each step is committed, and then `observe` once it is applied."""

    def __init__(self, spec: JobSpec, pods: list[int]) -> None:
        """`pods` has each worker's."""
        is_large = spec.gradient_bytes >= LEAST_GRADIENT_BYTES
        self._has_choice = is_large and 1 < len(set(pods)) < len(pods)
        self._seen: dict[tuple[Setting, bool], list[Parts]] = defaultdict(list)
        self._ran_plain = self._next_plain = False

    def order(self, setting: Setting) -> bool:
        """Whether the next step, which has this setting, is to be plain."""
        self._ran_plain, self._next_plain = self._next_plain, self._prefers_plain(setting)
        return self._next_plain

    def observe(self, setting: Setting, parts: Parts) -> None:
        if len(seen := self._seen[setting, self._ran_plain]) < TRIED_STEPS:
            seen.append(parts)

    def _prefers_plain(self, setting: Setting) -> bool:
        coded, plain = self._seen[setting, False], self._seen[setting, True]
        applies = self._has_choice and setting.bits < FULL_BITS and not setting.streams
        if not applies or len(coded) < TRIED_STEPS:
            return False
        worthwhile_s = WORTHWHILE_SHARE * median(sum(astuple(parts)) for parts in coded[1:])
        if median(parts.coding_s - parts.pod_s for parts in coded[1:]) < worthwhile_s:
            return False
        return len(plain) < TRIED_STEPS or _own_s(plain) < _own_s(coded) - worthwhile_s


def _own_s(steps: list[Parts]) -> float:
    """Without what varies with other tenants and with the script."""
    return median(sum(astuple(parts)) - parts.spine_s - parts.update_s for parts in steps[1:])
