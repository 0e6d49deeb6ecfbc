"""How many bits a streaming pod sends after each step: fewer while its link is slow, more after.

Harm adds up over a run, about as one over the bits. So a setting's bits are a harmonic mean, and
steps that send more earn the credit on which later ones send less. With none left, the job waits.
journal/streaming.md has the measurements.
"""

from math import inf

# Of the setting's bits.
LEAST_SHARE, MOST_SHARE = 0.25, 1.5
# In steps' worth of harm at the setting's bits.
MOST_CREDIT = 200.0
# Of a step's own time, what its crossing should take. A link that is always busy has a queue.
BUSY_SHARE = 0.8
_SMOOTHING = 0.3


class BitRate:
    def __init__(self) -> None:
        self._credit = 0.0
        # The steps that one bit a value takes to arrive here.
        self.crossing = 0.0

    def observe(self, steps_a_bit: float, is_over: bool) -> None:
        """Of the last step's pieces: how long they took, or have taken so far."""
        smoothed = self.crossing + _SMOOTHING * (steps_a_bit - self.crossing)
        self.crossing = smoothed if is_over else max(self.crossing, steps_a_bit / BUSY_SHARE)

    def choose(self, mean_bits: float, elsewhere: float = 0.0) -> float:
        """`elsewhere` is the slowest `crossing` of the other pods."""
        slowest = max(self.crossing, elsewhere)
        fitting = BUSY_SHARE / slowest if slowest else inf
        least = max(LEAST_SHARE, 1 / (1 + self._credit))
        most = MOST_SHARE if self._credit < MOST_CREDIT else 1.0
        share = min(max(fitting / mean_bits, least), most)
        self._credit += 1 - 1 / share
        return share * mean_bits
