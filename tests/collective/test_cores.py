import numpy as np
import pytest

from cotune.collective import cores
from cotune.collective.core.norms import survey
from cotune.collective.costs import rung_costs
from cotune.core.configuration import Setting
from cotune.torch.tensors import hashes


@pytest.fixture(autouse=True)
def three_cores(monkeypatch):
    monkeypatch.setattr(cores, "_count", 3)


def test_during_a_backward_pass_jobs_wait_until_there_are_enough_for_all_cores():
    with cores.in_bursts():
        jobs = [cores.submit(lambda: 1, 1), cores.submit(lambda: 1 / 0, 1)]
        cores.burst()
        assert not any(job.running() or job.done() for job in jobs)
        jobs += [cores.submit(lambda: 3, 1) for _ in range(4)]
        cores.burst()
        assert all(job.done() for job in jobs)
        last = cores.submit(lambda: 4, 1)
    assert isinstance(jobs[1].exception(), ZeroDivisionError)
    assert (jobs[0].result(), jobs[2].result(), last.result(30)) == (1, 3, 4)


def test_norms_and_digests_are_the_same_on_any_number_of_cores(monkeypatch):
    values = np.random.default_rng(0).standard_normal(5_000_011, np.float32)

    def measure():
        norm, sketch = survey(values, Setting(1, 1), 7, cores.each)
        return norm, sketch.tobytes(), hashes.digest([values.data.cast("B")])

    on_three = measure()
    monkeypatch.setattr(cores, "_count", 1)
    assert measure() == on_three
    assert on_three[0] == pytest.approx(np.linalg.norm(values.astype(float)))
    values[-1] += 1
    assert all(new != old for new, old in zip(measure(), on_three, strict=True))


def test_every_rung_gets_a_cost_whatever_the_shapes():
    costs = rung_costs(((), (0,), (300, 200), (5, 4, 3), (7,)), (32.0, 4.0, 0.25))
    assert [(cost.bits, cost.partial_bits) for cost in costs] == [(32, 32), (4, 16), (0.25, 16)]
    assert all(cost.each_s > 0 and cost.shared_s >= 0 for cost in costs)
