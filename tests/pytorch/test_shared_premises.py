"""A step is shared only if its tensors are apart, and equal on all of the machine's workers."""

import os
from unittest import mock

import pytest
import torch
from torch import nn

from cotune.core.errors import CotuneError
from cotune.torch import Session
from cotune.torch.sharding import update
from cotune.torch.sharding.optimizer import ShardedOptimizer
from rigs.ports import free_port
from tests.pytorch.launching import Launcher

STEPS = 5


def ties_weights(model, *_):
    model[1].data = model[0].data


def ties_moments(model, optimizer, _):
    optimizer.state[model[1]]["exp_avg"] = optimizer.state[model[0]]["exp_avg"]


def ties_counts(model, optimizer, _):
    optimizer.state[model[1]]["step"] = optimizer.state[model[0]]["step"]


def forks(model, _, ends):
    """The child reads the gradient once the job has ended."""
    before, (reader, writer) = model[0].grad.clone(), os.pipe()
    if not (child := os.fork()):
        os.read(reader, 1)
        os._exit(not model[0].grad.equal(before))
    ends.append(lambda: os.write(writer, b"!") and os.waitpid(child, 0)[1] == 0)


def forks_and_clips(model, *rest):
    forks(model, *rest)
    model[0].grad.clamp_(-1, 1)


def keeps_an_array(model, _, ends):
    kept = model[0].grad.numpy()
    before = kept.copy()
    ends.append(lambda: (kept == before).all())


# What is done before the third step, and by which ranks; and how many steps are then shared.
ALIKE = {
    "weights tied from the start": (None, (), 0),
    "weights tied later": (ties_weights, (0, 1), 2),
    "tied moments": (ties_moments, (0, 1), 2),
    "tied counts": (ties_counts, (0, 1), 2),
    "one rank forks": (forks, (0,), STEPS),
    "a clip after a fork": (forks_and_clips, (0, 1), STEPS),
    "a kept array": (keeps_an_array, (0,), STEPS),
    "a write that changes nothing": (lambda model, *_: model[0].data.mul_(1), (0,), STEPS),
}
BY_ONE_RANK = {
    "weight": lambda model, *_: model[0].data.fill_(1),
    "gradient": lambda model, *_: model[0].grad.neg_(),
    "moment": lambda model, optimizer, _: optimizer.state[model[0]]["exp_avg"].zero_(),
    "rate": lambda _, optimizer, __: optimizer.param_groups[0].update(lr=0.5),
}


def made(act):
    torch.manual_seed(0)
    model = nn.ParameterList(torch.randn(400_000) for _ in range(2))
    if not act:
        model[1] = nn.Parameter(model[0])
    return model, torch.optim.AdamW(model.parameters(), 2**-6), []


def loss_of(model, step):
    """Its gradient is of small whole numbers, so its mean is exact."""
    generator = torch.Generator().manual_seed(step)
    return sum((it * torch.randint(-8, 9, it.shape, generator=generator)).sum() for it in model)


def ends_like_pytorch(act, ranks):
    model, optimizer, ends = made(act)
    for number, step in enumerate(Session(model, optimizer, max_steps=STEPS, pin=(32, 1)).steps()):
        for _ in step:
            (loss := loss_of(model, number)).backward()
            step.record(loss.tanh() + 2)
        with step.update():
            if number == 2 and int(os.environ["RANK"]) in ranks:
                act(model, optimizer, ends)
            optimizer.step()
    stock, optimizer, _ = made(act)
    for number in range(STEPS):
        optimizer.zero_grad()
        loss_of(stock, number).backward()
        if number == 2 and act:
            act(stock, optimizer, ends)
        optimizer.step()
    return all([*(end() for end in ends), *map(torch.equal, model, stock)])


def all_cases(ports):
    update.LEAST_VALUES, outcomes, commit = 0, {}, ShardedOptimizer.commit
    cases = ALIKE | {name: (act, (0,)) for name, act in BY_ONE_RANK.items()}
    for (name, (act, ranks, *_)), port in zip(cases.items(), ports, strict=True):
        os.environ["COTUNE_PORT"] = str(port)
        with mock.patch.object(ShardedOptimizer, "commit", autospec=True, side_effect=commit) as it:
            try:
                outcomes[name] = ends_like_pytorch(act, ranks), it.call_count
            except CotuneError as error:
                outcomes[name] = str(error)
    return outcomes


@pytest.fixture(scope="module")
def outcomes(tmp_path_factory):
    launcher = Launcher(tmp_path_factory.mktemp("premises"), "cotune")
    launcher.environment |= {"POD_SIZE": 2, "COTUNE_MACHINE": "one", "COTUNE_HISTORY": ""}
    return launcher.run(all_cases, [free_port() for _ in ALIKE | BY_ONE_RANK])


@pytest.mark.parametrize("name", ALIKE)
def test_it_gives_pytorchs_bits(outcomes, name):
    assert [each[name] for each in outcomes] == [(True, ALIKE[name][-1])] * 2


@pytest.mark.parametrize("name", BY_ONE_RANK)
def test_what_one_rank_alone_changes_fails_the_job(outcomes, name):
    assert all("differ" in each[name] for each in outcomes), outcomes
