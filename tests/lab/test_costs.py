import asyncio
import json
import math
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from cotune.codecs.chunks import split
from cotune.collective.core.duties import assign
from cotune.collective.core.plan import Plan
from cotune.core.configuration import Grant, Setting
from cotune.lab.costs import StandIn, checkpoint_cost, load, round_cost, step_cost
from cotune.lab.hardware import Hardware
from tests.collective.participants import participants

MEGABYTE = ((512, 512),)
CODEC = Hardware(encoding=1e9, decoding=1e9)


@pytest.mark.parametrize("pod_size", [16, 40, 128])
@pytest.mark.parametrize("per_machine", [1, 8])
@pytest.mark.parametrize(("bits", "in_pod"), [(32, 32), (8, 16), (0.25, 16)])
def test_the_bytes_of_a_round_are_what_the_plan_really_moves(pod_size, per_machine, bits, in_pod):
    matrices = MEGABYTE * 1560
    chunks = split(matrices)
    size, machines = 4 * chunks[-1].stop, [rank // per_machine for rank in range(2 * pod_size)]
    plan = Plan([0] * pod_size + [1] * pod_size, size, machine_of=machines)
    sent, received = Counter(), Counter()

    def move(giver, taker, bits):
        if machines[giver] != machines[taker]:
            sent[giver] += bits
            received[taker] += bits

    for rank in range(pod_size):
        for duty in assign(plan, rank, chunks):
            if duty.parent is not None:
                move(rank, duty.parent, in_pod)
                move(duty.parent, rank, in_pod)
    for chunk in range(len(chunks)):
        for rank, target in plan.owners(chunk), plan.owners(chunk)[::-1]:
            while rank != target:
                move(rank, rank := plan.next_hop(rank, target, chunk), bits)
    moved = max(*sent.values(), *received.values()) / 32 * size / len(chunks)
    stand_in = StandIn(size, Hardware(workers_per_machine=per_machine), MEGABYTE)
    modelled = load(bits, stand_in, pod_size, [pod_size] * 2)
    assert modelled.moved_bytes == pytest.approx(moved, rel=0.005)


@pytest.mark.parametrize(
    ("bits", "pods", "count"),
    [
        (32, [4, 4], 0),
        (8, [1], 0),
        (8, [4], 0),
        # An owner encodes its quarter, and decodes both pods' payloads of that.
        (8, [4, 4], 0.25 + 0.5),
        (0.25, [4, 4], 0.25 + 0.5),
        (8, [1, 1], 1 + 2),
    ],
)
def test_with_no_hardware_stated_every_pass_is_at_the_codec_speed(bits, pods, count):
    stand_in = StandIn(400 << 20, CODEC, MEGABYTE)
    codec_s = round_cost(stand_in, bits, pods).codec_s
    assert codec_s == pytest.approx(count * (400 << 20) / 1e9)


def test_overlap_hides_no_coding_that_needs_the_cores_which_compute():
    def exposed_s(cores):
        hardware = Hardware(encoding=1e9, decoding=1e9, cores=cores)
        cost = round_cost(StandIn(10**8, hardware, overlap_s=5.0), 4, [4, 4])
        return max(cost.least_s - 5.0, 0.0), cost.codec_s

    assert exposed_s(0)[0] == 0
    assert exposed_s(4)[0] == pytest.approx(exposed_s(4)[1])


@pytest.mark.parametrize("pods", [2, 4])
def test_a_streamed_step_sums_inside_its_pod_and_sends_its_bits_to_every_other(pods):
    stand_in = StandIn(400 << 20, CODEC, MEGABYTE)
    cost = step_cost(stand_in, Setting(0.5, 1, landing="split"), [4] * pods)
    assert cost.exchange == round_cost(stand_in, 16.0, [4]) and not cost.exchange.spine_bytes
    sent = cost.stream.on_time_bytes + cost.stream.late_bytes
    assert sent == pytest.approx((pods - 1) * (400 << 20) / 64, rel=1e-4)
    assert 0 < cost.stream.on_time_bytes < cost.stream.late_bytes


def test_streamed_coding_is_shared_by_a_pod_but_every_worker_lands_all():
    stand_in, setting = StandIn(400 << 20, CODEC, MEGABYTE), Setting(0.5, 1, landing="on-time")
    one, four, many = (step_cost(stand_in, setting, [size] * 2).stream for size in (1, 4, 128))
    assert one.coding_s == pytest.approx(4 * four.coding_s) == pytest.approx(16 * many.coding_s)
    assert one.landing_s == many.landing_s > 0 == one.late_bytes


def test_a_machine_shares_the_update_and_the_landing():
    def cost(per_machine, workers=8):
        hardware = Hardware(workers_per_machine=per_machine, memory=1e12, streaming=1e9)
        setting = Setting(0.5, 1, landing="on-time")
        return step_cost(StandIn(400 << 20, hardware, MEGABYTE), setting, [8, workers])

    alone, shared, with_a_lone_worker = cost(1), cost(8), cost(8, workers=9)
    assert shared.stream.landing_s == pytest.approx(alone.stream.landing_s / 8, rel=0.01)
    assert alone.update_s / 8 < shared.update_s < alone.update_s / 4
    assert with_a_lone_worker.update_s == alone.update_s


def test_a_checkpoint_is_packed_by_those_who_upload_it():
    stand_in, pods = StandIn(10**9, Hardware(packing=1e9, store=1e8)), {0: 4, 1: 4}
    anywhere, in_one = (checkpoint_cost(stand_in, 8 * 10**9, pods, pod) for pod in (None, 0))
    assert (anywhere.pause_s, anywhere.upload_s, anywhere.copy_s) == (1, 10, 2)
    assert (in_one.pause_s, in_one.upload_s) == (2, 20)


@pytest.mark.parametrize("pod_of", [[0, 0], [0, 0, 1, 1]], ids=["one pod", "two"])
def test_a_replay_reports_its_coding_and_only_the_crossing_that_outlasts_it(pod_of):
    stand_in = StandIn(400_000, Hardware(encoding=1e7, decoding=1e7))
    cost = round_cost(stand_in, 8, Counter(pod_of).values())

    async def run():
        async with participants(pod_of, ((8,),), stand_in, Grant(250_000, 0)) as members:
            began = asyncio.get_running_loop().time()
            head, *_ = await members.round(1, 8.0)
            return head, asyncio.get_running_loop().time() - began

    head, whole_s = asyncio.run(run())
    assert head.codec_s >= cost.codec_s and (cost.codec_s > 0.05) == bool(cost.spine_bytes)
    assert head.spine_s + head.codec_s <= whole_s
    assert (head.spine_s > 0.1) == bool(cost.spine_bytes)


def test_the_benchmark_runs_on_the_real_exchange():
    script = Path(__file__).parents[2] / "benchmarks" / "costs.py"
    options = "--workers", "2", "--megabytes", "1", "--bits", "0.25", "--streamed", "0.5", "--json"
    printed = subprocess.run([sys.executable, script, *options], capture_output=True, check=True)
    result = json.loads(printed.stdout)
    assert 1 <= result["worst_ratio"] < math.inf and len(result["rows"]) == 2
