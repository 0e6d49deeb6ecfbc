"""The fork server of the full-size fleet. Each child is a real PyTorch worker.

A fresh process would take seconds and 300 MB to import what these share.
"""

import json
import os
import pkgutil
import sys
import traceback
from contextlib import suppress
from dataclasses import replace
from functools import cache, partial
from importlib import import_module
from pathlib import Path

import msgspec
import torch

from cotune.lab.scenario.model import ModelJob
from cotune.lab.testbed import fork_server
from cotune.lab.workloads import dense, schedules
from cotune.lab.workloads.workload import tabled

from .marks import mark, mark_worker
from .rank import padded, train_with_cotune

# Few, as a micro-batch's time is the sleep that stands for an accelerator.
ROWS_A_WORKER = 4
SAMPLES, HELD_OUT = 32_768, 256
RATE = 3e-3
_DATA = tabled(cache(dense._examples), SAMPLES, HELD_OUT)


def student(gradient_bytes, workers, batches, target_loss=None):
    """A perceptron with about so many bytes. With a target its rate is constant."""
    sides = dense.FEATURES + dense.OUTPUTS
    width = round((gradient_bytes / 4 + sides**2 / 4) ** 0.5 - sides / 2)
    return replace(
        dense.STUDENT,
        model=partial(dense._perceptron, width),
        batch_size=ROWS_A_WORKER * workers,
        learning_rate=RATE,
        budget=batches,
        schedule=schedules.cosine if target_loss is None else schedules.constant,
        target_loss=target_loss or 0.0,
        **_DATA,
    )


def _train(order, job, seed):
    folder, (rank,) = Path(order.history), order.ranks
    ticket = folder / f".ticket-{os.getpid()}"
    ticket.write_bytes(msgspec.json.encode(order.ticket))
    given = {"RANK": rank, "WORLD_SIZE": job.workers, "MASTER_ADDR": order.lead.host}
    given |= {"COTUNE_PORT": order.lead.port, "COTUNE_HOST": order.address}
    given |= {"COTUNE_POD": job.pod_of(rank), "COTUNE_TICKET": ticket, "COTUNE_HISTORY": folder}
    os.environ.update({name: str(value) for name, value in given.items()})
    mark_worker(folder, "came", job.name)
    told = json.loads(job.options["told"])
    workload = padded(student(*told["student"]), told["padding_s"])
    loaded = partial(mark_worker, folder, "loaded", job.name)
    outcome = train_with_cotune(workload, told, seed, bool(workload.target_loss), loaded, True)
    mark_worker(folder, "left", job.name)
    ticket.unlink()
    if outcome:
        mark(folder, "outcome", job=job.name, outcome=outcome)


def _work(order, job, seed, _niceness):
    code = 1
    try:
        fork_server._leave_server(order)
        _train(order, job, seed)
        code = 0
    except BaseException:
        traceback.print_exc()
    finally:
        sys.stderr.flush()
        os._exit(code)


def _load_all():
    """What a worker would otherwise import, or build, at its first step."""
    torch.set_num_threads(1)
    for name in "cotune.torch", "cotune.worker", "cotune.codecs", "cotune.collective":
        for module in pkgutil.walk_packages(import_module(name).__path__, f"{name}."):
            with suppress(ImportError):  # Some are for other processors.
                import_module(module.name)
    workload = student(4096, 1, 1)
    model = workload.model()
    optimizer, _ = workload.scheduled_optimizer(model)
    workload.loss(model, workload.held_out()[0])[0].backward()
    optimizer.step()


if __name__ == "__main__":
    _load_all()
    fork_server.ReplayJob, fork_server._work = ModelJob, _work
    fork_server.serve(0)
