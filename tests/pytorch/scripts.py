"""Training scripts drawn at random from a seed, and stock DDP's loop. Nothing here uses cotune."""

import copy
import math
import random
from contextlib import nullcontext
from itertools import islice

import numpy as np
import torch
import torch.distributed as dist
from torch import nn, optim
from torch.nn.functional import cross_entropy
from torch.nn.parallel import DistributedDataParallel
from torch.optim import lr_scheduler as schedulers
from torch.utils import data

WIDTH = 8


class Convolution(nn.Module):
    def __init__(self):
        super().__init__()
        self.kernel = nn.Conv2d(2, 2, 3, padding=1).to(memory_format=torch.channels_last)

    def forward(self, x):
        return self.kernel(x.view(-1, 2, 2, 2)).flatten(1)


class Table(nn.Module):
    def __init__(self):
        super().__init__()
        self.rows = nn.Embedding(20, WIDTH, padding_idx=0)

    def forward(self, x):
        return x + self.rows(torch.arange(len(x)))


class Twice(nn.Module):
    """Has tied, frozen and unused parameters."""

    def __init__(self):
        super().__init__()
        self.first, self.again, self.unused = (nn.Linear(WIDTH, WIDTH) for _ in range(3))
        self.again.weight = self.first.weight
        self.again.bias.requires_grad_(False)

    def forward(self, x):
        return self.again(self.first(x).tanh())


class Counting(nn.Module):
    def __init__(self, persistent):
        super().__init__()
        self.register_buffer("calls", torch.tensor(0), persistent)

    def forward(self, x):
        self.calls += 1
        return x * (1 + 0.01 * self.calls.item())


class Shuffling(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("order", torch.randperm(WIDTH))

    def forward(self, x):
        return x[:, self.order]


class Versioned(nn.Linear):
    """Like many of PyTorch's own, it converts the state of its first version."""

    _version = 2

    def _load_from_state_dict(self, state, prefix, metadata, *rest):
        if metadata.get("version", 1) < 2:
            state[prefix + "weight"] = state[prefix + "weight"].T
        super()._load_from_state_dict(state, prefix, metadata, *rest)


class Noise(nn.Module):
    def forward(self, x):
        return x + 0.1 * (random.random() + np.random.rand())


MODULES = {
    "linear": lambda: nn.Linear(WIDTH, WIDTH),
    "layer norm": lambda: nn.LayerNorm(WIDTH),
    "batch norm": lambda: nn.Sequential(nn.Tanh(), nn.BatchNorm1d(WIDTH, eps=0.1)),
    "spectral norm": lambda: nn.utils.parametrizations.spectral_norm(nn.Linear(WIDTH, WIDTH)),
    "dropout": lambda: nn.Dropout(0.3),
    "noise": Noise,
    "convolution": Convolution,
    "table": Table,
    "twice": Twice,
    "counter": lambda: Counting(True),
    "unsaved counter": lambda: Counting(False),
    "random buffer": Shuffling,
    "versioned": lambda: Versioned(WIDTH, WIDTH),
}


class OwnRate(optim.Optimizer):
    """Has no learning rate, and state that is not of its parameter's type."""

    def __init__(self, parameters):
        super().__init__(parameters, {"lr": None})

    @torch.no_grad()
    def step(self):
        for weight in (p for group in self.param_groups for p in group["params"]):
            if weight.grad is not None:
                turn = self.state[weight].setdefault("turn", torch.tensor(2**24))
                turn += 1
                weight -= 0.05 * (1 + turn % 3) * weight.grad


# A large epsilon, so that rounding in a gradient that should be zero is not magnified.
OPTIMIZERS = {
    "SGD": lambda p: optim.SGD(p, 0.1, momentum=0.9, nesterov=True, weight_decay=0.01),
    "fused SGD": lambda p: optim.SGD(p, 0.1, momentum=0.5, fused=True),
    "Adam": lambda p: optim.Adam(p, 0.01, eps=1e-3, amsgrad=True),
    "fused AdamW": lambda p: optim.AdamW(p, 0.01, eps=1e-3, fused=True),
    "tensor rate": lambda p: optim.Adam(p, torch.tensor(0.01), eps=1e-3),
    "Adagrad": lambda p: optim.Adagrad(p, 0.05, lr_decay=0.1, eps=1e-3),
    "NAdam": lambda p: optim.NAdam(p, 0.01, eps=1e-3),
    "RMSprop": lambda p: optim.RMSprop(p, 0.003, eps=1e-3, momentum=0.5),
    "ASGD": lambda p: optim.ASGD(p, 0.1, t0=2),
    "own rate": OwnRate,
}

SCHEDULERS = {
    "none": lambda o, steps: None,
    "steps": lambda o, steps: schedulers.MultiStepLR(o, [2, steps // 2], 0.5),
    "cosine": schedulers.CosineAnnealingLR,
    "restarts": lambda o, steps: schedulers.CosineAnnealingWarmRestarts(o, 3, 2),
    "one cycle": lambda o, steps: schedulers.OneCycleLR(
        o, 0.02, steps + 4, cycle_momentum=not isinstance(o, optim.ASGD | optim.Adagrad)
    ),
    "function": lambda o, steps: schedulers.LambdaLR(o, lambda step: 1 - step / steps),
    "warm-up": lambda o, steps: schedulers.SequentialLR(
        o, [schedulers.LinearLR(o, total_iters=3), schedulers.ExponentialLR(o, 0.9)], [3]
    ),
}


class Augmented(data.TensorDataset):
    def __getitem__(self, index):
        inputs, label = super().__getitem__(index)
        return inputs + 0.1 * torch.randn(WIDTH), label


class Stream(data.IterableDataset):
    def __init__(self, samples):
        self.samples = samples

    def __iter__(self):
        return (self.samples[index] for index in range(len(self.samples)))


def _distributed(samples, size, rank, workers, seed, **options):
    sampler = data.DistributedSampler(samples, workers, rank, seed=seed, drop_last=seed % 2)
    return data.DataLoader(samples, size, sampler=sampler, **options)


def _own_part(samples, rank, workers):
    return data.Subset(samples, range(rank, len(samples), workers))


def _weighted(samples, size, rank, workers, seed):
    generator = torch.Generator().manual_seed(seed + rank)
    weights = torch.arange(1, len(samples) + 1)
    sampler = data.WeightedRandomSampler(weights, len(samples) // workers, generator=generator)
    return data.DataLoader(samples, size, sampler=sampler)


LOADERS = {
    "distributed": _distributed,
    "augmented": lambda samples, *rest: _distributed(Augmented(*samples.tensors), *rest),
    "processes": lambda samples, *rest: _distributed(
        Augmented(*samples.tensors),
        *rest,
        num_workers=2,
        persistent_workers=bool(rest[-1] // 2 % 2),
        multiprocessing_context="fork",
    ),
    "dealt": lambda samples, *_: data.DataLoader(samples, 2),
    "weighted": _weighted,
    "shuffled part": lambda samples, size, rank, workers, seed: data.DataLoader(
        _own_part(samples, rank, workers), size, shuffle=True, drop_last=True
    ),
    "stream": lambda samples, size, rank, workers, seed: data.DataLoader(
        Stream(_own_part(samples, rank, workers)), size
    ),
    "list": lambda samples, size, rank, workers, seed: list(
        data.DataLoader(_own_part(samples, rank, workers), size)
    ),
}


class Notes:
    """The script's own state. The losses differ by rank."""

    def __init__(self):
        self.losses = []

    def state_dict(self):
        return {"losses": self.losses}

    def load_state_dict(self, state):
        self.losses = state["losses"]


class Script:
    """All that a script builds before its loop."""

    def __init__(self, seed, rank, workers):
        draw = random.Random(seed)
        modules = draw.choices(list(MODULES), k=draw.randint(1, 4))
        optimizer, loader = draw.choice(list(OPTIMIZERS)), draw.choice(list(LOADERS))
        scheduler = "none" if optimizer == "own rate" else draw.choice(list(SCHEDULERS))
        self.epochs, self.accumulation = draw.randint(1, 3), draw.randint(1, 3)
        self.max_grad_norm = draw.choice([None, 0.5])
        self.counts_tokens, self.evaluates = draw.random() < 0.5, draw.random() < 0.3
        own_seed, size = seed + rank * draw.randint(0, 1), draw.choice([4, 6])
        self.words = f"{modules}, {optimizer}, {scheduler}, {loader}, {vars(self)}"

        inputs = torch.randn(workers * 2 * draw.randint(8, 16), WIDTH, generator=_generator(seed))
        samples = data.TensorDataset(inputs, inputs[:, :3].argmax(1))
        torch.manual_seed(own_seed), random.seed(own_seed), np.random.seed(own_seed)
        self.model = nn.Sequential(*(MODULES[name]() for name in modules), nn.Linear(WIDTH, 3))
        *body, bias = self.model.parameters()
        self.optimizer = OPTIMIZERS[optimizer]([{"params": body}, {"params": [bias]}])
        self.loader = LOADERS[loader](samples, size, rank, workers, seed)
        self.sharded = True if loader in ("weighted", "shuffled part") else None
        self.is_dealt = loader == "dealt"
        self.batches = math.ceil(len(samples) / workers / size)
        if loader in ("dealt", "shuffled part"):
            self.batches = len(self.loader) // (workers if self.is_dealt else 1)
        self.steps = self.epochs * math.ceil(self.batches / self.accumulation)
        self.scheduler = SCHEDULERS[scheduler](self.optimizer, self.steps)
        self.scaler = torch.amp.GradScaler("cpu", 64, 2, 0.5, 3, enabled=draw.random() < 0.2)
        self.max_samples = draw.choice([None, None, draw.randint(1, self.epochs * len(samples))])
        self.notes = Notes()
        self.stops = sorted(draw.sample(range(2, self.steps + 4), draw.randint(0, 2)))
        self.resumes_from_export = draw.random() < 0.25
        self.words += f", max_samples {self.max_samples}, stops {self.stops} of {self.steps}"

    def loss(self, model, batch):
        """Its sum, and what that is a sum over."""
        inputs, labels = batch
        loss = cross_entropy(model(inputs), labels, reduction="sum")
        self.notes.losses.append(loss.item())
        return loss, len(labels) + (int(labels.sum()) if self.counts_tokens else 0)

    def between_steps(self):
        if self.evaluates:
            with torch.no_grad():
                self.notes.losses.append(self.model[-1](torch.randn(WIDTH)).sum().item())

    def outcome(self, rank):
        # DDP gives the others rank 0's buffers only at their next forward pass.
        tensors = dict(self.model.named_parameters())
        tensors |= dict(self.model.named_buffers()) if rank == 0 else {}
        numbers = {name: tensor.detach().double().numpy() for name, tensor in tensors.items()}
        rates = [float(group["lr"] or 0) for group in self.optimizer.param_groups]
        rest = {"losses": self.notes.losses, "rates": rates, "scale": self.scaler.get_scale()}
        return copy.deepcopy(numbers | rest)


def _generator(seed):
    return torch.Generator().manual_seed(seed)


def train_on_stock_ddp(script):
    model = DistributedDataParallel(script.model, find_unused_parameters=True)
    samples = 0
    for epoch in range(script.epochs):
        if isinstance(getattr(script.loader, "sampler", None), data.DistributedSampler):
            script.loader.sampler.set_epoch(epoch)
        sums = torch.zeros(2)
        batches = script.loader
        if script.is_dealt:
            batches = islice(batches, dist.get_rank(), None, dist.get_world_size())
        for number, batch in enumerate(batches, 1):
            is_last = number % script.accumulation == 0 or number == script.batches
            with nullcontext() if is_last else model.no_sync():
                loss, count = script.loss(model, batch)
                script.scaler.scale(loss).backward()
            sums += torch.tensor([count, len(batch[1])])
            if is_last:
                dist.all_reduce(sums)
                _update(script, dist.get_world_size() / sums[0].item())
                script.between_steps()
                samples += sums[1].item()
                sums.zero_()
                if samples >= (script.max_samples or math.inf):
                    return


def _update(script, to_mean):
    script.scaler.unscale_(script.optimizer)
    for parameter in script.model.parameters():
        if parameter.grad is not None:
            parameter.grad *= to_mean
    if script.max_grad_norm:
        nn.utils.clip_grad_norm_(script.model.parameters(), script.max_grad_norm)
    script.scaler.step(script.optimizer)
    script.scaler.update()
    script.optimizer.zero_grad()
    if script.scheduler:
        script.scheduler.step()
