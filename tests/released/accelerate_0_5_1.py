"""Under 0.5.1, `python accelerate_0_5_1.py FOLDER` with a ticket wrote accelerate-0.5.1.tar.xz."""

import sys
from copy import deepcopy

import torch
from torch.optim.lr_scheduler import ExponentialLR
from torch.utils.data import DataLoader

from cotune.accelerate import Accelerator


def parts(**options):
    accelerator = Accelerator(cpu=True, cotune={"pin": (32, 1), "epochs": 4, **options})
    torch.manual_seed(0)
    optimizer = torch.optim.SGD((model := torch.nn.Linear(1, 1)).parameters(), 0.1)
    loader = DataLoader(torch.rand(4, 1), shuffle=True)
    return (
        accelerator,
        *accelerator.prepare(model, optimizer, loader),
        ExponentialLR(optimizer, 0.5),
    )


def learn(accelerator, model, optimizer, rows):
    accelerator.backward(model(rows).square().sum())
    optimizer.step()
    optimizer.zero_grad()


def main(folder):
    """Its export holds a best loss, a scheduler that was not prepared, and a late average."""
    accelerator, model, optimizer, loader, scheduler = parts()
    best, average = float("inf"), None
    accelerator.register_variables("best")
    for epoch in range(4):
        for rows in loader:
            learn(accelerator, model, optimizer, rows)
            if average:
                average.weight.data.lerp_(model.weight.data, 0.5)
            if accelerator.job.global_step == 10:
                accelerator.job.export(folder)
        scheduler.step()
        best = min(best, abs(epoch - 1.25))
        average = average or accelerator.prepare_model(deepcopy(model), evaluation_mode=True)
    accelerator.end_training()
    print(model.weight.item(), average.weight.item(), best)


if __name__ == "__main__":
    main(sys.argv[1])
