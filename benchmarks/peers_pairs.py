"""Runs functions on pairs of forked processes, each pair a gloo group with no link between."""

import multiprocessing
import os
import tempfile
from multiprocessing.connection import wait

import torch
import torch.distributed as dist
from peers_suite import PODS

FORK = multiprocessing.get_context("fork")


def _rank(rank, folder, answer, function, arguments):
    torch.set_num_threads(1)
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=PODS)
    result = function(*arguments)
    if rank == 0:
        answer.send(result)
    # Leaving would break a transfer that the other rank still waits for.
    wait([multiprocessing.parent_process().sentinel])


class Pairs:
    def __init__(self):
        self._running = {}

    def __len__(self):
        return len(self._running)

    def start(self, label, function, *arguments):
        folder, (result, answer) = tempfile.TemporaryDirectory(), FORK.Pipe(duplex=False)
        ranks = [
            FORK.Process(target=_rank, args=(n, folder.name, answer, function, arguments))
            for n in range(PODS)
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


def run_all(calls, at_once):
    """`calls` holds a function and its arguments under each label; so do the results."""
    pairs, waiting, results = Pairs(), list(calls.items()), {}
    while waiting or pairs:
        while waiting and len(pairs) < at_once:
            label, call = waiting.pop(0)
            pairs.start(label, *call)
        label, results[label] = pairs.next_result()
    return results
