"""One worker of large_step.py. It prints a line of JSON after each step, and never ends."""

import json
import math
import re
import resource
import sys
import time
from itertools import count
from pathlib import Path

import torch
import torch.distributed as dist
from step_rank import lightning_loop, transformers_loop
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import bf16_compress_hook
from xxhash import xxh3_64_intdigest

LARGE, SLACK = (1024, 2048), 1 << 16


class Made(torch.autograd.Function):
    """Its gradient is dense and new at each step: two stretches of noise that the batch picks."""

    @staticmethod
    def forward(context, weight, loss, signal, noise):
        context.parts, context.shape = (signal, noise), weight.shape
        return loss.clone()

    @staticmethod
    def backward(context, onward):
        return torch.add(*context.parts).view(context.shape), onward, None, None


class Model(nn.Module):
    def __init__(self, millions, tensors):
        super().__init__()
        shape = (max(1, round(millions * 1e6 / tensors / 64)), 64) if tensors else LARGE
        self.size = shape[0] * shape[1]
        draws = (torch.Generator().manual_seed(seed) for seed in (0, 1))
        self.signal, self.noise = (torch.randn(self.size + SLACK, generator=it) for it in draws)
        first, count = self.signal[: self.size].view(shape), round(millions * 1e6 / self.size)
        self.weights = nn.ParameterList(0.02 * first for _ in range(tensors or max(1, count)))
        self._listed = list(self.weights)

    def forward(self, batch):
        loss, first = torch.ones(()), int(batch[0]) * 7919
        for number, weight in enumerate(self._listed):
            at = (first + number * 131) % (SLACK // 16) * 16
            place = slice(at, at + self.size)
            loss = Made.apply(weight, loss, self.signal[place], self.noise[place])
        return loss


def end_passes():
    """For the timeline to see."""


def stock_loop(contender, model, optimizer, batches, end_step):
    if contender != "alone":
        dist.init_process_group("gloo")
        model = nn.parallel.DistributedDataParallel(model)
    if contender == "ddp16":
        model.register_comm_hook(None, lambda state, bucket: bf16_compress_hook(state, bucket))
    for batch in batches:
        model(batch).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        end_step()


def job_loop(model, optimizer, batches, given, end_step):
    from cotune.torch import Job

    job = Job(model, optimizer, batches, epochs=1, max_grad_norm=1.0, **given)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        end_passes()
        if (result := step.commit()).applied:
            end_step(number=result.step)


def session_loop(model, optimizer, batches, given, end_step):
    from cotune.torch import Resumable, Session

    session = Session(model, optimizer, Resumable(batches), max_steps=len(batches), **given)
    for step in session.steps():
        for batch in step:
            (loss := model(batch)).backward()
            step.record(loss)
        with step.update() as has_gradients:
            if has_gradients:
                nn.utils.clip_grad_norm_(model.parameters(), 1.0)
                optimizer.step()
        if step.result.applied:
            end_step(number=step.result.step)


LOOPS = {"job": job_loop, "session": session_loop}
TRAINERS = {"transformers": transformers_loop, "lightning": lightning_loop}


def peak_mb():
    """`getrusage` would count the launcher's peak too."""
    return int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1]) * 1.024e-3


def main(contender, millions, tensors, last_step, loop, parts):
    torch.set_num_threads(1)
    model = Model(millions, tensors)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-4, fused=True)
    batches = torch.utils.data.DataLoader(range(100_000), 1)
    start, numbers, spent = model.weights[0][0].detach().clone(), count(1), {}
    if parts:
        from large_step_parts import time_parts
        from large_step_timeline import Timeline

        spent, timeline = time_parts(), Timeline()

    def end_step(_loss=None, number=None):
        """After a fault, a worker may have been handed a step that it did not take itself."""
        usage, number = resource.getrusage(resource.RUSAGE_SELF), number or next(numbers)
        mark = {"step": number, "wall_s": time.monotonic(), "cpu_s": time.process_time(), **spent}
        mark |= {"kernel_s": usage.ru_stime, "peak_mb": peak_mb()}
        mark |= timeline.take() if parts else {}
        if number >= last_step:
            sums = (xxh3_64_intdigest(weight.detach().numpy()) for weight in model.weights)
            mark |= {"sum": sum(sums), "moved": not torch.equal(start, model.weights[0][0])}
        print(json.dumps(mark), flush=True)
        if number >= last_step:
            time.sleep(3600)  # So that no final checkpoint is saved.

    if contender in ("alone", "ddp16") or (contender == "ddp" and loop in LOOPS):
        return stock_loop(contender, model, optimizer, batches, end_step)
    from cotune.core import configuration

    configuration.OPENING_STEPS = 0  # Or a streaming pin would send more than its bits.
    bits, *landing = contender.split(":")
    if landing == ["packed"]:
        from cotune.worker.core import packing

        packing._PAYS_FROM[packing.Packing.BYTES], landing = -math.inf, []
    given = bits != "ddp" and {"pin": None if bits == "joint" else (float(bits), 1, *landing)}
    given = given | {"mirror": True} if landing == ["mirror"] else given
    (LOOPS | TRAINERS)[loop](model, optimizer, batches, given, end_step)


if __name__ == "__main__":
    main(**json.loads(sys.argv[1]))
