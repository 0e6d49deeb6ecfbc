"""Both ways to describe tensors show every change, and a global generator's every draw is seen."""

import random

import numpy as np
import pytest
import torch

from cotune.torch import generators
from cotune.torch.tensors import rows
from cotune.torch.tensors.flat import Places
from cotune.torch.tensors.scaling import scale_into


@pytest.mark.parametrize("describe", [rows.describe, rows.describe_slowly])
def test_views_of_one_memory_have_different_rows(describe):
    whole = torch.zeros(4, 4)
    views = [whole, whole[1:], whole[:3], whole.t(), whole.view(2, 8), whole.view(torch.int32)]
    found = np.frombuffer(describe(views), np.int64).reshape(-1, 4)
    assert len(np.unique(found, axis=0)) == len(views)
    assert found[:, 0].tolist() == [view.data_ptr() for view in views]
    assert found[:, 1:3].tolist() == [[16, 4], [12, 4], [12, 4], [16, 0], [16, 4], [16, 0]]
    assert describe([whole, whole.to_sparse()]) is None


def test_places_follow_a_parameter_that_is_moved_or_turned():
    parameter = torch.nn.Parameter(torch.zeros(4, 4))
    first = (places := Places([parameter])).addresses()
    assert places.addresses() is first
    parameter.data = parameter.data.t()
    assert places.addresses() is None
    parameter.data = torch.ones(4, 4)
    assert places.addresses().tolist() == [parameter.data_ptr()]


def test_a_gradient_of_any_form_is_scaled_right(monkeypatch):
    monkeypatch.setattr(torch, "get_num_threads", lambda: 1)
    plain = torch.arange(12.0).view(3, 4)
    forms = plain.bfloat16(), plain.half(), plain.t().contiguous().t(), torch._neg_view(-plain)
    for source in plain, plain.to_sparse(), *forms:
        scale_into(targets := [torch.zeros(3, 4), torch.zeros(3, 4)], [plain, source], 0.5)
        assert all(torch.equal(target, plain / 2) for target in targets)


def test_no_draw_from_a_global_generator_is_missed():
    def read():
        return {"python": generators.state_of(random), "numpy": generators.state_of(np.random)}

    watched, usual = generators.Generators({}), np.random.get_bit_generator()
    draws = random.random, random.gauss, random.gauss, np.random.normal, np.random.normal
    swap = lambda: np.random.set_bit_generator(np.random.PCG64(0))  # noqa: E731
    with watched.seeded(0):
        try:
            for draw in *draws, np.random.rand, swap, np.random.rand:
                before = watched.capture()
                draw()
                assert before != watched.capture() and read().items() < watched.capture().items()
        finally:
            np.random.set_bit_generator(usual)
