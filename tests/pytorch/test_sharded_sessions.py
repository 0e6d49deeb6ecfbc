"""A session's own step is PyTorch's wherever a sharded one would differ."""

import os

import pytest
import torch
from torch import optim
from torch.utils.data import DataLoader

from cotune.torch import Resumable, Session
from cotune.torch.sharding import update
from tests.pytorch.test_sharded_updates import (
    EXACT,
    SHAPES,
    STEPS,
    assert_like_plain,
    made,
    on_one_machine,
    state_of,
)


def gives_other_views(step, model, optimizer):
    """They begin at the addresses of what they replace."""
    if step == 2:
        model[0].grad = model[0].grad[:1].expand(SHAPES[0])
    if step == 4:
        model[5].grad = model[5].grad.view(SHAPES[5][::-1]).T
    if step == 5:
        optimizer.state[model[5]]["exp_avg"].as_strided_(SHAPES[5], (1, SHAPES[5][0]))


def steps_a_tensor_of_its_own(step, model, optimizer):
    if step == 2:
        optimizer.param_groups[1]["params"].append(torch.zeros(3))
    if step >= 2:
        own = optimizer.param_groups[1]["params"][-1]
        if step == 3:
            own.grad = torch.ones(3)
            optimizer.step()
            own.grad = None
        model[1].data.add_(own)


def steps_otherwise_on_one_rank(step, model, optimizer):
    """With a closure, with a hook, and by its class's method."""
    if os.environ["RANK"] != "0" or step not in (2, 3, 4):
        return False
    if step == 2:
        optimizer.step(lambda: 0.0)
    elif step == 3:
        with optimizer.register_step_post_hook(lambda *_: None):
            optimizer.step()
    else:
        type(optimizer).step(optimizer)
    return True


def with_habit(before):
    model, optimizer, scheduler = made(optim.AdamW)
    for step in range(1, STEPS + 1):
        optimizer.zero_grad()
        model.loss(step).backward()
        before(step, model, optimizer) or optimizer.step()
        scheduler.step()
    expected, update.LEAST_VALUES = state_of(model, optimizer), 0
    (model, optimizer, scheduler), data = made(optim.AdamW), Resumable(DataLoader(range(99)))
    session = Session(model, optimizer, data, shared={"lr": scheduler}, max_steps=STEPS, pin=EXACT)
    for number, step in enumerate(session.steps(), 1):
        for _ in step:
            (loss := model.loss(number)).backward()
            step.record(loss)
        with step.update():
            before(number, model, optimizer) or optimizer.step()
        for _ in range(step.schedule_steps):
            scheduler.step()
    assert_like_plain(state_of(model, optimizer), expected, EXACT)


@pytest.mark.parametrize(
    "before", [gives_other_views, steps_a_tensor_of_its_own, steps_otherwise_on_one_rank]
)
def test_a_session_leaves_to_pytorch_what_it_cannot_shard(tmp_path, before):
    (launcher := on_one_machine(tmp_path, 2))._pods = 1
    launcher.run(with_habit, before)
