"""Pays from the job's grant for what its `torch.distributed` groups send over the spine.

Only a pod's gateways have a pacer, so they pay for all of its ranks. No piece of a collective ends
before they have come to it. Where none takes part, a rank has only its allowance for control.
"""

import math
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import ClassVar

from cotune.core.configuration import Grant
from cotune.core.errors import CotuneError
from cotune.core.jobs import CONTROL_PER_RANK
from cotune.transport.pacer import Pacer
from cotune.worker.core.send_rate import TRICKLE

# Beside each message: gloo's preamble and both ends' notices of 48 bytes, each in a packet of its
# own, and an acknowledgement of each.
MESSAGE_BYTES = 3 * (48 + 2 * 66)
_GRANT_AWAITED_S, _POLL_S = 120.0, 0.02


def no_gateway(pod: int) -> CotuneError:
    return CotuneError(
        f"a torch.distributed call would send over 4 kB from pod {pod} to another, and no gateway"
        " of that pod takes part to hold it to the job's grant. Use a collective on the default"
        " group, or on one that has each pod's lowest rank"
    )


class RateLimiter:
    """For the script's thread. The worker's says which pacer to follow."""

    # Of the job that is running in this process. With none there is no grant.
    current: ClassVar["RateLimiter | None"] = None
    # By rank. They outlast the job, as its ranks end it at different points of their collectives.
    known_pods: ClassVar[Sequence[int]] = ()

    def __init__(self) -> None:
        self._pods: Sequence[int] = ()
        self._pacer: Pacer | None = None
        self._error: BaseException | None = None
        self._allowance = Pacer(share=1.0, interval=1.0, buffer_s=0.0)
        self._allowance.obey(Grant(CONTROL_PER_RANK, CONTROL_PER_RANK))

    def follow(self, pods: Sequence[int], pacer: Pacer | None) -> None:
        """`pods` is by rank."""
        self._pods, self._pacer = pods, pacer
        RateLimiter.known_pods = pods

    def end(self, error: BaseException | None) -> None:
        """A launch that has failed gets no grant again, so a call that waits for one raises."""
        self._error = error

    def crossing(self, rank: int, sends: Iterable[tuple[int, int, int]]) -> int:
        """Of these, each from a rank to a rank, the bytes that leave the pod of `rank`."""
        pods = self._pods
        return sum(
            size
            for start, end, size in sends
            if max(rank, start, end) < len(pods) and pods[rank] == pods[start] != pods[end]
        )

    def most_entering(self, rank: int, arrivals: Iterable[tuple[int, int]]) -> int:
        """Of these bytes, each over the spine to a rank, the most that one other pod gets."""
        by_pod = Counter[int | None]()
        for end, size in arrivals:
            by_pod[self.pod_of(end)] += size * (not self.shares_pod(rank, end))
        return max(by_pod.values(), default=0)

    @property
    def other_pods(self) -> int:
        return max(1, len(set(self._pods)) - 1)

    def shares_pod(self, rank: int, other: int) -> bool:
        return max(rank, other) < len(self._pods) and self._pods[rank] == self._pods[other]

    def pod_of(self, rank: int) -> int | None:
        return self._pods[rank] if rank < len(self._pods) else None

    def has_head(self, rank: int, ranks: Iterable[int]) -> bool:
        """Whether these include the first gateway of the pod of `rank`."""
        pod = self.pod_of(rank)
        return pod is None or self._pods.index(pod) in ranks

    @property
    def share(self) -> float:
        """Of its pod's grant; 0 unless it is a gateway."""
        return self._pacer.share if self._pacer else 0.0

    def pieces(self, size: int) -> int:
        """In which this gateway alone could pay for that much; 0 unless it is one."""
        # A gateway that holds back soon has a grant again, and tiny pieces would outlast that.
        until = time.monotonic() + min(size / TRICKLE, _GRANT_AWAITED_S)
        while (pacer := self._paying()) and pacer.bucket.rate <= TRICKLE * pacer.share:
            if time.monotonic() >= until:
                break
            time.sleep(_POLL_S)
        return max(1, math.ceil(size / pacer.quantum)) if pacer else 0

    def _paying(self) -> Pacer | None:
        if self._pacer and self._error:
            raise self._error
        return self._pacer

    def pay(self, size: float) -> None:
        """On a gateway, waits until that much may go. The grant may change meanwhile."""
        due = math.ceil(size)
        while due > 0 and (pacer := self._paying()):
            due -= (piece := min(due, pacer.quantum))
            _wait_for(pacer, piece)

    def pay_alone(self, size: int) -> None:
        """For what no other gateway knows of, so all other pods may be sending to the same one."""
        if self._pacer:
            self.pay(size * self.other_pods)
        elif size:
            _wait_for(self._allowance, size)

    def charge_for_all(self, rank: int, size: int) -> None:
        """For a call that every rank makes on the group's store, and its answer. It never waits."""
        near = sum(self.shares_pod(rank, other) for other in range(len(self._pods)))
        if (pacer := self._pacer) and (far := len(self._pods) - near):
            pacer.charge(math.ceil(max(near, far) * (size + MESSAGE_BYTES) * pacer.share))


def _wait_for(pacer: Pacer, size: int) -> None:
    time.sleep(max(0.0, pacer.book(size) - time.monotonic()))
