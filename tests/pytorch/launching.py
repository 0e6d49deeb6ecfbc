"""Runs a training function on several processes, as a launcher would."""

import gc
import multiprocessing
import os
import signal
import sys
import traceback

import msgspec
import torch

from cotune.core.tickets import Ticket
from rigs.forks import end_with_parent
from rigs.ports import free_port

# Forking from a server that has imported torch saves seconds for each worker.
_context = multiprocessing.get_context("forkserver")
# It also imports those of these that the tests have.
_IMPORTED = "pytest", "lightning.pytorch", "transformers.trainer", "peft"
_IMPORTED += "torch.distributed.fsdp", "torch.distributed.optim"


def agreed_port():
    """For one more job among workers that have a process group; it also waits for them all."""
    torch.distributed.barrier()
    port = [str(free_port())]
    torch.distributed.broadcast_object_list(port)
    return port[0]


class Launcher:
    """engine: `ddp` is the off switch; `cotune` is our exchange, with a pod for each worker."""

    def __init__(self, folder, engine, workers=2, ticket=None):
        # A cluster has two pods.
        self.workers, self._pods = workers, 2 if ticket else workers
        self.job, path = ticket and ticket.job, folder / "ticket.json"
        path.write_bytes(msgspec.json.encode(ticket or Ticket(job="job", key=os.urandom(32))))
        self.environment = {
            "WORLD_SIZE": workers,
            "MASTER_ADDR": "127.0.0.1",
            "MASTER_PORT": free_port(),
            "COTUNE_PORT": free_port(),
            "COTUNE_TICKET": path,
            "COTUNE_HISTORY": folder / "history",
            "COTUNE_STASH": folder / "stash",
            "COTUNE_DISABLE": int(engine == "ddp"),
        }

    def start(self, rank, train, *arguments):
        environment = {**self.environment, "RANK": rank, "COTUNE_POD": rank % self._pods}
        if size := environment.get("POD_SIZE"):  # A mesh has each pod's ranks in a row.
            environment["COTUNE_POD"] = rank // size
        imported = [name for name in _IMPORTED if name in sys.modules]
        _context.set_forkserver_preload(["torch._dynamo", "cotune.torch", *imported])
        ours, theirs = _context.Pipe(duplex=False)
        process = _context.Process(target=_work, args=(environment, theirs, train, arguments))
        process.start()
        theirs.close()
        return Worker(process, ours)

    def run(self, train, *arguments):
        """What `train` returned on each rank."""
        workers = [self.start(rank, train, *arguments) for rank in range(self.workers)]
        try:
            return [worker.result() for worker in workers]
        finally:
            for worker in workers:
                worker.kill()


class Worker:
    def __init__(self, process, pipe):
        self.process, self._pipe = process, pipe

    def result(self):
        failure, value = self._pipe.recv()
        if failure:
            raise RuntimeError(failure)
        return value

    def kill(self):
        self.process.kill()
        self.process.join()


def _work(environment, pipe, train, arguments):
    end_with_parent()
    os.environ.update({name: str(value) for name, value in environment.items()})
    # A shell has what it starts in the background ignore these, and nohup a hang-up.
    signal.signal(signal.SIGQUIT, signal.SIG_DFL)
    signal.signal(signal.SIGHUP, signal.SIG_DFL)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    torch.set_num_threads(1)
    gc.freeze()  # Or each collection would walk all that the server has imported.
    try:
        pipe.send((None, train(*arguments)))
    except Exception:
        pipe.send((traceback.format_exc(), None))
