"""What `cotune.torch` adds to a step, beside a plain PyTorch loop in the same process.

The job has a ticket, so the whole step loop runs: statistics, weight hashes, votes and verdicts.
"""

import json
import os
import tempfile
import time
from itertools import islice
from pathlib import Path
from statistics import median

import msgspec
import torch
import typer

from cotune.cli.output import JsonFlag
from cotune.core.tickets import Ticket
from cotune.lab.workloads.catalogue import TUNED_ON
from cotune.torch import Job

WARM_UP_STEPS = 3


def plain_steps(workload, batch):
    model = workload.seeded_model(0)
    optimizer = workload.optimizer(model.parameters())
    while True:
        optimizer.zero_grad()
        loss, count = workload.loss(model, batch)
        (loss / count).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        yield optimizer.step()


def job_steps(workload, batch):
    model = workload.seeded_model(0)
    job = Job(model, workload.optimizer(model.parameters()), [batch], max_grad_norm=1.0)
    for step in job.steps():
        for micro_batch in step:
            loss, count = workload.loss(model, micro_batch)
            step.backward(loss, count=count)
        yield step.commit()


def measure(workload, steps):
    """The two loops take turns step by step, so that both meet the same noise."""
    batch = workload.batch(range(workload.batch_size))
    loops = {"plain_s": plain_steps(workload, batch), "job_s": job_steps(workload, batch)}
    seconds = {name: [] for name in loops}
    for _ in range(WARM_UP_STEPS + steps):
        for name, loop in loops.items():
            started = time.perf_counter()
            next(loop)
            seconds[name].append(time.perf_counter() - started)
    loops["job_s"].close()
    medians = {name: median(islice(times, WARM_UP_STEPS, None)) for name, times in seconds.items()}
    return medians | {"job_over_plain": medians["job_s"] / medians["plain_s"]}


def main(steps: int = 60, as_json: JsonFlag = False):
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as folder:
        ticket = Path(folder) / "ticket.json"
        ticket.write_bytes(msgspec.json.encode(Ticket(job="overhead", key=os.urandom(32))))
        os.environ |= {"COTUNE_TICKET": str(ticket), "COTUNE_PORT": "0"}
        results = {name: measure(workload, steps) for name, workload in TUNED_ON.items()}
    print(json.dumps(results, indent=None if as_json else 2))


if __name__ == "__main__":
    typer.run(main)
