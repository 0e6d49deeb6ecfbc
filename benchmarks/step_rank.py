"""One rank of `step.py`: trains a model, and times each step.

With its own models it uses only what cotune's user docs show, so it also runs on earlier versions.
"""

import json
import os
import re
import resource
import socket
import statistics
import struct
import sys
import sysconfig
import tempfile
import time
import zlib
from collections import Counter
from contextlib import contextmanager, suppress
from datetime import timedelta
from functools import partial
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
import torch.distributed as dist
from torch import nn
from torch.nn import functional
from torch.utils.data import DataLoader

CONTEXT, HEAD_WIDTH, HELD_OUT_ROWS = 256, 64, 16
# What the races' sweep found for a small transformer. A fragment leaves after every step.
DILOCO = {"bits": 4, "flight": 0.25, "outer_rate": 1.0, "momentum": 0.0, "merge": "keep"}
# Linux's `tcp_info`, up to `tcpi_bytes_received`.
TCP_INFO = struct.Struct("128xQ")


SPENT = Counter()


@contextmanager
def timing(part):
    began = time.perf_counter()
    yield
    SPENT[part] += time.perf_counter() - began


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


class Tensors(nn.Module):
    """A million values in so many tensors, through one matrix product."""

    def __init__(self, count):
        super().__init__()
        rows = torch.randn(1000, 1000).view(-1, 1000 if count <= 1000 else 10).tensor_split(count)
        self.rows = nn.ParameterList(each / 32 for each in rows)

    def forward(self, inputs):
        matrix = torch.cat(list(self.rows.parameters())).view(1000, 1000)
        return (inputs @ matrix).sub(inputs).square().mean()


class OfWorkload(nn.Module):
    def __init__(self, workload):
        super().__init__()
        self.model, self.loss = workload.model(), workload.loss

    def forward(self, batch):
        loss, count = self.loss(self.model, batch)
        return loss / count


def texts(vocabulary, files="*.py"):
    paths = sorted(Path(sysconfig.get_path("stdlib")).glob(files))
    words = (word for path in paths for word in re.findall(rb"\w+|\S", path.read_bytes()))
    tokens = torch.tensor([zlib.crc32(word) % vocabulary for word in words])
    return tokens.unfold(0, CONTEXT + 1, CONTEXT)


@torch.no_grad()
def held_out_loss(model):
    rows = texts(len(model.words), "asyncio/*.py")
    return model(rows[:: len(rows) // HELD_OUT_ROWS][:HELD_OUT_ROWS]).item()


def recipe(name, width, layers, vocabulary, tokens, samples_for):
    """A model that gives a batch's mean loss, its optimizer, data, batch size and collation."""
    if name == "gpt":
        model, data, size = GPT(width, layers, vocabulary), texts(vocabulary), tokens // CONTEXT
    elif name.isdigit():
        model, data, size = Tensors(int(name)), torch.randn(tokens, 1000), tokens
    else:
        from cotune.lab.workloads.catalogue import find

        workload = find(name)
        model, size = OfWorkload(workload), workload.batch_size // 2
        optimizer = workload.optimizer(model.parameters())
        for group in optimizer.param_groups:
            group["lr"] = workload.learning_rate / 10  # In place of its warm-up.
        numbers = torch.randint(workload.samples, (samples_for(size),)).tolist()
        return model, optimizer, numbers, size, workload.batch
    numbers = torch.randint(len(data), (samples_for(size),)).tolist()
    return model, torch.optim.AdamW(model.parameters(), 1e-4), numbers, size, data.__getitem__


def stock_loop(model, optimizer, loader, contender, end_step, pods):
    """`alone` exchanges nothing, and only waits for the slowest rank."""
    from races import diloco, methods

    dist.init_process_group("gloo", timeout=timedelta(hours=1))
    name, _, number = contender.partition(":")
    pod = streams = None
    if name.startswith(("pod", "diloco")):
        ranks = np.arange(dist.get_world_size()).reshape(pods, -1)
        pod, _ = dist.new_subgroups_by_enumeration(ranks.tolist(), timedelta(hours=1))
    if name.startswith("diloco"):
        facing, _ = dist.new_subgroups_by_enumeration(ranks.T.tolist(), timedelta(hours=1))
        options = DILOCO | {"period": int(number), "fragments": int(number)}
        route = partial(diloco.Sliced, pod=pod, facing=facing)
        streams = diloco.Streams(list(model.parameters()), options, route)
    own = list(islice(loader.batch_sampler, dist.get_rank(), None, dist.get_world_size()))
    batches = DataLoader(loader.dataset, batch_sampler=own, collate_fn=loader.collate_fn)
    if name != "alone":
        hook = contender if name == "powersgd" else "fp16" if name.endswith("16") else "fp32"
        model, dummy_steps = methods.hooked(model, hook, pod)
        for batch in islice(batches, dummy_steps):
            model(batch).backward()
            optimizer.zero_grad()
    for step, batch in enumerate(batches, 1):
        with timing("forward_s"):
            loss = model(batch)
        with timing("backward_s"):
            loss.backward()
        if name == "alone":
            with timing("barrier_s"):
                dist.barrier()
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        if streams:
            streams.after(step)
        end_step(loss.item())


def job_loop(model, optimizer, loader, given, end_step):
    from cotune.torch import Job

    job = Job(model, optimizer, loader, epochs=1, max_grad_norm=1.0, sharded=False, **given)
    for step in job.steps():
        for batch in step:
            with timing("forward_s"):
                loss = model(batch) * loader.batch_size
            with timing("backward_s"):
                step.backward(loss, count=loader.batch_size)
        end_step(step.commit().loss)


def session_loop(model, optimizer, loader, given, end_step):
    from cotune.torch import Resumable, Session

    session = Session(model, optimizer, Resumable(loader, sharded=False), epochs=1, **given)
    for step in session.steps():
        for batch in step:
            with timing("forward_s"):
                loss = model(batch)
            with timing("backward_s"):
                loss.backward()
            step.record(loss)
        with step.update():
            nn.utils.clip_grad_norm_(model.parameters(), 1.0)
            optimizer.step()
        end_step(step.result.loss)


def transformers_loop(model, optimizer, loader, given, end_step):
    import transformers

    class Adapted(nn.Module):
        def __init__(self):
            super().__init__()
            self.model = model

        def forward(self, batch):
            self.loss = self.model(batch)
            return {"loss": self.loss}

    class Timing(transformers.TrainerCallback):
        def on_step_end(self, *_, **__):
            end_step(adapted.loss.item())

    kind, options, adapted = transformers.Trainer, {}, Adapted()
    if given is not None:
        import cotune.transformers

        kind, options = cotune.transformers.Trainer, {"cotune": given}
    arguments = transformers.TrainingArguments(
        tempfile.gettempdir(),
        per_device_train_batch_size=loader.batch_size,
        num_train_epochs=1,
        use_cpu=True,
        save_strategy="no",
        logging_strategy="no",
        disable_tqdm=True,
        remove_unused_columns=False,
        ddp_find_unused_parameters=False,
    )
    kind(
        adapted,
        arguments,
        lambda numbers: {"batch": loader.collate_fn(numbers)},
        loader.dataset,
        callbacks=[Timing()],
        optimizers=(optimizer, None),
        **options,
    ).train()


def lightning_loop(model, optimizer, loader, given, end_step):
    import lightning

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.model = model

        def configure_optimizers(self):
            return optimizer

        def training_step(self, batch):
            return self.model(batch)

        def on_train_batch_end(self, outputs, *_):
            end_step(outputs["loss"].item())

    kind, options = lightning.Trainer, {}
    if given is not None:
        import cotune.lightning

        kind, options = cotune.lightning.Trainer, {"cotune": given}
    devices = int(os.environ["LOCAL_WORLD_SIZE"])
    kind(
        accelerator="cpu",
        strategy="ddp",
        devices=devices,
        num_nodes=int(os.environ["WORLD_SIZE"]) // devices,
        max_epochs=1,
        gradient_clip_val=1.0,
        barebones=True,
        **options,
    ).fit(Module(), loader)


def accelerate_loop(model, optimizer, loader, given, end_step):
    import accelerate

    kind, options = accelerate.Accelerator, {}
    if given is not None:
        import cotune.accelerate

        kind, options = cotune.accelerate.Accelerator, {"cotune": given | {"epochs": 1}}
    accelerator = kind(cpu=True, **options)
    model, optimizer, loader = accelerator.prepare(model, optimizer, loader)
    if given is not None:
        accelerator.resume()
    for batch in loader:
        accelerator.backward(loss := model(batch))
        accelerator.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        end_step(loss.item())
    if given is not None:
        accelerator.end_training()


LOOPS = {
    "plain": job_loop,
    "session": session_loop,
    "transformers": transformers_loop,
    "lightning": lightning_loop,
    "accelerate": accelerate_loop,
}


def parts(steps):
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
    rows = [measured[step][12] for step in steps]
    means = zip(names, map(statistics.mean, zip(*rows, strict=True)), strict=True)
    return dict(means, settings=dict(Counter(str(each[4]) for each in measured)))


def bytes_from(hosts):
    """What this process's open connections have received from these addresses."""
    total = 0
    for path in filter(Path.is_socket, Path("/proc/self/fd").iterdir() if hosts else ()):
        with suppress(OSError), socket.socket(fileno=os.dup(int(path.name))) as sock:
            info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO.size)
            if sock.getpeername()[0].removeprefix("::ffff:") in hosts:
                total += TCP_INFO.unpack(info)[0]
    return total


class Reading(NamedTuple):
    time_s: float
    cpu_s: float
    sleeps: int
    faults: int
    spine_bytes: int
    forward_s: float
    backward_s: float
    barrier_s: float


def read_meters(far_hosts):
    usage = resource.getrusage(resource.RUSAGE_SELF)
    counts = usage.ru_nvcsw, usage.ru_minflt, bytes_from(far_hosts)
    passes = (SPENT[part] for part in Reading._fields[-3:])
    return Reading(time.perf_counter(), time.process_time(), *counts, *passes)


def use_heap_as_job_does():
    from races.methods import use_huge_pages

    from cotune.torch.tensors.memory import keep_freed_memory

    keep_freed_memory()
    use_huge_pages()


def report(**figures):
    print("\nreport", json.dumps(figures), flush=True)


def main(
    contender, loop, model, steps, warm_up, turn, seed, pods, far_hosts, verbose, slow, **sizes
):
    torch.manual_seed(seed)
    # Not timed: the first step of each turn, and the last of all, in which a job ends.
    timed = [warm_up + n + (1 + n // turn if turn else 0) for n in range(steps)]
    batches = (timed[-1] + 2) * int(os.environ["WORLD_SIZE"])
    model, optimizer, numbers, size, collate = recipe(
        model, **sizes, samples_for=lambda size: size * batches
    )
    loader, losses, ends = DataLoader(numbers, size, collate_fn=collate), [], []

    def end_step(loss):
        losses.append(loss)
        ends.append(read_meters(far_hosts))
        if verbose:
            last = Reading(*np.subtract(ends[-1], ends[-2:][0]))._asdict()
            shown = (f"{name} {value:.4g}" for name, value in {"loss": loss, **last}.items())
            print(contender, len(ends), *shown, file=sys.stderr, flush=True)
        if turn and len(ends) >= warm_up and (len(ends) - warm_up) % (turn + 1) == 0:
            report()
            input()

    bits, *landing = contender.split(":")
    # None is for a rival.
    given = {"default": {}, "joint": {"tolerance": 0.02, "iid_data": True}}.get(contender)
    if contender[0].isdigit():
        given = {"pin": (float(bits), 1, *landing)}
    if slow and given is not None:
        given["resize_batches"] = True
    if given is None and loop in ("plain", "session"):
        stock_loop(model, optimizer, loader, contender, end_step, pods)
    else:
        LOOPS[loop](model, optimizer, loader, given, end_step)
    spent = Reading(*np.transpose([np.subtract(ends[step], ends[step - 1]) for step in timed]))
    judges = isinstance(model, GPT) and os.environ["RANK"] == "0"
    return {
        "gradient_mb": 4e-6 * sum(parameter.numel() for parameter in model.parameters()),
        "step_s": spent.time_s.mean(),
        "median_s": np.median(spent.time_s),
        "own_s": spent.time_s.mean() - spent.barrier_s.mean(),
        "forward_s": spent.forward_s.mean(),
        "backward_s": spent.backward_s.mean(),
        "cpu_s": spent.cpu_s.mean(),
        "sleeps": spent.sleeps.mean(),
        "faults": spent.faults.mean(),
        "peak_mb": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000,
        "spine_mb": spent.spine_bytes.mean() / 1e6,
        "first_loss": losses[0],
        "last_loss": losses[-1],
        **({"held_out_loss": held_out_loss(model)} if judges else {}),
        **parts(timed),
    }


if __name__ == "__main__":
    task = json.loads(sys.argv[1])
    if task.pop("same_heap"):
        use_heap_as_job_does()
    report(**main(**task))
    if dist.is_initialized():
        dist.barrier()
        os._exit(0)  # DDP can deadlock as it is torn down.
