"""A script's own collectives give what gloo's would, once they are encrypted."""

import os
import time
from types import SimpleNamespace
from unittest import mock

import pytest
import torch
import torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks

from cotune.core.errors import CotuneError
from cotune.core.tickets import Ticket
from cotune.torch import groups
from cotune.torch.rate_limiter import RateLimiter
from tests.pytorch.launching import Launcher

WORKERS = 3


def own(*shape, dtype=torch.float32):
    count = torch.Size(shape).numel()
    return (torch.arange(count) + 10 * dist.get_rank() + 1).reshape(shape).to(dtype)


def after(collective, tensor, *arguments, **options):
    collective(tensor, *arguments, **options)
    return tensor


def reductions():
    for name in "SUM", "PRODUCT", "MIN", "MAX", "BAND", "BOR", "BXOR":
        yield after(dist.all_reduce, own(2, 4, dtype=torch.int64), getattr(dist.ReduceOp, name))
    for dtype in torch.bfloat16, torch.float64, torch.complex64:
        yield after(dist.all_reduce, own(dtype=dtype))
    yield after(dist.all_reduce, own(5) > 12, dist.ReduceOp.MAX)
    yield after(dist.all_reduce, own(0))
    yield after(dist.all_reduce, own(2, 3).t())
    yield after(dist.all_reduce, own(4, 2).to_sparse(1)).to_dense()
    yield after(dist.broadcast, torch.nn.Parameter(own(3)), 2).detach()
    with torch.inference_mode():
        evaluated = after(dist.all_reduce, own(7))
    yield after(dist.all_reduce, evaluated).clone()
    yield after(dist.reduce, own(4), 1) * (dist.get_rank() == 1)
    dist.all_reduce(later := own(2), async_op=True).wait()
    yield later
    yield dist.all_reduce(own(2), async_op=True).get_future().wait()[0]
    with torch.autocast("cpu", torch.bfloat16):
        yield after(dist.all_reduce, own(4, dtype=torch.float16))
    dist.group.WORLD.allreduce([direct := own(2)]).wait()
    yield direct
    world = dist.group.WORLD
    world.allreduce(direct := own(2), dist.ReduceOp.MAX).wait()
    yield direct
    world.broadcast(direct := own(2), root=1).wait()
    yield direct
    world.allgather(rows := [torch.zeros(2) for _ in range(WORKERS)], own(2)).wait()
    yield from rows
    if (pair := dist.new_group([0, 2])) != dist.GroupMember.NON_GROUP_MEMBER:
        yield after(dist.broadcast, after(dist.all_reduce, own(3), group=pair), 2, group=pair)


def exchanges():
    rank, objects = dist.get_rank(), [None] * WORKERS
    yield from after(dist.all_gather, [torch.zeros(2, 9) for _ in objects], own(2, 9))
    yield after(dist.all_gather_into_tensor, torch.zeros(6), own(2))
    yield after(dist.scatter, torch.zeros(2), None if rank else list(own(3, 2)))
    yield after(dist.all_to_all_single, torch.zeros(6), own(6))
    yield after(dist.all_to_all_single, torch.zeros(3 * rank), own(3), [rank] * 3, [0, 1, 2])
    yield from map(torch.tensor, after(dist.all_gather_object, objects, [rank] * rank))
    dist.gather_object(-rank, objects if rank == 1 else None, dst=1)
    if rank == 1:
        yield torch.tensor(objects)
    sending = dist.isend(own(20), (rank + 1) % WORKERS)
    yield torch.tensor(dist.recv(received := torch.zeros(20)))
    sending.wait()
    yield received
    sendings = [dist.isend(own(size), (rank + 1) % WORKERS) for size in (30, 2)]
    yield from [after(dist.recv, torch.zeros(size), (rank - 1) % WORKERS) for size in (30, 2)]
    for sending in sendings:
        sending.wait()


def stock_ddp():
    for hook in None, default_hooks.fp16_compress_hook:
        model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 1, bias=False))
        if hook:
            model.register_comm_hook(None, hook)
        with model.join(enable=not hook):
            for _ in range(2 if hook else 2 + dist.get_rank()):
                model(3 * own(1, 2)).sum().backward()
        yield model.module.weight.grad


def following(pods, gateways=(0, 1)):
    """Returns the list of what this rank pays."""
    paid, rank = [], dist.get_rank()
    pacer = SimpleNamespace(share=1.0, quantum=64, book=lambda size: paid.append(size) or 0.0)
    pacer.bucket = SimpleNamespace(rate=1e6)
    RateLimiter.current = RateLimiter()
    RateLimiter.current.follow(pods, pacer if rank in gateways else None)
    return paid


def before_and_after_sealing():
    dist.init_process_group("gloo")
    stock = [*reductions(), *exchanges(), *stock_ddp()]
    groups._RECORD_BYTES = 24
    groups.seal_groups(Ticket(job="job", key=b"shared"))
    groups._SMALL_BYTES = groups._SEND_BYTES = 40
    following(pods=(0, 1, 1), gateways=(0, 2))
    return [
        [each.tolist() for each in run]
        for run in (stock, [*reductions(), *exchanges(), *stock_ddp()])
    ]


def test_encrypted_collectives_give_what_gloos_own_do(tmp_path):
    for stock, sealed in Launcher(tmp_path, "cotune", WORKERS).run(before_and_after_sealing):
        assert sealed == stock


def sum_as_one_rank_has_ended_its_job(pods):
    dist.init_process_group("gloo")
    groups.seal_groups(Ticket(job="job", key=b"shared"))
    following(pods)
    if dist.get_rank():
        RateLimiter.current = None
    dist.all_reduce(total := torch.ones(5000))
    return total.mean().item()


@pytest.mark.parametrize("pods", [(0, 0), (0, 1)])
def test_ranks_may_enter_a_collective_on_either_side_of_the_jobs_end(tmp_path, pods):
    assert Launcher(tmp_path, "cotune").run(sum_as_one_rank_has_ended_its_job, pods) == [2, 2]


def paid_for_each():
    dist.init_process_group("gloo")
    groups.seal_groups(Ticket(job="job", key=b"shared"))
    groups.MESSAGE_BYTES = 0  # test_spine_gaps.py holds these to the kernel's count.
    paid, totals, rows = following(pods=(0, 1, 1)), [], own(3, 5000, dtype=torch.uint8)
    for collective in (
        lambda: dist.broadcast(rows[0], 0),
        lambda: dist.broadcast(rows[0], 2),
        lambda: dist.all_gather(list(rows.clone()), rows[0]),
        lambda: dist.gather(rows[0], None if dist.get_rank() else list(rows.clone())),
        lambda: dist.all_reduce(rows),
    ):
        collective()
        totals.append(round(sum(paid) / 5000))
        paid.clear()
    return totals


def test_a_pods_gateway_pays_for_what_all_of_its_ranks_send_to_other_pods(tmp_path):
    paid = Launcher(tmp_path, "cotune", WORKERS).run(paid_for_each)
    assert paid == [[2, 0, 2, 0, 4], [0, 1, 2, 2, 4], [0] * 5]


def paid_towards_one_pod():
    dist.init_process_group("gloo")
    groups.seal_groups(Ticket(job="job", key=b"shared"))
    groups.MESSAGE_BYTES = 0
    paid, rank = following(pods=(0, 1, 2), gateways=(0, 1, 2)), dist.get_rank()
    dist.gather(row := own(25_000), None if rank else [own(25_000) for _ in range(3)])
    gathered = sum(paid)
    for work in [dist.isend(row, 0)] if rank else [dist.irecv(row.clone(), it) for it in (1, 2)]:
        work.wait()
    return [round(each / row.nbytes) for each in (gathered, sum(paid) - gathered)]


def test_pods_that_send_to_one_share_its_ceiling(tmp_path):
    paid = Launcher(tmp_path, "cotune", WORKERS).run(paid_towards_one_pod)
    assert paid == [[0, 0], [2, 2], [2, 2]]


def paid_for_a_small_gather():
    dist.init_process_group("gloo")
    groups.seal_groups(Ticket(job="job", key=b"shared"))
    groups.MESSAGE_BYTES = 0
    paid, rank = following(pods=(0, 1, 2), gateways=(0, 1, 2)), dist.get_rank()
    dist.gather(row := own(900), None if rank else [own(900) for _ in range(3)])
    return round(sum(paid) / row.nbytes)


def test_so_they_do_if_each_sends_little(tmp_path):
    assert Launcher(tmp_path, "cotune", WORKERS).run(paid_for_a_small_gather) == [0, 2, 2]


def paid_for_one_in_a_subgroup():
    dist.init_process_group("gloo")
    groups.seal_groups(Ticket(job="job", key=b"shared"))
    groups.MESSAGE_BYTES = 0
    three, rank, row = dist.new_group([0, 1, 2]), dist.get_rank(), own(900)
    paid = following(pods=(0, 1, 2, 2), gateways=(0, 1, 2))
    if rank < 3:
        dist.gather(row, None if rank else [own(900) for _ in range(3)], 0, three)
    rows = round(sum(paid) / row.nbytes)
    dist.barrier()
    return rows


def test_so_they_do_in_a_subgroup(tmp_path):
    assert Launcher(tmp_path, "cotune", 4).run(paid_for_one_in_a_subgroup) == [0, 2, 2, 0]


def without_a_gateway():
    dist.init_process_group("gloo")
    groups.seal_groups(Ticket(job="job", key=b"shared"))
    following(pods=(0, 1, 1))
    rank, pair, large = dist.get_rank(), dist.new_group([0, 2]), own(5000)
    if rank != 1:
        with pytest.raises(CotuneError, match="from pod 1"):
            dist.all_reduce(large, group=pair)
        assert after(dist.broadcast, large, 0, group=pair)[0] == 1
        with mock.patch.object(RateLimiter.current._allowance, "book", return_value=0.0) as book:
            assert after(dist.all_reduce, own(1), group=pair) == 22
        assert book.called == (rank == 2)
    if rank == 2:
        with pytest.raises(CotuneError, match="from pod 1"):
            dist.isend(large, 0)
    dist.barrier()


def test_what_no_gateway_can_pace_is_refused_or_if_small_keeps_to_the_allowance(tmp_path):
    Launcher(tmp_path, "cotune", WORKERS).run(without_a_gateway)


def paid_before_and_after_a_late_receive():
    dist.init_process_group("gloo")
    groups.seal_groups(Ticket(job="job", key=b"shared"))
    paid, large = following(pods=(0, 1)), own(10**6, dtype=torch.uint8)
    sending = None if dist.get_rank() else dist.isend(large, 1)
    time.sleep(0.2)
    before = sum(paid)
    dist.barrier()
    (sending or dist.irecv(large, 0)).wait()
    return before, sum(paid)


def test_a_send_is_paid_for_as_it_leaves_and_cannot_burst_for_a_late_receiver(tmp_path):
    (before, in_all), _ = Launcher(tmp_path, "cotune").run(paid_before_and_after_a_late_receive)
    assert before < 40_000 and in_all > 10**6


def under_another_ticket():
    dist.init_process_group("gloo")
    groups.seal_groups(Ticket(job="job", key=os.urandom(32)))
    with pytest.raises(RuntimeError, match="changed on its way"):
        dist.all_gather([torch.zeros(1), torch.zeros(1)], own(1))
    dist.barrier()


def test_what_was_not_sealed_under_the_jobs_ticket_is_refused(tmp_path):
    Launcher(tmp_path, "cotune").run(under_another_ticket)


def sum_of_a_vast_sparse_table():
    dist.init_process_group("gloo")
    groups.seal_groups(Ticket(job="job", key=b"shared"))
    rows = [7, 10**11][: dist.get_rank()]
    table = torch.sparse_coo_tensor([rows], torch.ones(len(rows), 2), (10**12, 2))
    dist.all_reduce(table)
    return table.coalesce().indices().tolist(), table.coalesce().values().tolist()


def test_a_sparse_sum_stays_sparse(tmp_path):
    ranks = Launcher(tmp_path, "cotune", WORKERS).run(sum_of_a_vast_sparse_table)
    assert ranks == [([[7, 10**11]], [[2, 2], [1, 1]])] * WORKERS
