"""Plain PyTorch: the stock twin of a `Session` and of a `Job`."""

import random
from contextlib import nullcontext

import numpy as np
import torch
from safetensors.torch import save_file
from torch.nn.parallel import DistributedDataParallel


def train(recipe, launch):
    torch.distributed.init_process_group("gloo")
    unused, size = recipe.leaves_parameters_unused, launch.size
    model = DistributedDataParallel(recipe.model, find_unused_parameters=unused)
    by_step, by_epoch = recipe.step_scheduler(recipe.steps), recipe.epoch_scheduler()
    loader, step = recipe.loader(splits=True), 0
    for epoch in range(recipe.epochs):
        getattr(loader.sampler, "set_epoch", int)(epoch)
        batches = [*loader]
        if recipe.has("sampler"):
            batches = batches[recipe.rank :: size.workers]
        for first in range(0, len(batches), size.accumulation):
            for batch in (group := batches[first : first + size.accumulation]):
                with nullcontext() if batch is group[-1] else model.no_sync():
                    (model(**batch)["loss"] / len(group)).backward()
            update(recipe)
            recipe.optimizer.zero_grad()
            if by_step:
                by_step.step()
            recipe.end_step(step := step + 1)
            if folder := due_folder(recipe, step):
                folder.mkdir(exist_ok=True)
                if recipe.rank == 0:
                    save_file(recipe.model.state_dict(), folder / "model.safetensors")
            if recipe.stops:  # A step later, as after `job.stop()`.
                return
        if by_epoch:
            by_epoch.step()
        recipe.end_epoch(epoch)
        evaluate_apart(recipe, model)


def update(recipe):
    recipe.prepare_update()
    if recipe.clip:
        torch.nn.utils.clip_grad_norm_(recipe.model.parameters(), recipe.clip)
    recipe.optimizer.step()


def due_folder(recipe, step):
    is_due = recipe.saves_every and step % recipe.saves_every == 0
    return recipe.folder / f"step-{step}" if is_due else None


def evaluate_apart(recipe, model):
    """As the manual asks of an evaluation that a resume omits."""
    pythons, numpys = random.getstate(), np.random.get_state()
    with torch.random.fork_rng():
        recipe.evaluate(model)
    random.setstate(pythons)
    np.random.set_state(numpys)
