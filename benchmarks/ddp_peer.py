"""One rank of stock PyTorch DDP on gloo, training a reference workload. `ddp.py` launches it.

It reads torchrun's variables. Rank 0 prints one JSON object at the end.
"""

import argparse
import json
from contextlib import nullcontext
from itertools import islice

import torch
import torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks, powerSGD_hook
from torch.nn.parallel import DistributedDataParallel

from cotune.lab.workloads.catalogue import find
from cotune.lab.workloads.emulation import shuffled
from cotune.lab.workloads.judge import Judge

# PowerSGD fails on gloo with several buckets, whose callbacks start collectives in any order.
ONE_BUCKET_MB = 1024
# The earliest that PowerSGD accepts. Every step before it crosses the spine in fp32.
FIRST_COMPRESSED_STEP = 2


def wrap(model, codec):
    """`codec` is fp32, fp16 or powersgd:RANK."""
    name, _, rank = codec.partition(":")
    ddp = DistributedDataParallel(
        model,
        gradient_as_bucket_view=True,
        bucket_cap_mb=ONE_BUCKET_MB if name == "powersgd" else None,
        # Every rank seeds the same weights, so the peer need not pay for sending them.
        init_sync=False,
    )
    if name == "fp16":
        ddp.register_comm_hook(None, default_hooks.fp16_compress_hook)
    elif name == "powersgd":
        state = powerSGD_hook.PowerSGDState(
            None, matrix_approximation_rank=int(rank), start_powerSGD_iter=FIRST_COMPRESSED_STEP
        )
        ddp.register_comm_hook(state, powerSGD_hook.powerSGD_hook)
    return ddp


def train_step(ddp, optimizer, workload, samples, accumulation):
    optimizer.zero_grad()
    for index in range(accumulation):
        own = list(islice(samples, workload.batch_size))[dist.get_rank() :: dist.get_world_size()]
        with nullcontext() if index == accumulation - 1 else ddp.no_sync():
            loss, count = workload.loss(ddp, workload.batch(own))
            (loss / (count * accumulation)).backward()
    torch.nn.utils.clip_grad_norm_(ddp.parameters(), workload.max_grad_norm)
    optimizer.step()


def should_stop(judge, model, accumulation):
    """Rank 0 evaluates, and tells the others its verdict and when the next is due."""
    due = judge.batches + accumulation >= judge.due
    judge.end_step(model if dist.get_rank() == 0 else None, accumulation)
    if not due:
        return False
    verdict = torch.tensor([judge.reached or judge.diverged, judge.due], dtype=torch.float64)
    dist.broadcast(verdict, 0)
    stop, judge.due = verdict.tolist()
    return bool(stop)


def train(options):
    workload = find(options.workload)
    model = workload.seeded_model(options.seed)
    optimizer = workload.optimizer(model.parameters())
    samples, judge = shuffled(workload.samples, options.seed), Judge(workload)
    ddp = wrap(model, options.codec)
    dist.barrier()
    for step in range(1, options.max_batches // options.accumulation + 1):
        judge.begin_step()
        for group in optimizer.param_groups:
            group["lr"] = options.rate * workload.rate_at(step, options.accumulation)
        train_step(ddp, optimizer, workload, samples, options.accumulation)
        if should_stop(judge, model, options.accumulation):
            break
    return vars(options) | judge.outcome()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("--codec", default="fp32", help="fp32, fp16 or powersgd:RANK")
    parser.add_argument("--accumulation", type=int, default=1)
    parser.add_argument("--rate", type=float, default=1.0, help="multiplies the learning rate")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--max-batches", type=int, default=6000)
    parser.add_argument("--alone", action="store_true", help="one rank, and no rendezvous")
    options = parser.parse_args()
    torch.set_num_threads(1)
    if options.alone:
        dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    else:
        dist.init_process_group("gloo")
    result = train(options)
    if dist.get_rank() == 0:
        print(json.dumps(result), flush=True)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
