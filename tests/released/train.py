"""A script as the manual of format 1 has it. That release and today's code both run it."""

import json
import os
import subprocess
import sys
import time

import safetensors.torch
import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

from cotune.torch import Job

WORKERS, BATCH, EPOCHS, STEPS_AN_EPOCH = 2, 4, 3, 12


def recipe():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 32), nn.Tanh(), nn.Linear(32, 2))
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.97)
    inputs = torch.arange(WORKERS * BATCH * STEPS_AN_EPOCH * 8.0).square().sin().view(-1, 8)
    return model, optimizer, scheduler, TensorDataset(inputs, inputs[:, :2] * inputs[:, 2:4])


def weights(model):
    return nn.utils.parameters_to_vector(model.parameters()).tolist()


def weights_in(export):
    model, *_ = recipe()
    model.load_state_dict(safetensors.torch.load_file(export / "model.safetensors"))
    return weights(model)


def train(options, dies_after=None, commands=()):
    """With `dies_after`, the worker dies once that step is in an acknowledged checkpoint.

    Each of `commands` is a count of steps, and the words that rank 0 then gives to `cotune`.
    """
    model, optimizer, scheduler, data = recipe()
    job = Job(model, optimizer, DataLoader(data, BATCH), scheduler=scheduler, **options)
    results = []
    for step in job.steps():
        for inputs, goals in step:
            step.backward((model(inputs) - goals).square().sum(), count=len(goals))
        results.append(step.commit())
        for count, *words in commands:
            if count == len(results) and os.environ["RANK"] == "0":
                subprocess.run([sys.executable, "-m", "cotune", *words], check=True, stdout=2)
        if dies_after and len(results) > dies_after and _is_saved(dies_after):
            os._exit(0)
        if "checkpoint_every" in options:
            time.sleep(0.2)
    return {
        "steps": [result.step for result in results],
        "bits": [result.setting.bits for result in results],
        "weights": weights(model),
    }


def _is_saved(step):
    name = os.path.basename(os.environ["COTUNE_TICKET"])
    status = subprocess.check_output([sys.executable, "-m", "cotune", "status", "--json"])
    jobs = json.loads(status)["fleet"]["jobs"]
    return any(max(job["checkpoints"], default=0) >= step for job in jobs if job["name"] == name)


if __name__ == "__main__":
    print(json.dumps(train(*json.loads(sys.argv[1]))))
