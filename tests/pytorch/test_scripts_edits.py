"""What a script does to its weights, gradients or rate ends streaming before that matters."""

import pytest
import torch
from torch import nn
from torch.nn.utils import clip_grad_norm_
from torch.utils.data import DataLoader

from cotune.core.harm import Doubt
from tests.pytorch.emulating import STREAMED, SUMMED, Script, emulated, trained
from tests.pytorch.test_aborted_updates import abort, checkpoint, reopen
from tests.pytorch.test_average import job_of, path, restarted
from tests.pytorch.test_drift import TOLERATED, bowl
from tests.pytorch.test_premises import doubts_after, rows_of


def swap_and_restore(weight):
    kept = weight.data.clone()
    weight.data.copy_(kept * 2)
    weight.data.copy_(kept)


CLAMPS = {
    "in place": torch.no_grad()(lambda weight: weight.clamp_(min=0)),
    "through data": lambda weight: weight.data.clamp_(min=0),
    "a part": lambda weight: weight.data[:32].clamp_(min=0),
    "by assignment": lambda weight: setattr(weight, "data", weight.data.clamp(min=0)),
    "from both sides": lambda weight: weight.data.clamp_(min=0).clamp_(max=9),
}


def falling(between, steps=30):
    """Each step lowers the weights by 0.05, from 1. The least that a pass used."""
    used = []

    def script(_):
        def loss_of(model, _):
            used.append(model[0][:32].min().item())
            return model[0].sum() + model[1].sum(), 1

        model = nn.ParameterList([torch.ones(64), torch.ones(1)])
        given = torch.optim.SGD(model.parameters(), 0.05), DataLoader(range(999)), loss_of
        return Script(model, *given, epochs=None, held_out_target=-1.0)

    job = emulated(script)
    for step in range(steps):
        job.step()
        for pod in job.pods:
            between(pod.script.model[0], step)
        job.setting = SUMMED if job.pods[0].streamed._will_unite else job.setting
    for pod in job.pods:
        pod.streamed.close()
    return min(used), job.setting.streams


@pytest.mark.parametrize("way", CLAMPS)
def test_a_clamp_that_changes_nothing_in_the_average_still_bounds_every_pass(way):
    assert falling(lambda weight, _: CLAMPS[way](weight)) == (0, False)


@pytest.mark.parametrize(
    "between",
    [
        lambda weight, step: step % 2 and swap_and_restore(weight),
        lambda weight, step: step % 2 and (weight.data.mul_(2).mul_(2), weight.data.div_(4)),
        lambda weight, _: weight.data.norm(),
        lambda weight, _: setattr(weight, "data", weight.data.float()),
    ],
    ids=[
        "other weights for an evaluation",
        "two sets of them",
        "a reading",
        "a cast to its own type",
    ],
)
def test_what_bounds_nothing_leaves_it_streaming(between):
    assert falling(between)[1]


EDITS = {
    "a decay by hand": (lambda weight: weight.grad.add_(weight.data, alpha=1e-2), True),
    "a clip": (lambda weight: clip_grad_norm_(weight, 0.1), False),
    "a scale": (lambda weight: weight.grad.mul_(0.3), False),
}


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
@pytest.mark.parametrize("way", EDITS)
def test_a_small_term_that_a_pod_would_magnify_ends_streaming(way, dtype):
    edit, adds = EDITS[way]

    def script(rank):
        model = nn.Linear(8, 8, bias=False, dtype=dtype)
        model.weight.data *= 1 if dtype is torch.float32 else 4
        given = torch.optim.Adam(model.parameters()), rows_of(rank)
        made = Script(model, *given, lambda it, x: (it(x.to(dtype)).sum(), len(x)), sharded=True)
        made.job._learner.updater.before_update = lambda: edit(model.weight)
        return made

    assert doubts_after(2, script) == (Doubt.ADDED_TERM,) * adds


@pytest.mark.parametrize("between", ["a relaunch", "an abort"])
def test_a_fall_of_the_rate_is_seen_across(between):
    def rate(step):
        return 1 if step < 10 else 0.1

    path(job := job_of(rate=rate), 10)
    if between == "a relaunch":
        job = restarted(checkpoint(job), rate=rate)
    else:
        for pod in job.pods:
            abort(pod, STREAMED, is_updated=False)
        reopen(job)
    job.step()
    assert job.pods[0].learner.updater.premises.doubts == (Doubt.FALLING_RATE,)


def test_a_falling_loss_has_not_risen_because_the_job_returns_to_streaming():
    job = bowl(floor=1e4, setting=SUMMED, constant=lambda step: 1e5 * (step <= 62))
    for job.setting, steps in (SUMMED, 32), (TOLERATED, 30), (SUMMED, 40), (TOLERATED, 40):
        trained(job, steps)
    assert Doubt.RISEN_LOSS not in job.pods[0].learner.updater.premises.doubts
