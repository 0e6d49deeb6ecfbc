"""One rank of `step.py`: trains a GPT on the words of the standard library, and times each step.

It uses only what cotune's user docs show, so that it also runs on earlier versions.
"""

import json
import os
import re
import resource
import statistics
import sys
import sysconfig
import time
import zlib
from itertools import islice
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook
from torch.nn import functional
from torch.utils.data import DataLoader

CONTEXT, HEAD_WIDTH, WARM_UP_STEPS = 256, 64, 2


class Block(nn.Module):
    def __init__(self, width):
        super().__init__()
        self.attend = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 3 * width))
        self.mix = nn.Linear(width, width)
        self.feed = nn.Sequential(
            nn.LayerNorm(width), nn.Linear(width, 4 * width), nn.GELU(), nn.Linear(4 * width, width)
        )

    def forward(self, stream):
        heads = self.attend(stream).unflatten(-1, (3, -1, HEAD_WIDTH)).permute(2, 0, 3, 1, 4)
        attended = functional.scaled_dot_product_attention(*heads, is_causal=True)
        stream = stream + self.mix(attended.transpose(1, 2).flatten(2))
        return stream + self.feed(stream)


class GPT(nn.Module):
    """Its table is also its last layer, so that gradient is dense, and the last to be ready."""

    def __init__(self, width, layers, vocabulary):
        super().__init__()
        self.words = nn.Parameter(0.02 * torch.randn(vocabulary, width))
        self.places = nn.Parameter(0.02 * torch.randn(CONTEXT, width))
        self.body = nn.Sequential(*(Block(width) for _ in range(layers)), nn.LayerNorm(width))

    def forward(self, text):
        stream = self.body(functional.embedding(text[:, :-1], self.words) + self.places)
        logits = functional.linear(stream, self.words).flatten(0, 1)
        return functional.cross_entropy(logits, text[:, 1:].flatten())


def texts(vocabulary):
    paths = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
    words = (word for path in paths for word in re.findall(rb"\w+|\S", path.read_bytes()))
    tokens = torch.tensor([zlib.crc32(word) % vocabulary for word in words])
    return tokens.unfold(0, CONTEXT + 1, CONTEXT)


def stock_steps(model, optimizer, loader, contender):
    """`alone` exchanges nothing, and only waits for the slowest rank."""
    dist.init_process_group("gloo")
    if contender != "alone":
        model = nn.parallel.DistributedDataParallel(model)
    if contender == "ddp16":
        model.register_comm_hook(None, fp16_compress_hook)
    torch.manual_seed(torch.initial_seed() + dist.get_rank())
    while True:
        for text in loader:
            (loss := model(text)).backward()
            if contender == "alone":
                dist.barrier()
            nn.utils.clip_grad_norm_(model.parameters(), 1.0)
            optimizer.step()
            optimizer.zero_grad()
            yield loss.item()


def job_steps(model, optimizer, loader, bits, local_steps, steps):
    from cotune.torch import Job

    pin = (bits, 1, local_steps) if local_steps > 1 else (bits, 1)
    job = Job(model, optimizer, loader, max_grad_norm=1.0, pin=pin, sharded=False)
    for step in job.steps():
        for text in step:
            step.backward(model(text) * len(text), count=len(text))
        result = step.commit()
        if result.step == steps - 1:
            job.stop()
        if result.step <= steps:
            yield result.loss


def parts(local_steps):
    """Means for a step over the lead's measurements, in versions that have them."""
    lines = (
        line
        for path in Path(os.environ["COTUNE_HISTORY"]).glob("*.jsonl")
        for line in path.read_text().splitlines()
    )
    measured = [event["measurement"] for event in map(json.loads, lines) if "measurement" in event]
    if not measured or len(measured[0]) < 13:
        return {}
    names = "compute_s", "stragglers_s", "pod_s", "coding_s", "spine_s", "update_s"
    if local_steps > 1:
        measured = measured[1:-2]  # The rounds that open and close them.
    rows = [[s / local_steps for s in each[12]] for each in measured[WARM_UP_STEPS:]]
    return dict(zip(names, map(statistics.mean, zip(*rows, strict=True)), strict=True))


def main(contender, width, layers, vocabulary, tokens, steps, seed):
    torch.manual_seed(seed)
    bits, _, local = contender.partition(":")
    local_steps = int(local or 1)
    # Whole rounds are timed.
    warm_up = WARM_UP_STEPS * local_steps
    model, steps = GPT(width, layers, vocabulary), warm_up + steps + -steps % local_steps
    optimizer = torch.optim.AdamW(model.parameters(), 1e-4)
    loader = DataLoader(texts(vocabulary), tokens // CONTEXT, shuffle=True, drop_last=True)
    if contender[0].isdigit():
        loop = job_steps(model, optimizer, loader, float(bits), local_steps, steps)
    else:
        loop = islice(stock_steps(model, optimizer, loader, contender), steps)
    losses, ends = zip(*((loss, time.perf_counter()) for loss in loop), strict=True)
    return {
        "gradient_mb": 4e-6 * sum(parameter.numel() for parameter in model.parameters()),
        "step_s": (ends[-1] - ends[warm_up - 1]) / (steps - warm_up),
        "peak_mb": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000,
        "first_loss": losses[0],
        "last_loss": losses[-1],
        **parts(local_steps),
    }


if __name__ == "__main__":
    print(json.dumps(main(**json.loads(sys.argv[1]))), flush=True)
    if dist.is_initialized():
        dist.barrier()
        os._exit(0)  # DDP can deadlock as it is torn down.
