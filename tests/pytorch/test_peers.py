import os
import queue
import signal
import time
from contextlib import closing, suppress

import psutil
import pytest
import torch
import torch.distributed as dist

from cotune.torch.peers import Peers, interruptible_collectives
from tests.pytorch.launching import Launcher


class Signalled(Exception):
    pass


def _raise(number, _):
    raise Signalled(number)


def one_waits_for_the_other():
    dist.init_process_group("gloo")
    signal.signal(signal.SIGHUP, _raise)
    store, heard = dist.distributed_c10d._get_default_store(), None
    with closing(Peers("127.0.0.1")) as peers, interruptible_collectives():
        dist.all_reduce(total := torch.ones(1))
        (dist.recv if dist.get_rank() else dist.send)(total, 1 - dist.get_rank())
        if dist.get_rank():
            barrier = dist.barrier(async_op=True)  # First, as the signal may come at once.
            try:
                store.set("waits", "")
                barrier.wait()
            except Signalled as error:
                heard = error.args[0]
            store.set("has left", "")
        else:
            store.wait(["waits"])
            peers.tell(signal.SIGHUP)
            store.wait(["has left"])
            dist.barrier()
    dist.barrier()
    return total.item(), heard


def test_a_rank_that_waits_in_the_process_group_gets_anothers_signal(tmp_path):
    assert Launcher(tmp_path, "ddp").run(one_waits_for_the_other) == [(2, None), (2, signal.SIGHUP)]


def one_leaves(victim, dies):
    dist.init_process_group("gloo")
    heard = []
    signal.signal(signal.SIGTERM, lambda number, _: heard.append(number))
    with closing(Peers("127.0.0.1")) as peers:
        if dist.get_rank() == victim and dies:
            os.kill(os.getpid(), signal.SIGKILL)
        while dies and not heard:
            time.sleep(0.01)
    peers._thread.join()
    return heard, peers.has_lost_one


@pytest.mark.parametrize("victim", [0, 2])
def test_a_ranks_death_reaches_all_others_as_sigterm(tmp_path, victim):
    launcher = Launcher(tmp_path, "ddp", workers=3)
    workers = [launcher.start(rank, one_leaves, victim, True) for rank in range(3)]
    workers.pop(victim)
    assert [each.result() for each in workers] == [([signal.SIGTERM], True)] * 2


def one_dies_before_its_child():
    dist.init_process_group("gloo")
    heard, (reading, writing) = queue.SimpleQueue(), os.pipe()
    signal.signal(signal.SIGTERM, lambda number, _: heard.put(number))
    dist.broadcast_object_list(survivor := [os.getpid()])
    with closing(Peers("127.0.0.1")):
        if dist.get_rank() and not os.fork():
            os.write(writing, b"!")
            with suppress(psutil.Error):
                psutil.Process(*survivor).wait(60)
            os._exit(0)
        if dist.get_rank():
            os.read(reading, 1)
            os.kill(os.getpid(), signal.SIGKILL)
        return heard.get(timeout=20)


def test_a_ranks_child_does_not_hide_its_death(tmp_path):
    launcher = Launcher(tmp_path, "ddp")
    survivor, _ = (launcher.start(rank, one_dies_before_its_child) for rank in range(2))
    assert survivor.result() == signal.SIGTERM


def test_ranks_that_end_signal_nobody(tmp_path):
    assert Launcher(tmp_path, "ddp", workers=3).run(one_leaves, 0, False) == [([], False)] * 3


def sent_a_bare_signal():
    dist.init_process_group("gloo")
    heard = queue.SimpleQueue()
    for number in signal.SIGUSR1, signal.SIGTERM:
        signal.signal(number, lambda number, _: heard.put(number))
    peers = Peers("127.0.0.1")
    if dist.get_rank():
        peers._lines[0].sendall(bytes([signal.SIGUSR1]) * 32)
    while heard.empty():
        time.sleep(0.01)
    return heard.get()


def test_what_is_not_sealed_is_no_signal_but_a_broken_line(tmp_path):
    assert Launcher(tmp_path, "cotune").run(sent_a_bare_signal) == [signal.SIGTERM] * 2
