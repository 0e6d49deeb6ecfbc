"""An operator's terms may open no more than the script's own options could."""

from itertools import islice

import pytest
import torch
from torch.nn.functional import cross_entropy

from cotune.core.overrides import Overrides
from cotune.core.terms import under
from tests.pytorch import hosting
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import classifier, points, weights

pytest.importorskip("accelerate")

from cotune.accelerate import Accelerator
from tests.pytorch.accelerate_scripts import NEVER_FREED, make_accelerator, preempt, rest, resume


@pytest.mark.parametrize("options", [{}, {"epochs": 1}])
def test_only_a_loop_that_has_told_its_end_is_given_another_batch(tmp_path, options):
    model, rows = torch.nn.Linear(1, 1), torch.utils.data.DataLoader(torch.ones(2, 1))
    with hosting.ticket(tmp_path):
        accelerator = Accelerator(cpu=True, cotune=options)
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        model, optimizer, rows = accelerator.prepare(model, optimizer, rows)
        for batch in rows:
            accelerator.backward(model(batch).sum())
            optimizer.step()
            optimizer.zero_grad()
        accelerator.end_training()
    spec = under(accelerator.job._spec, Overrides(max_accumulation=4))
    assert max(it.accumulation for it in spec.harmless) == (4 if options else 1)


def fetching(ahead, stop=None, is_stock=False):
    """Gives the weights, and how many of its passes were for another rank."""
    accelerator = make_accelerator(
        None if is_stock else {"pin": None}, gradient_accumulation_steps=2
    )
    bare, replicas = classifier(), 0
    parts = bare, torch.optim.SGD(bare.parameters(), 0.1), points(160)
    model, optimizer, loader = accelerator.prepare(*parts)
    NEVER_FREED.append(model)
    place = resume(accelerator)
    batches, step = iter(rest(accelerator, loader, place)), place.step
    while group := [*islice(batches, 1 + ahead)]:
        for inputs, labels in group:
            with accelerator.accumulate(model):
                replicas += getattr(accelerator, "is_replica", False)
                accelerator.backward(cross_entropy(model(inputs), labels))
                optimizer.step()
                optimizer.zero_grad()
        step += accelerator.sync_gradients
        if step == stop:
            preempt()
    accelerator.end_training()
    return weights(bare), replicas


@pytest.mark.parametrize("ahead", [True, False])
def test_a_term_mirrors_only_a_loop_that_does_not_fetch_ahead(cotune, tmp_path, ahead):
    def issue(job, path):
        cotune("ticket", job, "--default", "mirror=true", "--out", path)

    launcher = on_cluster(issue, tmp_path)
    for worker in [launcher.start(rank, fetching, ahead, 2) for rank in (0, 1)]:
        worker.process.join()
    cotune("pin", launcher.job, "--bits", 32, "--landing", "mirror")
    ours, replicas = launcher.run(fetching, ahead)[1]
    stocks, _ = Launcher(tmp_path, "ddp").run(fetching, ahead, None, True)[1]
    assert ours == pytest.approx(stocks, abs=1e-3) and bool(replicas) != ahead
