"""How fast a gateway may send: never above its ceiling, and under it only into free capacity."""

from collections import deque
from math import exp, inf, log, sqrt
from statistics import median

# A sender that wakes this late loses none of its rate.
BUCKET_DEPTH_S = 0.02


class TokenBucket:
    """Kept as the time at which all bytes taken so far are paid for, so a change of rate leaves
    neither a debt nor a credit of the old rate's size. Takers are served in order.
    """

    def __init__(self, rate: float) -> None:
        self.rate = rate
        self._paid_until = -inf

    def take(self, size: float, now: float) -> float:
        """Returns the time from which these bytes may leave."""
        self._paid_until = max(self._paid_until, now - BUCKET_DEPTH_S) + size / self.rate
        return self._paid_until

    def repay(self, size: float, now: float, longest_debt_s: float) -> None:
        """Take bytes that have already left. The limit keeps a sender from falling silent."""
        limit = max(self._paid_until, now + longest_debt_s)
        self._paid_until = min(self.take(size, now), limit)


# A transfer's weight is this power of the share that is left of it, relative to half.
INSISTENCE = 2.0
LEAST_SHARE_LEFT = 0.05


def insistence(share_left: float) -> float:
    """Multiplies a job's priority. Transfers near their end push ahead, so jobs take turns."""
    return float((2 * max(share_left, LEAST_SHARE_LEFT)) ** -INSISTENCE)


class RoundBytes:
    """How far a gateway is through one round's bytes. It sends `ratio` times what it gets."""

    def __init__(self, expected: int, ratio: float = 1.0) -> None:
        self._expected, self._ratio = max(1, expected), ratio
        self.delivered = self.received = 0

    def anew(self) -> "RoundBytes":
        return RoundBytes(self._expected, self._ratio)

    def again(self) -> "RoundBytes":
        """A gradient's zeros are not sent, so a finished round is the best guess at the next."""
        return RoundBytes(self.delivered, max(1, self.delivered) / max(1, self.received))

    @property
    def share_left(self) -> float:
        return 1 - min(self.delivered, self.received * self._ratio) / self._expected

    @property
    def lag(self) -> int:
        """Bytes by which the outgoing direction trails the incoming one."""
        return round(self.received * self._ratio) - self.delivered


# The queue that a sender aims for, as a share of the buffer, falls with the logarithm of its rate
# over its weight. All senders on a link see one queue, so their rates settle in proportion to
# their weights, and the queue stays inside the buffer from 10 kB/s to 10 GB/s.
_SLOW_RATE = 1e4
_SLOW_TARGET = 0.9
_TARGET_PER_E_FOLD = 0.05
_LEAST_TARGET, _MOST_TARGET = 0.1, 1.0
# Where tenants are protected, only the fleet's own jobs wait in the queue. A shorter one lets those
# of high priority pass. journal/priorities.md has the measurements.
_PROTECTED_SLOW_TARGET = 0.7
# The most that a window grows or shrinks in a round trip, in e-folds: about twofold.
_MOST_CHANGE = 0.7
# E-folds of window for each window of lag. At 1 the two directions begin to swing.
_LEVELLING_GAIN = 0.6
_RESTART_SHARE = 1 / 16
# In buffers. A fast transfer's target is so low that a busy host's delay alone passes half of it.
_HOSTS_DELAY = 0.25
_LONGEST_PAUSE_S = 0.5
# A write of sqrt(this x window) bytes balances bursts in the queue against wake-ups.
_QUANTUM_SCALE = 12_800
# On a fast link, each write costs more than its burst does, so a window has few.
_MOST_WRITES = 4
_GRAINS_PER_BUFFER = 40
# After a pause TCP sends ten segments a round trip. More would take two, and look like a queue.
_MOST_PAIRS = 5
_LARGEST_WINDOW = 1 << 24
# Timers are coarser than this, so a write that is due so soon goes now.
_TIMER_SLACK_S = 0.0005
_LOSS_MEMORY_S = 10.0
# In buffers: a round trip passes four queues.
_DEEPEST_QUEUE = 5
# So many round trips show a path's usual delay. Without gaps, most would be of its quick moments.
_STRETCH_SAMPLES, _SAMPLE_GAP_S = 24, 0.08


class YieldingWindow:
    """The bytes that one connection keeps in flight, steered by queueing delay.

    It sends one window each round trip, so it slows the moment a queue grows and speeds up the
    moment one drains. Forty jobs on a nearly full link cannot keep even a packet each in the queue,
    so the window may be a small part of one write, which then is followed by a pause.
    """

    def __init__(
        self, buffer_s: float, segment: int, least_rtt: float, protected: bool = False
    ) -> None:
        self.weight, self._protected = 1.0, protected
        self.floor, self.ceiling = 0.0, inf
        self.rtt = least_rtt
        # Packets so far. A queue that grows quickly has TCP count some that turn up after all.
        self.dropped = 0
        self._buffer_s = self._stated_buffer_s = buffer_s
        self._stretch: list[float] = []
        self._sampled_at = self._dropped_at = -inf
        self._drops = deque([0], maxlen=_STRETCH_SAMPLES // 4)
        self._pair = 2 * segment
        self._bytes = float(self._pair)
        self._balance = 1.0
        self._starting, self._has_queued = True, False
        self._least_rtt = least_rtt
        # The round trip with no queue, as the latest loss implies it, and when that was.
        self._loss = inf, -inf
        self._written_at, self._written = -inf, 0

    @property
    def quantum(self) -> int:
        """Bytes in one write. Pairs of segments are acknowledged without delay."""
        # A long path holds most of a window, but a write must fit into the buffer.
        queued = self._bytes * min(1.0, self._buffer_s / self._least_rtt)
        size = max(sqrt(_QUANTUM_SCALE * queued), queued / _MOST_WRITES)
        return self._pair * int(max(size, self._grain) / self._pair)

    @property
    def _grain(self) -> float:
        """The smallest write. No ceiling is above its link's rate, so the queue holds many."""
        buffer_bytes = self.ceiling * self._stated_buffer_s if self.ceiling < inf else 0.0
        return max(self._pair, min(buffer_bytes / _GRAINS_PER_BUFFER, _MOST_PAIRS * self._pair))

    def restart(self) -> None:
        """Double until a queue forms. Begin small, if that could hold up tenants who came since."""
        self._written_at, self._written = self._due(), 0
        if self._has_queued and not self._protected:
            self._bytes = min(self._bytes, max(self._grain, self._bytes * _RESTART_SHARE))
        self._balance, self._starting, self._has_queued = 1.0, True, False

    def opens_at(self, in_flight: int) -> float:
        """When the next write may go; infinity if it must wait for an acknowledgement."""
        return inf if in_flight >= self._bytes * self._balance else self._due() - _TIMER_SLACK_S

    def wrote(self, size: int, now: float) -> None:
        self._written_at = max(now - 2 * _TIMER_SLACK_S, min(self._due(), now + _TIMER_SLACK_S))
        self._written = size

    def acknowledged(self, size: int, rtt: float, now: float, held_back: bool) -> None:
        """`held_back` says that the window kept bytes waiting; if not, it has no cause to grow."""
        self._learn_path(rtt, now)
        # A longer one was a partition or a retransmission, and says no more about the queue.
        self.rtt = rtt = min(rtt, self._least_rtt + _DEEPEST_QUEUE * self._buffer_s)
        self._least_rtt = min(self._least_rtt, rtt)
        target, queue = self._target(), self._queue_s(now) / self._buffer_s
        self._starting &= queue < target / 2
        self._has_queued |= queue >= min(target, max(target / 2, _HOSTS_DELAY))
        wanted = _MOST_CHANGE if self._starting else target - queue
        change = max(-_MOST_CHANGE, min(wanted, _MOST_CHANGE if held_back else 0.0))
        self._bytes *= exp(change * min(1.0, size / self._bytes))
        least_rate = max(self.floor, self._pair / _LONGEST_PAUSE_S)
        self._bytes = max(
            min(self._bytes, _LARGEST_WINDOW), least_rate * rtt / min(self._balance, 1)
        )

    def trail(self, lag: int) -> None:
        """Keep level with the opposite direction, which is `lag` bytes ahead.

        A round trip includes the queues of both directions, so the one that happens to lead would
        otherwise keep the other from filling its link.
        """
        # Judged just after one of our writes has arrived, level directions differ by half a write.
        windows = (lag + self.quantum / 2) / max(self._bytes, 2 * self.quantum)
        self._balance = exp(max(-_MOST_CHANGE, min(_LEVELLING_GAIN * windows, _MOST_CHANGE)))

    def lost(self, now: float) -> None:
        """A loss shows that a queue is full, even to a sender that has never seen it empty."""
        self._loss = max(0.0, self.rtt - self._buffer_s), now

    def _learn_path(self, rtt: float, now: float) -> None:
        """A queue that stays beyond the buffer and drops nothing shows that the buffer is deeper.

        Every sender has long since yielded to it, so it is not the fleet's. What never drains of it
        then counts as distance. Until losses show less, the buffer is taken to be twice the rest,
        and to hold the part that one direction must have had.
        """
        if now - self._sampled_at < _SAMPLE_GAP_S:
            return
        stretch, self._sampled_at = self._stretch, now
        stretch.append(rtt)
        surely_dropped = min(self._drops)
        self._drops.append(self.dropped)
        if min(self._drops) > surely_dropped:
            self._buffer_s, self._dropped_at = max(self._stated_buffer_s, self._buffer_s / 2), now
        if len(stretch) < _STRETCH_SAMPLES:
            return
        self._stretch, usual, least = [], median(stretch), min(stretch)
        queue_s = usual - self._least_rtt
        if queue_s > self._buffer_s and now - self._dropped_at > _LOSS_MEMORY_S:
            self._buffer_s = max(self._buffer_s, queue_s / 2, 2 * (usual - least))
            self._least_rtt, self._starting = least, True

    def _due(self) -> float:
        windows = self._written / (self._bytes * self._balance)
        return self._written_at + (windows * self.rtt if windows >= 1 else 0.0)

    def _queue_s(self, now: float) -> float:
        implied, lost_at = self._loss
        recent = now - lost_at < _LOSS_MEMORY_S
        return self.rtt - (min(self._least_rtt, implied) if recent else self._least_rtt)

    def _target(self) -> float:
        e_folds = log(self._bytes / self.rtt / self.weight / _SLOW_RATE)
        slow = _PROTECTED_SLOW_TARGET if self._protected else _SLOW_TARGET
        return max(_LEAST_TARGET, min(slow - _TARGET_PER_E_FOLD * e_folds, _MOST_TARGET))
