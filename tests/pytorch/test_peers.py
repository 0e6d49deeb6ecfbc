import signal
import time
from contextlib import closing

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
    with closing(Peers()) as peers, interruptible_collectives():
        dist.all_reduce(total := torch.ones(1))
        (dist.recv if dist.get_rank() else dist.send)(total, 1 - dist.get_rank())
        if dist.get_rank():
            try:
                store.set("waits", "")
                dist.barrier()
            except Signalled as error:
                heard = error.args[0]
            store.set("has left", "")
        else:
            store.wait(["waits"])
            peers.tell(signal.SIGHUP)
            while not store.check(["has left"]):  # A wait would keep the store from `peers`.
                time.sleep(0.01)
            dist.barrier()
    dist.barrier()
    return total.item(), heard


def test_a_rank_that_waits_in_the_process_group_gets_anothers_signal(tmp_path):
    assert Launcher(tmp_path, "ddp").run(one_waits_for_the_other) == [(2, None), (2, signal.SIGHUP)]
