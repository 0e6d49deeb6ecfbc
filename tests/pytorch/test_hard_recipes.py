import pytest

from benchmarks.hard_recipes import REPEATED_INPUTS
from cotune.core.configuration import Setting
from cotune.lab.workloads.emulation import EmulatedJob
from tests.pytorch.emulating import trained


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/breaking-the-coder-again.md")
def test_the_cautious_coder_does_no_harm_where_the_training_loss_is_flat():
    def final_loss(bits):
        job = EmulatedJob(REPEATED_INPUTS, Setting(bits, 1), 0)
        return REPEATED_INPUTS.held_out_loss(trained(job, REPEATED_INPUTS.budget))

    assert final_loss(2.7) < 1.02 * final_loss(32)
