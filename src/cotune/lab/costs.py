"""What a job's rounds, updates and checkpoints cost, for replay workers and the simulator.

Each cost is a count of bytes or arithmetic over a speed of the hardware. `benchmarks/costs.py`
holds them against the real exchange.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from functools import cache
from math import ceil, gcd
from typing import NamedTuple

from msgspec import Struct

from cotune.codecs.chunks import LEAST_ADDED
from cotune.codecs.streaming import layout, piece_bytes, tiles
from cotune.collective.core.plan import (
    MAX_GROUP,
    USUAL_GATEWAYS,
    Plan,
    Pod,
    gateway_count,
    spine_bytes,
)
from cotune.core.configuration import FULL_BITS, HALF_BITS, IN_POD_BITS, Setting, in_pod_bits
from cotune.core.gradients import Shapes
from cotune.core.jobs import RungCost
from cotune.core.kinds import MIRRORED, RESTED, STREAMED, SUMMED, TWINNED
from cotune.lab.hardware import VALUE_BYTES, Hardware, chunk_values, passes, transformer
from cotune.worker.core.handover import shard_count, uploaders

# Bytes on a link for each byte of payload: packet headers at an MTU of 1500, frame headers, and
# acknowledgements of the opposite flow. Grants and `Transfer.sent_bytes` count all of these.
WIRE_OVERHEAD = 1.065

# Times that an array of the gradient's size is read or written. Each worker gathers its gradient,
# and takes its norm on the way (2). A machine's workers share the rest: the sum's norm (1),
# clipping (2), AdamW (7), and the weights' hash (1). A worker that is alone clips within AdamW's
# pass but hashes twice, and if it streams, writes spare weights and moments.
GATHER_PASSES, UPDATE_PASSES, SPARE_PASSES = 2, 11, 3
LOOKAHEAD_PASSES = 11
# Surveying reads own and agreed weights, and the gradient: at most, as for tables.
MEASURE_PASSES = 3
# Matrices that cross as factors are read again, own and agreed, to find those and to land them.
FACTOR_PASSES = 2
# `memory` counts writes, which a core hides behind its reads, so a pass that only reads is slower.
READING = 1.5
# A coder's round takes about as long as so many calls, however small its chunk.
CODER_CALLS = 12
# What one pass over a streamed block takes for each value, with its scale and position.
BLOCK_BITS = 1.1


class StandIn(Struct, frozen=True):
    """The gradient that a replay worker's short check vector stands for.

    Its bytes really cross the spine. All its other costs are waited out.
    """

    gradient_bytes: int
    hardware: Hardware = Hardware()
    # It is made of copies of these; by default, of a transformer's.
    matrices: Shapes = ()
    # For how long before the end of a step's compute the exchange can run.
    overlap_s: float = 0.0
    # What the job's byte counts have been divided by. No time depends on it.
    scale: float = 1.0
    # (rung, the bits a value that it really sends), where the recording tells.
    sent_bits: tuple[tuple[float, float], ...] = ()

    @property
    def values(self) -> float:
        return self.gradient_bytes * self.scale / VALUE_BYTES

    @property
    def shapes(self) -> Shapes:
        return self.matrices or transformer(self.gradient_bytes * self.scale)

    def bits_sent_at(self, rung: float) -> float:
        return dict(self.sent_bits).get(rung, rung)

    def passes_s(self, count: float) -> float:
        return count * VALUE_BYTES * self.values / self.hardware.memory


class RoundCost(Struct, frozen=True):
    """Counted from when a pod's slowest worker can begin to send. Chunks are pipelined, so a round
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


class Load(NamedTuple):
    """A round's work for the busiest worker of a pod."""

    # Summing its shard, and gathering the result.
    adding_s: float
    # Of the chunks that it owns, and of one of them.
    coding_s: float
    chunk_s: float
    # Each way, in the trees and in relaying.
    moved_bytes: float
    # Of those, over the spine.
    sealed_bytes: float
    # The share of the work that one chunk for each lane makes.
    wave: float
    calls: float
    # Of its adding and casting, what is done by the one thread that runs the sockets.
    inline_s: float


def round_cost(stand_in: StandIn, bits: float, pod_sizes: Collection[int]) -> RoundCost:
    return _round_cost(stand_in, bits, tuple(sorted(pod_sizes)))


@cache
def _round_cost(stand_in: StandIn, bits: float, sizes: tuple[int, ...]) -> RoundCost:
    if sum(sizes) == 1:
        return RoundCost(0.0, 0, 0.0, 0.0, 0.0)
    hardware = stand_in.hardware
    loads = [load(bits, stand_in, size, sizes) for size in set(sizes)]
    most = map(max, zip(*loads, strict=True))
    adding_s, coding_s, chunk_s, moved, sealed, wave, calls, inline_s = most
    link_s, sealed_s = moved / hardware.link, 2 * sealed / min(hardware.sealed, hardware.sockets)
    sockets_s = 2 * (moved - sealed) / hardware.sockets + sealed_s
    # A call holds the interpreter, so coding waits for it.
    working_s = adding_s + coding_s + calls * hardware.call_s
    if hardware.cores:
        working_s += sockets_s * min(1.0, hardware.socket_cores / hardware.cores)
        sockets_s += inline_s * max(1.0, hardware.cores) + calls * hardware.call_s
    moving_s, busiest_s = max(link_s, sockets_s), max(link_s, sockets_s, working_s)
    # The first wave of chunks has nothing to run beside, and nor has the last.
    least_s = busiest_s + wave * max(moving_s + adding_s + coding_s - inline_s - busiest_s, 0.0)
    end_s = max(wave * least_s, chunk_s) / 2
    # No overlap hides what it takes from the processor that computes.
    taken_s = working_s if hardware.cores else 0.0
    least_s = max(least_s, stand_in.overlap_s + taken_s)
    crossing = spine_bytes(stand_in.gradient_bytes, stand_in.bits_sent_at(bits), len(sizes))
    return RoundCost(end_s, crossing, end_s, least_s, coding_s)


def load(bits: float, stand_in: StandIn, size: int, sizes: Collection[int]) -> Load:
    """For a pod of `size` workers, in a job whose pods have `sizes`."""
    values, pods, hardware = stand_in.values, len(sizes), stand_in.hardware
    pod = Pod(range(size), [rank // hardware.workers_per_machine for rank in range(size)])
    chunks = max(1, round(values / chunk_values(stand_in.shapes, values)))
    groups, members = len(pod.groups), max(map(len, pod.groups))
    # The shares of the chunks that it sums for its group, and of those that it owns.
    summed, owned = (ceil(chunks / among) / chunks for among in (pod.lanes, pod.lanes * groups))
    # With few chunks it also waits for a child's.
    in_group, to_parent = summed, 1 - chunks // size / chunks
    if shares_memory := len(pod.machine(pod.head)) > 1:
        in_group, to_parent = 0.0, summed - owned
    to_children = (members - 1) * in_group + (groups - 1) * owned
    if pod.is_deep:  # In a whole turn of the trees, each worker hears as many as there are others.
        turns, rest = divmod(chunks, pod.lanes * groups)
        heard = (sum(len(pod.children(it, n)) for n in range(rest)) for it in range(USUAL_GATEWAYS))
        to_children = (turns * (size - 1) + max(heard)) / chunks
    whole = values * in_pod_bits(bits) / 8

    rung = passes(hardware, bits)
    # At most: with two pods, a sender saves decoding up to 8M values of its own.
    owning_s = values * (rung.encode_s + 2 * rung.decode_s) * (pods > 1)
    owning_s += values * rung.encode_s / pods * (pods > 2)

    gateways = gateway_count(VALUE_BYTES * values, sizes, pod.sites)
    crossing = values * stand_in.bits_sent_at(bits) / 8 * 2 * (pods - 1) / pods
    # A gateway hands on what it does not own itself, and its own chunks may take another gateway.
    through_itself = gcd(pod.lanes * groups, gateways) / gateways
    relayed = crossing * (2 / gateways + (1 - 2 * through_itself) / (pod.lanes * groups))
    if shares_memory and gateways % groups:
        relayed = crossing / gateways * (2 - 1 / groups)
    elif shares_memory:  # They carry what their own machine owns, and the first owns most.
        turns, rest = divmod(chunks, pod.lanes * groups)
        on_first = turns * pod.lanes + min(rest, pod.lanes)
        relayed = crossing * ceil(on_first * groups / gateways) / chunks
    # The first gateway is in the first group, which is never the larger.
    moved = (to_parent + to_children) * whole
    at_gateway = moved - (members - len(pod.groups[0])) * in_group * whole + relayed
    frames = 2 * (to_parent + to_children) + 2 * owned * (pods > 1)
    # A reference goes to each chunk's summer.
    frames += shares_memory * (1 - summed + (members - 1) * summed)
    adding = (3 + summed) if size > 1 else 1
    if shares_memory:  # It reads its shard of each gradient, and no worker gathers the result.
        adding = in_pod_bits(bits) / FULL_BITS * (summed * (members + 2) + (groups - 1) * owned)
    is_inline = bool(hardware.cores) and values / chunks < LEAST_ADDED
    return Load(
        stand_in.passes_s(adding),
        owned * owning_s,
        owning_s / chunks,
        max(moved, at_gateway),
        crossing / gateways,
        min(1.0, pod.lanes / chunks),
        chunks * (frames + 2 + CODER_CALLS * owned * (pods > 1 and bits < HALF_BITS)),
        is_inline * (stand_in.passes_s(adding) + owned * owning_s * (bits >= HALF_BITS)),
    )


class StreamCost(NamedTuple):
    """From a pod's update on. A step takes `coding_s + max(least_s, crossing) + landing_s`, where
    only the on-time bytes must have crossed, behind the late ones of the step before.
    """

    coding_s: float
    # Payload over each pod's link, in each direction.
    on_time_bytes: int
    late_bytes: int
    # Passing the on-time pieces down the trees of a pod, beside their crossing.
    least_s: float
    landing_s: float


class StepCost(NamedTuple):
    """What a step at some setting takes, apart from its compute and the spine, in this order."""

    # The sum of the gradients. Where pods stream, it is the slowest pod's own, and crosses nothing.
    exchange: RoundCost
    update_s: float
    stream: StreamCost | None = None


def step_cost(stand_in: StandIn, setting: Setting, pod_sizes: Collection[int]) -> StepCost:
    looks_ahead = setting.form == "bold"
    sharers, shared = _sharers(stand_in, pod_sizes), UPDATE_PASSES + looks_ahead * LOOKAHEAD_PASSES
    shared += SPARE_PASSES * (sharers == 1 and setting.kind.pods_differ)
    update_s = stand_in.passes_s(GATHER_PASSES + shared / sharers)
    kind, in_pod = setting.kind, (IN_POD_BITS, [max(pod_sizes)])
    whole = setting.bits, pod_sizes
    lanes, first = ((setting.bits, [size]) for size in (min(pod_sizes), next(iter(pod_sizes))))
    sums = {SUMMED: whole, STREAMED: in_pod, MIRRORED: lanes, RESTED: first, TWINNED: lanes}
    exchange = round_cost(stand_in, *sums[kind])
    stream = stream_cost(stand_in, *setting.parts(), pod_sizes) if kind.sends_weights else None
    return StepCost(exchange, update_s, stream)


def _sharers(stand_in: StandIn, pod_sizes: Collection[int]) -> int:
    """The workers of the job's emptiest machine."""
    most = min(stand_in.hardware.workers_per_machine, MAX_GROUP)
    return min(size % most or most for size in pod_sizes)


def stream_cost(
    stand_in: StandIn, on_time_bits: float, late_bits: float, pod_sizes: Collection[int]
) -> StreamCost:
    """Weighing, coding and decoding a block each cost about the same."""
    hardware, pods, values = stand_in.hardware, len(pod_sizes), stand_in.values
    shards, cores = layout.shard_count(int(values)), coding_cores(stand_in)
    blocks_s = VALUE_BYTES * values / (hardware.streaming or hardware.decoding)

    def waves(count: int) -> float:
        """So many shards' time, as a share of the whole's. Each is one core's work."""
        return ceil(count / cores) * cores / shards

    owned = max(Counter(map(Pod(range(min(pod_sizes))).owner, range(shards))).values())
    # Late pieces are decoded once more while they fly.
    passes_over_all = 1 + (on_time_bits + 2 * late_bits) / BLOCK_BITS
    # The blocks that are chosen are read again, own and agreed.
    chosen = min((on_time_bits + late_bits) / BLOCK_BITS, 1)
    factoring = FACTOR_PASSES * (on_time_bits + late_bits < tiles.MOST_BITS)
    measure_s = stand_in.passes_s(MEASURE_PASSES + 2 * chosen + READING * factoring)
    coding_s = waves(owned) * (measure_s + passes_over_all * blocks_s)
    coding_s += hardware.call_s * (CODER_CALLS * owned + 2 * pods * shards)
    sharers = _sharers(stand_in, pod_sizes)
    held = ceil(shards / sharers)
    landing_s = waves(held) * pods * (on_time_bits + late_bits) / BLOCK_BITS * blocks_s
    landing_s += waves(held) * stand_in.passes_s(factoring)
    # Besides the update's hash: the agreed weights again, and those of a pod of several.
    hashing_s = stand_in.passes_s(READING * (1 + (max(pod_sizes) > 1))) / sharers
    # Shared weights land in copies, own and agreed, so that a worker can die halfway.
    landing_s += stand_in.passes_s(4 * (sharers > 1)) / sharers

    pod, small = Pod(range(max(pod_sizes))), stand_in.gradient_bytes // VALUE_BYTES
    handed_on = sum(len(pod.children(pod.head, shard)) for shard in range(shards)) / shards
    gateways = gateway_count(VALUE_BYTES * values, pod_sizes, pod.sites)
    on_time = values * on_time_bits / 8
    sealed, moved = on_time * (pods - 1) / gateways, on_time * pods * handed_on
    sockets_s = 2 * sealed / min(hardware.sealed, hardware.sockets) + 2 * moved / hardware.sockets
    return StreamCost(
        coding_s,
        (pods - 1) * piece_bytes(small, on_time_bits),
        (pods - 1) * piece_bytes(small, late_bits) if late_bits else 0,
        max((sealed + moved) / hardware.link, sockets_s),
        landing_s + hashing_s,
    )


@cache
def rung_costs(stand_in: StandIn, rungs: tuple[float, ...]) -> tuple[RungCost, ...]:
    """What a real worker would time as it starts, for one core."""
    cores, costs = coding_cores(stand_in), []
    for bits in rungs:
        rung = passes(stand_in.hardware, bits)
        owning_s = cores * stand_in.values * (rung.encode_s + 2 * rung.decode_s)
        costs.append(RungCost(bits, in_pod_bits(bits), stand_in.passes_s(4 * cores), owning_s))
    return tuple(costs)


def coding_cores(stand_in: StandIn) -> int:
    return max(1, int(stand_in.hardware.cores))


class CheckpointCost(NamedTuple):
    shards: int
    # Training waits while a worker packs a shard: for the store, or for a pod's copy in memory.
    shard_s: float
    pause_s: float
    copy_s: float
    # Behind the steps that follow. The spine's part is not in it.
    upload_s: float
    # Each worker takes in the whole state.
    load_s: float


def checkpoint_cost(
    stand_in: StandIn, size: int, pod_sizes: Mapping[int, int], store_pod: int | None
) -> CheckpointCost:
    hardware, whole = stand_in.hardware, size * stand_in.scale
    pod_of = [pod for pod, workers in pod_sizes.items() for _ in range(workers)]
    shards = shard_count(len(pod_of), VALUE_BYTES * stand_in.values)
    near_pods = None if store_pod is None else {store_pod}
    uploads = ceil(shards / len(uploaders(Plan(pod_of, stand_in.gradient_bytes), near_pods)))
    shard_s, speed = whole / shards / hardware.packing, min(hardware.link, hardware.sockets)
    return CheckpointCost(
        shards,
        shard_s,
        pause_s=uploads * shard_s,
        copy_s=ceil(shards / min(pod_sizes.values())) * shard_s,
        upload_s=uploads * whole / shards / min(speed, hardware.store),
        load_s=whole / speed + whole / hardware.packing,
    )
