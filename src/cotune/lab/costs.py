"""What a round of the collective costs, for replay workers and the simulator."""

from collections.abc import Collection

from msgspec import Struct

from cotune.collective.core.plan import MAX_GATEWAYS, Pod, spine_bytes
from cotune.core.configuration import FULL_BITS

# Bytes on a link for each byte of payload: packet headers at an MTU of 1500, frame headers, and
# acknowledgements of the opposite flow. Grants and `Transfer.sent_bytes` count all of these.
WIRE_OVERHEAD = 1.065
# The share of the work inside a pod that comes before the first chunk can cross the spine, and
# again after the last has: one chunk for each member of a group, out of about 375 in 1.5 GB.
PIPELINE_FILL = 0.04


class StandIn(Struct, frozen=True):
    """The gradient that a replay worker's short check vector stands for.

    Its bytes really cross the spine. Its codec time and its transfers inside a pod are waited out.
    """

    gradient_bytes: int
    worker_link: float
    codec_speed: float


class RoundCost(Struct, frozen=True):
    """Counted from when a pod's slowest worker has its gradient. Chunks are pipelined, so a round
    takes `max(least_s, before_s + crossing + after_s)`, where crossing is the link's to decide.
    """

    before_s: float
    # Payload over each pod's link, in each direction.
    spine_bytes: int
    after_s: float
    # The work inside a pod, which runs beside the crossing.
    least_s: float
    # The part of that work which is the codec's.
    codec_s: float

    @property
    def wire_bytes(self) -> float:
        return self.spine_bytes * WIRE_OVERHEAD


def round_cost(stand_in: StandIn, bits: float, pod_sizes: Collection[int]) -> RoundCost:
    crossing = spine_bytes(stand_in.gradient_bytes, bits, len(pod_sizes))
    relayed = crossing / min(MAX_GATEWAYS, *pod_sizes)
    busiest = max(_busiest_worker_bytes(stand_in, size, relayed) for size in pod_sizes)
    moving_s = busiest / stand_in.worker_link
    coded = _codec_passes(bits, len(pod_sizes)) * stand_in.gradient_bytes / min(pod_sizes)
    codec_s = coded / stand_in.codec_speed
    fill_s = PIPELINE_FILL * (moving_s + codec_s) / 2
    least_s = max(moving_s, codec_s) + 2 * fill_s
    return RoundCost(fill_s, crossing, fill_s, least_s, codec_s)


def local_step_s(stand_in: StandIn, pod_sizes: Collection[int], overlap_s: float) -> float:
    """What the sum inside the largest pod adds to the compute of a local step."""
    return max(round_cost(stand_in, FULL_BITS, [max(pod_sizes)]).least_s - overlap_s, 0.0)


def _busiest_worker_bytes(stand_in: StandIn, pod_size: int, relayed: float) -> float:
    """What a gateway sends (and receives): its part in the trees, and its relaying both ways."""
    pod = Pod(range(pod_size))
    groups, members = len(pod.groups), max(map(len, pod.groups))
    in_group = (pod.lanes - 1 + members - 1) / pod.lanes
    between_groups = 2 * (groups - 1) / (groups * pod.lanes)
    hops = 1 if pod_size <= MAX_GATEWAYS else 2
    return stand_in.gradient_bytes * (in_group + between_groups) + hops * relayed


def _codec_passes(bits: float, pods: int) -> float:
    """Times that a pod encodes or decodes a whole gradient."""
    if bits >= FULL_BITS or pods == 1:
        return 0.0
    return 3.0 if pods == 2 else 3.0 + 1 / pods
