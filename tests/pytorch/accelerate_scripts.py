"""A script for Accelerate with many habits, each of which runs well on the stock library."""

import os
import sys
import time
from copy import deepcopy

import accelerate
import torch
from accelerate.utils import DataLoaderConfiguration, GradientAccumulationPlugin
from torch.nn.functional import cross_entropy
from torch.nn.utils import parametrizations, parametrize
from torch.optim.lr_scheduler import ExponentialLR, LambdaLR
from torch.utils.data import BatchSampler, DataLoader, RandomSampler, Sampler, TensorDataset

from tests.pytorch.killing import signal_and_wait
from tests.pytorch.toys import classifier, points, weights

ROWS = 44
# Stock DDP can deadlock if it is freed after its process group.
NEVER_FREED = []


# Stock DDP can deadlock if it is the last to hold a group that `end_training` has destroyed.
_kept_groups = []


def make_accelerator(options, **arguments):
    """With None for options, it is the stock one."""
    os.environ |= {"LOCAL_RANK": os.environ["RANK"], "LOCAL_WORLD_SIZE": os.environ["WORLD_SIZE"]}
    if options is None:
        made = accelerate.Accelerator(cpu=True, **arguments)
    else:
        from cotune.accelerate import Accelerator

        made = Accelerator(cpu=True, cotune={"pin": (32, 2), **options}, **arguments)
    if not getattr(made, "_loop", None):
        _kept_groups.append(torch.distributed.group.WORLD)
    return made


def resume(accelerator, **arguments):
    """A new job's place, under the stock accelerator."""
    from cotune.accelerate import Place

    return getattr(accelerator, "resume", lambda **_: Place())(**arguments)


def rest(accelerator, loader, place, epoch=None):
    first = place.first_batch(epoch)
    return accelerator.skip_first_batches(loader, first) if first else loader


class Counter:
    def __init__(self):
        self.steps, self.best = 0, float("inf")

    def state_dict(self):
        return dict(vars(self))

    def load_state_dict(self, state):
        vars(self).update(state)


class Windows(Sampler):
    """It moves on after its last row, which fills a batch on each worker."""

    start = 0

    def __len__(self):
        return 16

    def __iter__(self):
        yield from range(self.start, self.start + 16)
        self.start += 8


def make_loader(habits):
    data = TensorDataset(*points(ROWS).dataset.tensors, torch.arange(ROWS))
    if "windows" in habits:
        return DataLoader(data, 4, sampler=Windows())
    if "samples batches" in habits:
        return DataLoader(data, None, sampler=BatchSampler(RandomSampler(data), 4, False))
    return DataLoader(data, 4, shuffle="stateful loader" not in habits)


def preempt(waits=False):
    signal_and_wait()
    time.sleep(600 * waits)


def script(options, habits, folder, epochs=4, stop=None):
    """An epoch has three steps on two workers. `stop` is a step, or an epoch's "evaluation N"."""
    plugin = GradientAccumulationPlugin(num_steps=2)
    config = DataLoaderConfiguration(use_stateful_dataloader="stateful loader" in habits)
    accelerator = make_accelerator(
        options, gradient_accumulation_plugin=plugin, dataloader_config=config
    )
    model = classifier(accelerator.process_index * ("seeds by rank" in habits), dropout=0.1)
    model.insert(0, torch.nn.BatchNorm1d(8, affine=False))
    parametrizations.weight_norm(model[1])
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
    wrapped, optimizer, loader = accelerator.prepare(model, optimizer, make_loader(habits))
    if str(stop).startswith("exit"):  # Destroying a group that is still held closes nothing.
        NEVER_FREED.append(torch.distributed.group.WORLD)
    NEVER_FREED.extend((wrapped, accelerator))
    rank = accelerator.process_index
    NEVER_FREED.insert(0, group := "has a group" in habits and torch.distributed.new_group())
    found = {
        "first": weights(model),
        "rows": {},
        "gathered": {},
    }
    counter = Counter()
    if "by step" in habits:
        by_step, by_epoch = LambdaLR(optimizer, lambda step: 1 - step / 20), None
    else:
        by_step, by_epoch = None, ExponentialLR(optimizer, 0.7)
    accelerator.register_for_checkpointing(counter, *filter(None, [by_epoch, by_step]))
    if "loads" in habits:
        accelerator.load_state(folder / "state")
    said = (f"next {it}" for it in ("batch", "epoch") if f"goes on by {it}" in habits)
    place = resume(accelerator, after_break=next(said, None))
    found["resumed at"] = place.step
    for epoch in range(place.epoch, epochs):
        wrapped.train()
        batches = rest(accelerator, loader, place, epoch)
        for number, (inputs, labels, rows) in enumerate(batches, place.first_batch(epoch) + 1):
            if f"leaves at {counter.steps}" in habits:
                break
            if stop in (f"error {counter.steps}", f"error {counter.steps} on {rank}"):
                raise MemoryError
            with accelerator.accumulate(wrapped):
                accelerator.backward(cross_entropy(wrapped(inputs), labels))
                optimizer.step()
                optimizer.zero_grad()
            found["rows"].setdefault(epoch, []).extend(rows.tolist())
            gathered = [] if "is quiet" in habits else accelerator.gather_for_metrics(rows).tolist()
            if group:
                torch.distributed.all_reduce(torch.ones(1), group=group)
            found["gathered"].setdefault(epoch, []).extend(gathered)
            if accelerator.sync_gradients:
                if stop == f"torn {counter.steps}":
                    raise MemoryError
                counter.steps += 1
                if stop == f"exit {counter.steps} on {rank}":
                    raise SystemExit(3)
                if stop == f"done {counter.steps}":
                    accelerator.job.step_done()
                    raise MemoryError
                if by_step:
                    by_step.step()
                if counter.steps == 2 and "stateful loader" in habits:
                    accelerator.save_state(folder / "state")
                if counter.steps == stop:
                    preempt()
            if f"breaks at {number}" in habits or f"ends at {counter.steps}" in habits:
                break
        if f"ends at {counter.steps}" in habits or f"leaves at {counter.steps}" in habits:
            break
        if by_epoch:
            by_epoch.step()
        if "resets" in habits:
            optimizer.state.clear()
            model[4].bias.data.mul_(0.5)
        if "ramps" in habits:
            accelerator.gradient_accumulation_steps = 3
        wrapped.eval()
        with torch.no_grad():
            for _ in loader if "reads it again" in habits else ():
                pass
            loss = sum(float(cross_entropy(model(x), y)) for x, y in points(ROWS))
        if stop == f"evaluation {epoch}":
            preempt(waits=True)
        accelerator.save_model(wrapped, folder / f"epoch {epoch}")
        if loss < counter.best:
            counter.best = loss
            accelerator.save(model.state_dict(), folder / "best.safetensors", True)
        elif "is impatient" in habits:
            break
    accelerator.save_state(folder / "final")
    found["weights"] = weights(model)
    if "merges" in habits:
        parametrize.remove_parametrizations(model[1], "weight")
    if "averages" in habits and accelerator.is_main_process:
        model.load_state_dict({name: it // 2 for name, it in deepcopy(model.state_dict()).items()})
    if "casts" in habits:
        model.bfloat16()
    before = deepcopy(model.state_dict())
    if "never ends" not in habits:
        accelerator.end_training()
    found["is untouched"] = all(map(torch.equal, before.values(), model.state_dict().values()))
    return found | {"delivered": weights(model), "steps": counter.steps}


def uncaught(*arguments):
    """As if its error reached the interpreter."""
    try:
        return script(*arguments)
    except Exception as error:
        sys.last_value = error
        raise


def tidy(*arguments):
    try:
        return uncaught(*arguments)
    finally:
        NEVER_FREED[-1].end_training()


def with_kept_iterator(folder, is_preempted):
    accelerator, model = make_accelerator({}, gradient_accumulation_steps=2), classifier()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    model, optimizer, loader = accelerator.prepare(model, optimizer, make_loader([]))
    place = accelerator.resume()
    batches = (batch for _ in range(9) for batch in rest(accelerator, loader, place))
    for _ in range(2 * place.step, 8):
        inputs, labels, _ = next(batches)
        with accelerator.accumulate(model):
            accelerator.backward(cross_entropy(model(inputs), labels))
            optimizer.step()
    accelerator.job.step_done()
    if is_preempted:
        preempt(waits=True)
    accelerator.save_model(model, folder)
    accelerator.end_training()
    return {name: it.numpy() for name, it in model.module.state_dict().items()}


def without_accumulate(options, plugin):
    accumulation = GradientAccumulationPlugin(num_steps=2, **plugin)
    accelerator = make_accelerator(options, gradient_accumulation_plugin=accumulation)
    model = classifier()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    model, optimizer, loader = accelerator.prepare(model, optimizer, points(40))
    for inputs, labels in loader:
        accelerator.backward(cross_entropy(model(inputs), labels))
        optimizer.step()
    accelerator.end_training()
