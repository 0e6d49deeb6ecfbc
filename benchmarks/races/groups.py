"""Runs functions on gloo groups of forked processes, with no link between their ranks."""

import multiprocessing
import os
import tempfile
from multiprocessing.connection import wait

import torch
import torch.distributed as dist

from .suite import PODS

FORK = multiprocessing.get_context("fork")


def _rank(rank, size, folder, answer, function, arguments):
    torch.set_num_threads(1)
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=size)
    result = function(*arguments)
    if rank == 0:
        answer.send(result)
    # Leaving would break a transfer that the other rank still waits for.
    wait([multiprocessing.parent_process().sentinel])


class Groups:
    def __init__(self, size):
        self._size, self._running = size, {}

    def __len__(self):
        return len(self._running)

    def start(self, label, function, *arguments):
        folder, (result, answer) = tempfile.TemporaryDirectory(), FORK.Pipe(duplex=False)
        ranks = [
            FORK.Process(
                target=_rank, args=(n, self._size, folder.name, answer, function, arguments)
            )
            for n in range(self._size)
        ]
        for rank in ranks:
            rank.daemon = True
            rank.start()
        answer.close()
        self._running[result] = label, ranks, folder

    def next_result(self):
        """A label and what rank 0 returned, or None if a rank failed."""
        owners = {rank.sentinel: r for r, (_, ranks, _) in self._running.items() for rank in ranks}
        ready = wait([*self._running, *owners])[0]
        result = owners.get(ready, ready)
        label, ranks, folder = self._running.pop(result)
        value = result.recv() if ready is result else None
        for rank in reversed(ranks):
            rank.kill()
        for rank in ranks:
            rank.join()
        folder.cleanup()
        return label, value


def run_all(calls, at_once, size=PODS):
    """`calls` holds a function and its arguments under each label; so do the results."""
    groups, waiting, results = Groups(size), list(calls.items()), {}
    while waiting or groups:
        while waiting and len(groups) < at_once:
            label, call = waiting.pop(0)
            groups.start(label, *call)
        label, results[label] = groups.next_result()
    return results
