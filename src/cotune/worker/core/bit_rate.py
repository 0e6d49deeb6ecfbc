"""How many bits a streaming pod sends after each step: fewer while its link is slow, more after.

Harm adds up over a run, about as one over the bits. So a setting's bits are a harmonic mean, and
steps that send more earn the credit on which later ones send less. With none left, the job waits.
journal/streaming.md has the measurements.

A job that ends only at its target pays for harm in time, and a wait costs it more. So its setting's
bits are a ceiling, and it sends what fits: journal/sending-what-fits.md and journal/late-bits.md.
"""

from collections.abc import Mapping
from math import inf

from cotune.core.configuration import FULL_BITS, LEAST_FITTING_SHARE, Grant, fewest_fitting

# Of the setting's bits.
LEAST_SHARE, MOST_SHARE = 0.25, 1.5
# In steps' worth of harm at the setting's bits.
MOST_CREDIT = 200.0
# A wait of up to this share of a step's own time is let pass, and the bits then rise by as much.
HARMLESS_WAIT = 0.04
# A link is short once the setting's bits would take so many steps to cross, in a running mean with
# that gain. Factors take about half of such a wait to code.
_SHORT_LOAD, _LOAD_GAIN = 1.1, 0.2
# It stays so for this many steps more, as each change of coder wastes part of a step's bits.
SHORT_STEPS = 16
# Where they are only a ceiling, the wait that is let pass is this share, and this over the bits:
# the fewer are sent, the more each is worth. That also levels the jobs that share a queue.
_LEAST_WAIT, _WAIT_AT_ONE_BIT = 0.02, 0.0007
# They then rise by this share for each step since the last such wait, up to the second share.
_FITTING_RISE, _MOST_RISE = 0.05, 0.25
# Or they fall by so many times the excess wait, but only this share below what would have fitted.
_FITTING_FALL, _MOST_UNDERSHOOT = 3, 0.05
# Other tenants' queue holds up any step, however little it sends. So they fall under their usual
# least share only as far as they need to, to fit into this part of the job's floor.
_PART_OF_FLOOR = 1 / 3
# Bits that fit there have room, so this much more of a wait is put down to other causes.
_OTHER_WAIT = 0.15
# Of the running mean of the time that a step's own bytes take to cross.
_CROSSING_GAIN = 0.3
# More than two clocks drift apart in a second.
_DRIFT = 2e-4
# Far more bits than any setting has, so that the strain never wears down to nothing.
_LEAST_STRAIN = 1e-3


def floor_bits(gradient_bytes: int, pods: int, grant: Grant, step_s: float) -> float:
    """What the job's guaranteed rate carries in a step; infinite until a step has been timed."""
    whole = gradient_bytes * (pods - 1)
    return FULL_BITS * grant.floor * step_s / whole if step_s and whole > 0 else inf


class BitRate:
    def __init__(self) -> None:
        self._credit = self._bits = self._bits_before = self._due_at = self._held_ahead_s = 0.0
        self._fits, self._rise, self._assured = False, 0.0, inf
        self._crossing_s, self._has_room = inf, False
        # By pod, the least that this worker's clock was ahead of a ballot's, and when.
        self._offsets: dict[int, tuple[float, float]] = {}
        # One over the bits that would just fit on their way here.
        self.strain = 0.0
        self._load, self._short_steps = 1.0, 0

    @property
    def is_short(self) -> bool:
        return self._short_steps > 0

    def hear(self, sent_at: Mapping[int, float], now: float) -> None:
        """The other pods' ballots are in. On an empty link, they would have been sooner."""
        queued = (self._queued_s(pod, at, now) for pod, at in sent_at.items())
        self._due_at = now - min(queued, default=0.0)

    def hear_ahead(self, sent_at: Mapping[int, float], since: float, now: float) -> None:
        """The pod has waited for their summaries, which queue behind the last step's bits."""
        self.hear(sent_at, now)
        self._held_ahead_s = now - max(since, self._due_at)

    def judge_link(self, bits: float, strain: float) -> None:
        """By the setting's `bits` and the highest `strain` on any ballot, so all workers agree."""
        self._load += _LOAD_GAIN * (bits * strain - self._load)
        self._short_steps = SHORT_STEPS if self._load > _SHORT_LOAD else self._short_steps - 1

    def crossed(self, busy_s: float) -> None:
        """By the kernel's acknowledgements, which a busy machine does not delay."""
        known_s = busy_s if self._crossing_s == inf else self._crossing_s
        self._crossing_s = known_s + _CROSSING_GAIN * (busy_s - known_s)

    def observe(self, own_s: float, posted_at: float, now: float) -> None:
        """The step's pieces are in too. `own_s` is its time without waiting."""
        held_s, self._held_ahead_s = self._held_ahead_s + now - max(posted_at, self._due_at), 0.0
        self._has_room = self._crossing_s <= HARMLESS_WAIT * own_s
        if self._fits and own_s > 0:
            self._follow(held_s / own_s)
        elif held_s > HARMLESS_WAIT * own_s and self._bits_before:
            self.strain = max(self.strain, (1 + held_s / own_s) / self._bits_before)
        else:
            self.strain = max(self.strain / (1 + HARMLESS_WAIT), _LEAST_STRAIN)

    def choose(
        self,
        bits: float,
        elsewhere: float = 0.0,
        least_bits: float = inf,
        floor_bits: float = inf,
        sent_share: float = 1.0,
    ) -> float:
        """`elsewhere` is the highest `strain` in the other pods. `least_bits` need no credit.

        A coder that does as well with fewer sends only `sent_share` of bits that go by credit.
        """
        self._fits = least_bits < bits
        if self._fits:
            self._assured = _PART_OF_FLOOR * floor_bits
            enough = min(LEAST_FITTING_SHARE * bits, self._assured)
            chosen = self._fit(bits, max(least_bits, enough), elsewhere)
        else:
            chosen = self._on_credit(bits, elsewhere, sent_share)
        self._bits_before, self._bits = self._bits, sent_share * chosen
        return chosen

    def _follow(self, wait: float) -> None:
        allowed = _LEAST_WAIT + _WAIT_AT_ONE_BIT / self._bits
        allowed += _OTHER_WAIT * (self._bits <= self._assured < inf)
        if wait > allowed:
            cut = 1 + min(_FITTING_FALL * (wait - allowed), wait + _MOST_UNDERSHOOT)
            self.strain, self._rise = max(self.strain, cut / (self._bits_before or inf)), 0.0
        else:
            self._rise = min(self._rise + _FITTING_RISE, _MOST_RISE)
            self.strain /= 1 + self._rise * (1 - max(wait, 0.0) / allowed)

    def _fit(self, most_bits: float, least_bits: float, elsewhere: float) -> float:
        least = max(fewest_fitting(most_bits), least_bits)
        self.strain = min(max(self.strain, 1 / most_bits), 1 / least)
        if self._has_room:  # Whatever was waited for, it was not these bytes.
            least = max(least, min((1 + 2 * _FITTING_RISE) * self._bits, most_bits))
        return max(1 / max(self.strain, elsewhere), least)

    def _on_credit(self, mean_bits: float, elsewhere: float, sent_share: float) -> float:
        sent = sent_share * mean_bits
        # It starts at the setting's own, as a long step's first waits would be dear.
        self.strain = min(self.strain or 1 / sent, 1 / (LEAST_SHARE * sent))
        strain = max(self.strain, elsewhere)
        least = max(LEAST_SHARE, 1 / (1 + self._credit))
        most = MOST_SHARE if self._credit < MOST_CREDIT else 1.0
        share = min(max(1 / (strain * sent), least), most)
        self._credit += 1 - 1 / share
        return share * mean_bits

    def _queued_s(self, pod: int, sent_at: float, now: float) -> float:
        least, at = self._offsets.get(pod, (inf, now))
        least = min(least + _DRIFT * (now - at), now - sent_at)
        self._offsets[pod] = least, now
        return now - sent_at - least
