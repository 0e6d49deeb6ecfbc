"""FSDP2 inside two pods on an idle link: a step's time and peak memory, over stock HSDP's.

    python benchmarks/sharded.py --json

Both train the same transformer with AdamW and clipping, in turns. Memory is the sum of the
workers' peak resident sizes.
"""

import argparse
import json
import multiprocessing
import os
import resource
import secrets
import statistics
import sys
import tempfile
import time
import warnings
from pathlib import Path

os.environ["OMP_NUM_THREADS"] = "1"
sys.path.append(str(Path(__file__).parents[1]))

import msgspec
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from cotune.core.tickets import Ticket
from rigs.ports import free_port

PODS, WARM_UP, WORDS = 2, 3, 4096


def build(options):
    torch.manual_seed(0)
    width = options.width
    blocks = [
        nn.TransformerEncoderLayer(width, 8, 4 * width, 0.0, batch_first=True, norm_first=True)
        for _ in range(options.layers)
    ]
    model = nn.Sequential(nn.Embedding(WORDS, width), *blocks, nn.Linear(width, WORDS))
    mesh = init_device_mesh("cpu", (PODS, options.pod_size), mesh_dim_names=("pods", "inside"))
    for part in *model, model:
        fully_shard(part, mesh=mesh)
    torch.manual_seed(dist.get_rank())

    def backward():
        tokens = torch.randint(WORDS, (options.tokens // 128, 128))
        loss = nn.functional.cross_entropy(model(tokens).flatten(0, 1), tokens.flatten())
        loss.backward()
        return loss

    optimizer = torch.optim.AdamW(model.parameters(), 1e-4)

    def update():
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()

    return model, optimizer, backward, update


def stock(options):
    _, optimizer, backward, update = build(options)
    for _ in range(WARM_UP + options.steps):
        loss = backward()
        update()
        optimizer.zero_grad()
        yield loss.item()


def tuned(options):
    from cotune.torch import Session

    model, optimizer, backward, update = build(options)
    steps, pin = WARM_UP + options.steps, (options.bits, 1)
    for step in Session(model, optimizer, max_steps=steps, pin=pin).steps():
        for _ in step:
            step.record(loss := backward())
        with step.update() as has_gradients:
            assert has_gradients
            update()
        yield loss.item()


def work(train, options, environment, results):
    os.environ |= {name: str(value) for name, value in environment.items()}
    warnings.filterwarnings("ignore", "FSDP2-wrapped module")
    dist.init_process_group("gloo")
    marks = [(time.perf_counter(), time.process_time(), loss) for loss in train(options)]
    (began, spent, _), (ended, total, loss) = marks[WARM_UP - 1], marks[-1]
    peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    results.put(((ended - began) / options.steps, (total - spent) / options.steps, peak, loss))
    dist.barrier()
    dist.destroy_process_group()


def launch(train, options, ticket):
    context, workers = multiprocessing.get_context("spawn"), PODS * options.pod_size
    shared = {"WORLD_SIZE": workers, "MASTER_ADDR": "127.0.0.1", "MASTER_PORT": free_port()}
    shared |= {"COTUNE_TICKET": ticket, "COTUNE_PORT": free_port()}
    results, processes = context.Queue(), []
    for rank in range(workers):
        environment = shared | {"RANK": rank, "COTUNE_POD": rank // options.pod_size}
        processes.append(context.Process(target=work, args=(train, options, environment, results)))
        processes[-1].start()
    step_s, cpu_s, peaks, losses = zip(*(results.get(timeout=600) for _ in processes), strict=True)
    for process in processes:
        process.join()
    totals = {"step_s": max(step_s), "cpu_s": sum(cpu_s), "memory_mb": sum(peaks)}
    return totals | {"loss": statistics.mean(losses)}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    sizes = {"width": 768, "layers": 6, "tokens": 512, "pod-size": 2, "steps": 6, "repeats": 3}
    for name, default in sizes.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--bits", type=float, default=32)
    parser.add_argument("--json", action="store_true")
    options, runs = parser.parse_args(), {"stock": [], "tuned": []}
    with tempfile.TemporaryDirectory() as folder:
        ticket = Path(folder) / "ticket"
        ticket.write_bytes(msgspec.json.encode(Ticket(job="job", key=secrets.token_bytes(32))))
        for train in [stock, tuned] * options.repeats:
            runs[train.__name__].append(run := launch(train, options, ticket))
            print(train.__name__, {name: round(it, 4) for name, it in run.items()}, file=sys.stderr)
    ratios = {
        f"{name}_over_hsdp": [
            round(b[key] / a[key], 3) for a, b in zip(*runs.values(), strict=True)
        ]
        for name, key in {"time": "step_s", "cpu": "cpu_s", "memory": "memory_mb"}.items()
    }
    print(json.dumps(ratios | runs) if options.json else ratios)


if __name__ == "__main__":
    main()
