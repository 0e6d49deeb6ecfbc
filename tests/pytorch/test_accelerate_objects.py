"""A rank gets its own registered objects back, or the relaunch is refused."""

import os
import signal
import time

import pytest
import torch
from torch.nn.functional import cross_entropy

from tests.pytorch.killing import on_cluster
from tests.pytorch.toys import classifier, points

pytest.importorskip("accelerate")

from tests.pytorch.accelerate_scripts import NEVER_FREED, Counter, make_accelerator, preempt, rest
from tests.pytorch.test_accelerate_loader import resize


def summing(width, fault=None, is_shared=False):
    """Each rank adds its rank and 1 in every step. It gives its sum as it began, and the step."""
    sums, bare = Counter(), classifier()
    sums.total = torch.zeros(width)
    said = {"shared": {"sums": sums}} if is_shared else {}
    accelerator = make_accelerator({"pin": (32, 1), "fitted_schedule": False, **said})
    parts = bare, torch.optim.SGD(bare.parameters(), 0.1), points(96)
    model, optimizer, loader = accelerator.prepare(*parts)
    NEVER_FREED.append(model)
    accelerator.register_for_checkpointing(sums)
    place = accelerator.resume()
    began = float(sums.total[0]), place.step
    for step, (inputs, labels) in enumerate(rest(accelerator, loader, place), 1):
        if fault == "kill" and step == 8 and accelerator.process_index == 1:
            time.sleep(0.5)  # As a real pass lasts.
            os.kill(os.getpid(), signal.SIGKILL)
        accelerator.backward(cross_entropy(model(inputs), labels))
        optimizer.step()
        optimizer.zero_grad()
        sums.total += 1 + accelerator.process_index
        if fault == "signal" and step == 7:
            preempt()
    accelerator.end_training()
    return began


def after(fault, width, issue_ticket, folder):
    launcher = on_cluster(issue_ticket, folder)
    for worker in [launcher.start(rank, summing, width, fault) for rank in (0, 1)]:
        worker.process.join()
    return launcher


def test_a_killed_rank_gets_its_own(issue_ticket, tmp_path):
    assert after("kill", 1, issue_ticket, tmp_path).run(summing, 1) == [(7, 7), (14, 7)]


@pytest.mark.parametrize(("width", "workers"), [(20_000, 2), (1, 1)])
def test_anothers_copy_needs_the_scripts_word(issue_ticket, tmp_path, width, workers):
    launcher = resize(after("signal", width, issue_ticket, tmp_path), workers)
    with pytest.raises(RuntimeError, match=r"InputError.*Counter differed by rank"):
        launcher.run(summing, width)
    assert {*launcher.run(summing, width, None, True)} <= {(7, 7), (14, 7)}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that it differed")
def test_a_killed_rank_gets_its_own_large_object(issue_ticket, tmp_path):
    assert after("kill", 2000, issue_ticket, tmp_path).run(summing, 2000) == [(7, 7), (14, 7)]
