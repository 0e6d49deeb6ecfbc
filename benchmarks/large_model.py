"""Does the coder harm a model of 100M values? It trains one to its end, with the pods emulated.

    python benchmarks/large_model.py runs/large.jsonl exact cautious@0.25
    python benchmarks/final_loss.py score runs/large.jsonl

The model is a transformer on the bytes of PyTorch's source, under AdamW with clipping. The pods'
gradients go through the product's coders, on the host. The loop around them is this file's, so that
the model itself can be on an accelerator.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch
import typer
from threadpoolctl import threadpool_limits
from torch import nn

from cotune.core.configuration import Setting
from cotune.lab.workloads import schedules
from cotune.lab.workloads.attention import Transformer
from cotune.lab.workloads.emulated_spine import EmulatedSpine
from cotune.lab.workloads.text import CONTEXT

HELD_OUT, RATE, WARM_UP_STEPS = 1024, 3e-4, 30


def windows() -> torch.Tensor:
    """They do not overlap, and are in an order that no seed changes."""
    files = sorted(Path(torch.__file__).parent.rglob("*.py"))
    text = torch.frombuffer(bytearray().join(map(Path.read_bytes, files)), dtype=torch.uint8)
    cut = text.unfold(0, CONTEXT + 1, CONTEXT + 1)
    return cut[torch.randperm(len(cut), generator=torch.Generator().manual_seed(0))]


def mean_loss(model: nn.Module, batch: torch.Tensor) -> torch.Tensor:
    logits = model(batch[:, :-1].long())
    return nn.functional.cross_entropy(logits.flatten(0, 1), batch[:, 1:].long().flatten())


@torch.no_grad()
def held_out_loss(model: nn.Module, data: torch.Tensor) -> float:
    return float(torch.stack([mean_loss(model, it) for it in data[:HELD_OUT].split(256)]).mean())


def train(model, data, setting: Setting | None, pods: int, steps: int, batch: int) -> float:
    """Returns the bits a value that crossed."""
    weights, pinned = list(model.parameters()), data.is_cuda
    sizes = [weight.numel() for weight in weights]
    optimizer = torch.optim.AdamW(weights, betas=(0.9, 0.95), weight_decay=0.1, fused=True)
    pod_sums, total = (torch.empty(count, sum(sizes), pin_memory=pinned) for count in (pods, 1))
    order = HELD_OUT + torch.randperm(len(data) - HELD_OUT)[: steps * batch]
    with ThreadPoolExecutor(torch.get_num_threads()) as threads, threadpool_limits(1, "blas"):
        spine = EmulatedSpine(tuple(tuple(it.shape) for it in weights), pods, threads.map)
        for step, numbers in enumerate(order.view(steps, pods, -1)):
            slopes = (torch.autograd.grad(mean_loss(model, data[it]), weights) for it in numbers)
            gradients = torch.stack([nn.utils.parameters_to_vector(it) for it in slopes]) / pods
            summed = gradients.sum(0)
            clipped = min(1.0, 1 / float(summed.norm()))
            if setting:
                pod_sums.copy_(clipped * gradients)
                spine.add(list(pod_sums.numpy()), setting, step + 1, total[0].numpy())
            summed = total[0].to(data.device) if setting else clipped * summed
            for weight, part in zip(weights, summed.split(sizes), strict=True):
                weight.grad = part.view_as(weight)
            rate = RATE * min(1, (step + 1) / WARM_UP_STEPS) * schedules.cosine(step / steps)
            optimizer.param_groups[0]["lr"] = rate
            optimizer.step()
    return spine.take_sent_bits() or 32.0


def main(
    file: Path,
    ways: list[str],
    seed: int = 100,
    pods: int = 2,
    steps: int = 300,
    batch: int = 16,
    width: int = 1024,
    layers: int = 8,
    device: str = "cpu",
) -> None:
    torch.set_float32_matmul_precision("medium")
    data = windows().to(device)
    for way in ways:
        form, _, bound = way.partition("@")
        setting = None if way == "exact" else Setting(2, 1, form=form, bound=float(bound))
        torch.manual_seed(seed)
        model, began = Transformer(width, layers).to(device), time.monotonic()
        millions = sum(weight.numel() for weight in model.parameters()) / 1e6
        row = {"seed": seed, "pods": pods, "model": f"lm-{millions:.0f}M", "way": way}
        row["first"] = held_out_loss(model, data)
        row["bits"] = train(model, data, setting, pods, steps, batch)
        row |= {"last": held_out_loss(model, data), "seconds": round(time.monotonic() - began)}
        with file.open("a") as out:
            print(json.dumps(row), file=out)


if __name__ == "__main__":
    typer.run(main)
