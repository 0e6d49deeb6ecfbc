"""What a script does to its gradients or beside them happens, or is refused."""

import os
from functools import partial

import numpy as np
import pytest
import torch
from torch.nn.functional import cross_entropy

from cotune.torch import Job
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import classifier, points, train, weights


def forks_in_each_update(forks):
    """As a pool's thread may. Its first beta keeps Adam from the native step."""

    def rate(_):
        if forks:
            os.waitpid(os.fork() or os._exit(0), 0)
        return 0.01

    model = classifier()
    optimizer = torch.optim.Adam(model.parameters(), betas=(0.5, 0.9), eps=0.1)
    train(Job(model, optimizer, points(), max_steps=6, lr=rate, max_grad_norm=0.1), model)
    return weights(model)


def test_a_fork_in_an_update_leaves_the_gradient_divided_and_clipped(tmp_path):
    found = [Launcher(tmp_path, "cotune", 1).run(forks_in_each_update, it) for it in (0, 1)]
    np.testing.assert_array_equal(*found)


def test_a_hook_that_is_registered_in_mid_run_sees_each_gradient():
    model, missed = classifier(), []
    job = Job(model, torch.optim.SGD(model.parameters(), 0.1), points(), max_steps=4)

    def mask(parameter):
        missed.append(parameter.grad is None)
        if parameter.grad is not None:
            parameter.grad.zero_()

    def after_step(result):
        if result.step == 1:
            after_step.weights = weights(model)
            for each in model.parameters():
                each.register_post_accumulate_grad_hook(mask)

    train(job, model, after_step)
    assert len(missed) == 3 * len([*model.parameters()]) and not any(missed)
    np.testing.assert_array_equal(weights(model), after_step.weights)


def under_accelerate(drops, accumulation, pin):
    from cotune.accelerate import Accelerator

    accelerator = Accelerator(
        cpu=True, gradient_accumulation_steps=accumulation, cotune={"pin": pin}
    )
    model = classifier()
    optimizer, other = torch.optim.SGD(model.parameters(), 0.1), torch.nn.Linear(1, 1)
    prepared, optimizer, loader = accelerator.prepare(model, optimizer, points(64))
    accelerator.resume()
    for number, (inputs, labels) in enumerate(loader):
        if drops == "on top":
            optimizer.zero_grad()
        with accelerator.accumulate(prepared):
            accelerator.backward(cross_entropy(prepared(inputs), labels))
            other.zero_grad()
            if drops == "a layer's" and number == 5:
                model[0].zero_grad()
            optimizer.step()
            (model if drops == "after each step" else optimizer).zero_grad()
    accelerator.end_training()
    return weights(model)


def test_zero_grad_between_a_hosts_passes_is_refused(tmp_path):
    pytest.importorskip("accelerate")
    run = partial(Launcher(tmp_path, "cotune", 1).run, under_accelerate)
    with pytest.raises(RuntimeError, match="zero_grad between"):
        run("a layer's", 4, (32, 4))
    np.testing.assert_array_equal(run("on top", 4, (32, 4)), run("", 4, (32, 4)))
    # The job's larger batch is no accumulation of the script's.
    np.testing.assert_array_equal(run("after each step", 1, (32, 4)), run("", 1, (32, 4)))
