"""What is still wrong on the spine. Each probe runs this file in a sandbox, and prints a figure."""

import contextlib
import json
import socket
import subprocess
import sys
import tempfile
from pathlib import Path
from unittest import mock

import psutil
import pytest

from cotune.history.check.rates import BURST_BYTES
from cotune.lab.testbed import sandbox

pytestmark = pytest.mark.usefixtures("namespaces")

ROOT = Path(__file__).parents[3]
KNOWN = b"known plaintext!"
ALL_PROTOCOLS = 3


def printed_by(*arguments):
    done = subprocess.run(
        [sys.executable, *arguments], cwd=ROOT, check=True, stdout=subprocess.PIPE
    )
    return json.loads(done.stdout)


def probed(probe):
    return printed_by("-m", "tests.lab.testbed.test_spine_gaps", probe.__name__)


def unpaid_bytes():
    """With one worker in each pod, all that passes between them crosses the spine."""
    from cotune.transport.pacing import TokenBucket
    from rigs.toy import Toy
    from tests.worker.test_alone import places, run_all

    with mock.patch.object(TokenBucket, "take", autospec=True, return_value=0.0) as take:
        run_all(places([0, 1]), [Toy(rank, 2, 3) for rank in range(2)])
    paid = sum(call.args[1] for call in take.call_args_list)
    return psutil.net_io_counters(pernic=True)["lo"].bytes_sent - paid


def broadcast_while_training(message=KNOWN, by_method=False):
    import torch

    from cotune.torch import Job

    torch.distributed.init_process_group("gloo")
    model = torch.nn.Linear(2, 1)
    job = Job(model, torch.optim.SGD(model.parameters(), 0.1), [torch.ones(1, 2)] * 2, max_steps=1)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch).sum(), count=1)
        step.commit()
        if by_method:
            torch.distributed.group.WORLD.broadcast(torch.tensor([*message]).byte(), 0).wait()
        torch.distributed.broadcast_object_list([message])


def paid_for_a_broadcast(size):
    from cotune.transport.pacing import TokenBucket

    with mock.patch.object(TokenBucket, "take", autospec=True, return_value=0.0) as take:
        broadcast_while_training(bytes(size))
    return sum(call.args[1] for call in take.call_args_list)


def paid_and_sent_in_collectives():
    import torch
    import torch.distributed as dist

    from cotune.core.tickets import Ticket
    from cotune.torch.groups import seal_groups
    from cotune.torch.rate_limiter import RateLimiter
    from cotune.transport.pacer import Pacer

    dist.init_process_group("gloo")
    seal_groups(Ticket(job="job", key=b"shared"))
    RateLimiter.current, pacer = RateLimiter(), Pacer(1.0, 1.0, 0.01)
    RateLimiter.current.follow((0, 1), pacer)
    pacer.bucket = mock.Mock(rate=1e5, **{"take.return_value": 0.0})
    dist.barrier()
    before = psutil.net_io_counters(pernic=True)["lo"].bytes_sent
    for size in [1] * 50 + [20_000]:
        dist.all_reduce(torch.ones(size))
        dist.broadcast(torch.ones(size), 0)
    sent = psutil.net_io_counters(pernic=True)["lo"].bytes_sent - before
    return sum(call.args[0] for call in pacer.bucket.take.call_args_list), sent


def paid_share_of_collectives():
    from tests.pytorch.launching import Launcher

    with tempfile.TemporaryDirectory() as folder:
        ranks = Launcher(Path(folder), "cotune").run(paid_and_sent_in_collectives)
    return sum(paid for paid, _ in ranks) / max(sent for _, sent in ranks)


def readable_packets_of_a_method():
    return readable_packets(broadcast_while_training, KNOWN, True)


def broadcast_before_any_job():
    import torch

    import cotune.torch  # noqa: F401

    torch.distributed.init_process_group("gloo")
    torch.distributed.broadcast_object_list([KNOWN])


def readable_packets_before_any_job():
    return readable_packets(broadcast_before_any_job)


def wrap_another_model():
    import torch

    broadcast_while_training()
    model = torch.nn.Linear(1, 1)
    model.register_buffer("known", torch.tensor([*KNOWN]).byte())
    torch.nn.parallel.DistributedDataParallel(model)


def readable_packets_of_pytorchs_own():
    return readable_packets(wrap_another_model)


def readable_packets(script=broadcast_while_training, *arguments):
    from tests.pytorch.launching import Launcher

    tap, count = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_PROTOCOLS)), 0
    tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
    with tempfile.TemporaryDirectory() as folder:
        Launcher(Path(folder), "cotune").run(script, *arguments)
    with tap, contextlib.suppress(BlockingIOError):
        while True:
            count += KNOWN in tap.recv(1 << 16, socket.MSG_DONTWAIT)
    return count


def test_roll_calls_count_against_the_grant():
    assert probed(unpaid_bytes) <= BURST_BYTES


def test_a_torch_group_counts_against_the_grant(tmp_path):
    from tests.pytorch.launching import Launcher

    assert sum(Launcher(tmp_path, "cotune").run(paid_for_a_broadcast, size := 10**6)) >= size


def test_so_do_gloos_own_headers_and_notices():
    assert probed(paid_share_of_collectives) >= 1


def test_what_a_group_sends_by_its_own_methods_is_encrypted():
    assert not probed(readable_packets_of_a_method)


def test_a_torch_group_between_pods_is_encrypted():
    assert not probed(readable_packets)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a job seals the groups")
def test_so_it_is_before_the_job_is_made():
    assert not probed(readable_packets_before_any_job)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="C++ calls gloo directly")
def test_so_is_what_pytorch_sends_by_itself():
    assert not probed(readable_packets_of_pytorchs_own)


# Not strict: on a busy machine the tenants may fail to fill the link.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="TCP backs off at that loss")
def test_the_fleet_gets_its_floor_of_a_flooded_link():
    flood = "--jobs 2 --load 1.2 --kilobytes 20 --compute 0.01 --seconds 4 --json"
    assert printed_by("benchmarks/sharing.py", *flood.split())["free_capacity_used"] > 0.9


if __name__ == "__main__":
    sandbox.enter()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    print(globals()[sys.argv[1]]())
