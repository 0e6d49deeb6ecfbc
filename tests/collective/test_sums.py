import asyncio

import numpy as np
import pytest
import torch

from cotune.codecs.chunks import MOST_FLOATS
from cotune.codecs.spec import FP32
from cotune.collective.core import layout, plan
from cotune.core.configuration import Packing, Stamp
from cotune.core.labels import Kind
from cotune.lab.costs import StandIn, round_cost
from cotune.lab.hardware import Hardware
from cotune.transport.mesh import Link
from tests.collective.participants import participants

SHAPES = ((300, 40), (40,), (64, 64), (7,), (20_000,), (90, 100), (3, 5, 7))
LAYOUTS = {
    "alone": [0],
    "one pod": [3] * 5,
    "one worker a pod": [0, 1],
    "two uneven pods": [0] * 5 + [1] * 2,
    "interleaved pods": [2, 0, 1] * 4,
    "uneven groups": [0] * 35 + [1] * 4,
}
# Each rank's pod, and its machine.
MACHINES = {
    "one machine": ([0] * 3, [0] * 3),
    "a machine a pod": ([0, 0, 0, 1, 1, 1], [0] * 6),
    "uneven machines": ([0] * 10 + [1] * 5, [0, 0, 0, 0, 1, 1, 1, 2, 3, 4, 5, 5, 6, 6, 6]),
    "interleaved machines": ([2, 0, 1] * 4, [0, 1] * 6),
    "several levels": ([0] * 37 + [1] * 2, [rank // 2 for rank in range(39)]),
    "a crowded machine": ([0] * 19 + [1], [0] * 20),
}
ALL = {name: (pod_of, ()) for name, pod_of in LAYOUTS.items()} | MACHINES


@pytest.fixture(autouse=True)
def many_chunks_and_gateways(monkeypatch):
    from cotune.codecs.chunks import split

    monkeypatch.setattr(layout, "split", lambda shapes: split(shapes, 1000))
    monkeypatch.setattr("cotune.collective.exchange.layout_of", layout.ShardLayout)
    monkeypatch.setattr("cotune.collective.exchange.MOST_FLOATS", 1000)
    monkeypatch.setattr(plan, "BYTES_PER_GATEWAY", 50_000)


@pytest.mark.parametrize(("pod_of", "machines"), ALL.values(), ids=ALL)
def test_the_result_is_the_sum_and_the_same_on_every_worker(pod_of, machines):
    async def run():
        async with participants(pod_of, SHAPES, machines=machines) as members:
            exact = members.plain_sum()
            tolerances = {32.0: 0, 16.0: 0.01, 8.0: 0.03, 1.0: 1.5, 0.25: 1.5, 0.125: 1.5}
            for step, (bits, tolerance) in enumerate(tolerances.items(), 1):
                reports = await members.round(step, bits)
                assert len({member.result.tobytes() for member in members}) == 1
                error = np.linalg.norm(members[0].result - exact) / np.linalg.norm(exact)
                assert error <= tolerance
                assert all(report.finite and not report.foreign_stamps for report in reports)
                gateways = sum(report.transfer is not None for report in reports)
                pods = len(members.plan.pods)
                assert gateways == (members.plan.gateways_per_pod * pods if pods > 1 else 0)
            assert not any(member.troubles for member in members)

    asyncio.run(run())


@pytest.mark.parametrize(("pod_of", "machines"), ALL.values(), ids=ALL)
def test_packing_saves_bytes_and_changes_no_bit_of_the_result(pod_of, machines):
    async def run():
        async with participants(pod_of, SHAPES, machines=machines) as members:
            for rank, member in enumerate(members):
                member.gradient[:] = np.random.default_rng(rank).normal(size=len(member.gradient))
            results, sent = set(), []
            for step, packing in enumerate(Packing, 1):
                reports = await members.round(step, 16.0, packing=packing)
                results |= {member.result.tobytes() for member in members}
                sent.append(sum(it.transfer.sent_bytes for it in reports if it.transfer))
            assert len(results) == 1
            assert max(sent[1:]) <= 0.85 * sent[0]

    asyncio.run(run())


@pytest.mark.parametrize("bits", [32.0, 2.0, 0.25])
def test_some_worker_reports_a_result_that_is_not_finite(bits):
    async def run():
        async with participants([0, 0, 1, 1], SHAPES) as members:
            members[3].gradient[5] = np.inf
            assert not all(report.finite for report in await members.round(1, bits))

    asyncio.run(run())


@pytest.mark.parametrize("pod_of", [[0, 0, 1, 1], [2, 0, 1] * 2], ids=["two pods", "three pods"])
def test_payloads_of_any_size_keep_zeros_and_replicas_alike(pod_of):
    async def run():
        random = np.random.default_rng(0)
        async with participants(pod_of, SHAPES) as members:
            for step, bits in enumerate(np.repeat([32.0, 4.0, 1.0, 0.25], 4), 1):
                for member in members:
                    live = random.random(len(member.gradient)) < (0.5, 0.01, 0, 1)[step % 4]
                    member.gradient[:] = live * random.integers(1, 99, len(live))
                await members.round(step, float(bits))
                assert len({member.result.tobytes() for member in members}) == 1
                assert not members[0].result[members.plain_sum() == 0].any()
                assert bits < 32 or (members[0].result == members.plain_sum()).all()

    asyncio.run(run())


def test_finished_tensors_are_exchanged_while_later_ones_are_computed():
    async def run():
        async with participants([0, 0, 1, 1], SHAPES) as members:
            first, exact = slice(275 * 40), members.plain_sum()  # Its last rows share a chunk.
            late = members[2].gradient[-1]
            members[2].gradient[-1] = np.nan
            attempts = [member.exchange.begin(Stamp(1, 1, 0, 1), FP32) for member in members]
            for attempt in attempts:
                await asyncio.to_thread(attempt.ready, 2)
            while not all((member.result[first] == exact[first]).all() for member in members):
                await asyncio.sleep(0.005)
            members[2].gradient[-1] = late
            for attempt in attempts:
                attempt.ready(len(SHAPES))
            await asyncio.gather(*(attempt.finished() for attempt in attempts))
            assert all((member.result == exact).all() for member in members)

    asyncio.run(run())


@pytest.mark.parametrize("pod_of", LAYOUTS.values(), ids=LAYOUTS)
def test_a_stand_in_sums_exactly_and_sends_the_modelled_bytes(pod_of):
    stand_in = StandIn(4_000_000, Hardware(link=1e8, encoding=1e9, decoding=1e9))
    cost = round_cost(stand_in, 8.0, [pod_of.count(pod) for pod in set(pod_of)])

    async def run():
        async with participants(pod_of, ((8,), (8,)), stand_in) as members:
            began = asyncio.get_running_loop().time()
            reports = await members.round(1, 8.0)
            assert asyncio.get_running_loop().time() - began >= cost.least_s
            assert all((member.result == members.plain_sum()).all() for member in members)
            transfers = [report.transfer for report in reports if report.transfer]
            for pod in set(pod_of):
                sent = sum(each.sent_bytes for each in transfers if each.pod == pod)
                assert cost.spine_bytes <= sent <= 1.5 * cost.spine_bytes

    asyncio.run(run())


def pod_bytes(monkeypatch):
    """A list that gets the size of each frame that stays inside a pod."""
    sizes, send = [], Link.send_frame

    def counted(link, frame):
        if frame.label.kind is not Kind.ENCODED:
            sizes.append(len(frame.payload))
        send(link, frame)

    monkeypatch.setattr(Link, "send_frame", counted)
    return sizes


@pytest.mark.parametrize(
    ("pod_of", "bits", "touched", "saving"),
    [
        ([0, 0, 0, 1, 1, 1], 0.125, 1, 1.99),
        ([0, 0, 0], 16.0, 1, 1.99),
        ([0, 0, 0, 1, 1, 1], 32.0, 0.01, 25),
    ],
)
def test_a_rung_and_untouched_rows_save_bytes_inside_a_pod(
    monkeypatch, pod_of, bits, touched, saving
):
    monkeypatch.setattr("cotune.collective.exchange.MOST_FLOATS", MOST_FLOATS)

    async def run():
        async with participants(pod_of, ((1000, 256),)) as members:
            for rank, member in enumerate(members):
                rows = np.random.default_rng(rank).random((1000, 1)) < touched
                member.gradient[:] = ((member.gradient + 100).reshape(1000, -1) * rows).ravel()
            sizes = pod_bytes(monkeypatch)
            await members.round(1, bits)
            assert bits < 32 or (members[-1].result == members.plain_sum()).all()
            dense = 2 * (len(pod_of) - len(set(pod_of))) * members[0].gradient.nbytes
            assert saving < dense / sum(sizes) < 1.5 * saving

    asyncio.run(run())


def test_workers_that_hold_the_same_gradient_send_none_of_it_up_their_pod():
    async def run():
        async with participants([0, 0, 0, 1, 1], SHAPES) as members:
            for member, like in zip(members, (0, 0, 0, 3, 3), strict=True):
                member.gradient = members[like].gradient.copy()
            exact = members.plain_sum()
            attempts = [each.exchange.begin(Stamp(1, 1, 0, 1), FP32) for each in members]
            for attempt in attempts:
                attempt.ready(len(SHAPES))
            await asyncio.gather(*(attempt.finished() for attempt in attempts))
            assert all((member.result == exact).all() for member in members)

    asyncio.run(run())


@pytest.mark.parametrize("bits", [32.0, 4.0, 0.25])
def test_a_skipped_round_with_other_zeros_leaves_no_trace_on_any_worker(bits):
    async def results(skips):
        async with participants([0, 0, 1, 1], ((300, 300), (300, 300))) as members:
            dense = [member.gradient + 100 for member in members]
            for step, share in enumerate((0.05, 1, 0.1), 1):
                live = np.random.default_rng(step).random(len(dense[0])) < share
                for member, values in zip(members, dense, strict=True):
                    member.gradient[:] = values * live
                if step > 1:
                    await members.round(step, bits)
                elif skips:
                    attempts = members.begin(Stamp(1, step, 0, 1), bits)
                    await asyncio.gather(*(attempt.finished() for attempt in attempts))
                    members.abort()
            return {member.result.tobytes() for member in members}

    skipped = asyncio.run(results(True))
    assert len(skipped) == 1 and skipped == asyncio.run(results(False))


@pytest.mark.parametrize("pod_of", [[0, 0, 1, 1, 1], [2, 0, 1] * 2], ids=["two", "three"])
@pytest.mark.parametrize("bits", [2.0, 0.25])
def test_only_owners_hold_residuals_and_those_are_all_that_is_unsent(pod_of, bits):
    async def run():
        async with participants(pod_of, SHAPES) as members:
            sent = 0
            for step in range(1, 7):
                await members.round(step, bits)
                assert len({member.result.tobytes() for member in members}) == 1
                sent += members[0].result
            for member in members:
                spine = member.exchange._spine
                owned = layout.ShardLayout(SHAPES).owned(members.plan, members.index(member))
                for chunk, coder in zip(owned, spine.coders.values(), strict=True):
                    for sender in coder.own, coder.merged:
                        if sender.residual is not None:
                            sent[chunk.start : chunk.stop] += sender.residual
            owed = 6 * members.plain_sum()
            # Only the rounding of partial sums and results is missing.
            assert np.linalg.norm(sent - owed) < 0.03 * np.linalg.norm(owed)

    asyncio.run(run())


@pytest.mark.parametrize("workers", [2, 5, 18])
@pytest.mark.parametrize("live", [1, 0.002])
@pytest.mark.parametrize("way", ["exact", "squeezed"])
def test_a_pod_sums_halves_though_subnormals_read_as_zero(workers, live, way):
    async def run():
        async with participants([0] * workers, SHAPES, coarse=way == "squeezed") as members:
            for step in 1, 2:
                draw = np.random.default_rng(step)
                size = workers, members[0].gradient.size
                values = draw.integers(-9, 9, size) * (draw.random(size) < live)
                for member, own in zip(members, torch.tensor(values).bfloat16(), strict=True):
                    member.gradient = own.view(torch.uint16).numpy()
                    member.result = np.zeros_like(member.gradient)
                await members.round(step, 16.0)
                assert len({member.result.tobytes() for member in members}) == 1
                summed = torch.from_numpy(members[0].result).view(torch.bfloat16).float().numpy()
                error = np.linalg.norm(summed - values.sum(axis=0)) / np.linalg.norm(summed)
                assert error <= (0.04 if way == "squeezed" else 0)

    torch.set_flush_denormal(True)
    try:
        asyncio.run(run())
    finally:
        torch.set_flush_denormal(False)


@pytest.mark.parametrize(("bits", "tolerance"), [(32.0, 0), (16.0, 0), (8.0, 0.02)])
def test_a_pod_of_several_groups_sums_sparse_gradients_step_after_step(bits, tolerance):
    async def run():
        async with participants([0] * 18, SHAPES) as members:
            draw = np.random.default_rng(0)
            for step in 1, 2, 3:
                for member in members:
                    member.gradient[:] = draw.random(len(member.gradient)) < 0.002
                await members.round(step, bits)
                result, exact = members[-1].result, members.plain_sum()
                assert not result[exact == 0].any()
                assert np.linalg.norm(result - exact) <= tolerance * np.linalg.norm(exact)
                assert result == pytest.approx(exact, abs=0.25)

    asyncio.run(run())


@pytest.mark.parametrize(("pod_of", "machines"), MACHINES.values(), ids=MACHINES)
def test_without_gathering_each_machine_holds_the_sum_once_in_shards(pod_of, machines):
    async def run():
        async with participants(pod_of, SHAPES, machines=machines, gathers=False) as members:
            for member in members:
                member.result[:] = np.nan
            await members.round(1)
            held = np.array([~np.isnan(member.result) for member in members])
            for rank, member in enumerate(members):
                assert (held[list(members.plan.pod(rank).machine(rank))].sum(axis=0) == 1).all()
                for tile in layout.ShardLayout(SHAPES).shard(members.plan, rank):
                    place = slice(tile.start, tile.stop)
                    assert (member.result[place] == members.plain_sum()[place]).all()

    asyncio.run(run())


@pytest.mark.parametrize("is_shared", [True, False], ids=["in place", "private"])
def test_a_machine_sends_one_copy_and_its_workers_send_each_other_none(monkeypatch, is_shared):
    async def run():
        async with participants([0] * 8, ((500, 200),) * 8, machines=[0, 1] * 4) as members:
            for member in () if is_shared else members:
                member.gradient = member.gradient.copy()
            sizes = pod_bytes(monkeypatch)
            await members.round(1)
            assert all((member.result == members.plain_sum()).all() for member in members)
            assert sum(sizes) == pytest.approx(2 * members[0].gradient.nbytes, rel=0.01)

    asyncio.run(run())


@pytest.mark.parametrize("machines", [(), [0] * 15])
@pytest.mark.parametrize("pods", [1, 2, 3])
def test_pods_that_have_scattered_their_sum_exchange_each_shard_with_its_like(pods, machines):
    async def run():
        pod_of = [rank // 5 for rank in range(5 * pods)]
        async with participants(pod_of, SHAPES, machines=machines, pod_shards=5) as members:
            await members.round(1)
            for rank, member in enumerate(members):
                assert (member.result == sum(it.gradient for it in members[rank % 5 :: 5])).all()

    asyncio.run(run())
