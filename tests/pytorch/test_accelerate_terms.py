"""An operator's terms may open no more than the script's own options could."""

import pytest
import torch

from cotune.core.overrides import Overrides
from cotune.core.terms import under
from tests.pytorch import hosting

pytest.importorskip("accelerate")

from cotune.accelerate import Accelerator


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
