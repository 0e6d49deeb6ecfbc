"""Guards that judge by a sample or a size, and what they are known to miss."""

from functools import partial

import pytest
import torch
from torch.utils.data import DataLoader

from cotune.core.errors import InputError
from cotune.torch.checkpoint.stale_copies import refusing_stale_copies
from tests.pytorch.test_hidden_generators import Drawn, Noisy, run

NOT_REFUSED = pytest.fail.Exception


@pytest.mark.xfail(strict=True, raises=NOT_REFUSED, reason="packed codes are known by their size")
def test_a_new_stage_refuses_a_padded_and_packed_copy_of_the_weights():
    weight = torch.randn(100, generator=torch.Generator().manual_seed(0))
    codes = torch.cat([weight, torch.zeros(28)]).mul(2).add(8).clamp(0, 15).byte()
    held = {"optimizer": codes[::2] << 4 | codes[1::2]}
    with pytest.raises(InputError), refusing_stale_copies([weight], lambda: held):
        weight.normal_()


@pytest.mark.xfail(strict=True, raises=NOT_REFUSED, reason="drawn samples are not compared")
def test_a_resume_refuses_a_dataset_that_a_closure_has_changed(tmp_path):
    def make(scale):
        return DataLoader(Drawn(lambda: scale * torch.rand(()))), Noisy(float)

    run(partial(make, 1), 3, tmp_path)
    with pytest.raises(InputError):
        run(partial(make, 2), 6, resume=tmp_path)
