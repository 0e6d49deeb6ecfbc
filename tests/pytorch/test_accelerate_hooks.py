"""What a script keeps by hooks for `save_state` and `load_state` comes back, or it is refused."""

import pytest
import torch
from torch.nn.functional import cross_entropy

from tests.pytorch.toys import classifier, points, weights

pytest.importorskip("accelerate")

from tests.pytorch.accelerate_scripts import NEVER_FREED, Counter, make_accelerator, preempt
from tests.pytorch.test_accelerate_resumes import Runs


def averaging(habits, folder, fault=(None, None), is_stock=False):
    word = {"load_hooks": next((it for it in ("run", "skip") if it in habits), None)}
    accelerator = make_accelerator(None if is_stock else {"pin": (32, 1), **word})
    bare, average, counter = classifier(), classifier().requires_grad_(False), Counter()
    parts = bare, torch.optim.SGD(bare.parameters(), 0.1), points(96)
    model, optimizer, loader = accelerator.prepare(*parts)
    NEVER_FREED.append(model)
    accelerator.register_for_checkpointing(counter, *[average] * ("registers" in habits))
    accelerator.register_save_state_pre_hook(
        lambda _, __, at: accelerator.save(average.state_dict(), f"{at}/average")
    )
    accelerator.register_load_state_pre_hook(
        lambda _, at: average.load_state_dict(torch.load(f"{at}/average"))
    )
    if "resumes" in habits and not is_stock:
        accelerator.resume().first_batch()
    elif saved := sorted(folder.glob("step_*")):
        accelerator.load_state(saved[-1])
    first = counter.steps
    for inputs, labels in accelerator.skip_first_batches(loader, first):
        accelerator.backward(cross_entropy(model(inputs), labels))
        optimizer.step()
        optimizer.zero_grad()
        counter.steps += 1
        for mean, weight in zip(average.parameters(), bare.parameters(), strict=True):
            mean.lerp_(weight.detach(), 0.1)
        if counter.steps == 4:
            accelerator.save_state(folder / "step_4")
        if counter.steps == fault[1]:
            preempt()
    accelerator.end_training()
    return [*weights(bare), *weights(average)], counter.steps - first


def test_a_relaunch_that_would_skip_them_is_refused_until_it_may_go_back(issue_ticket, tmp_path):
    (runs := Runs(issue_ticket, tmp_path, script=averaging)).stop([], ("signal", 9))
    runs.refuse([], "go back to .*step_4.*'load_hooks': 'run'")
    runs.refuse(["resumes"], "register_for_checkpointing")
    runs.stop(["run"], ("signal", 6))
    assert runs.end_as_stock(["run"]) == 8


def test_those_that_keep_nothing_else_are_skipped_on_the_scripts_word(issue_ticket, tmp_path):
    (runs := Runs(issue_ticket, tmp_path, script=averaging)).stop(["registers"], ("signal", 9))
    assert runs.end_as_stock(["registers", "skip"]) == 3
