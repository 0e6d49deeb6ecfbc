"""An object is restored from its own rank and stage, or the launch is refused."""

import random

import numpy as np
import pytest
import torch
from safetensors.torch import load_file
from torch import nn
from torch.optim.swa_utils import AveragedModel

from cotune.core.errors import InputError
from cotune.torch import Session
from cotune.torch.source import OwnData, Worker

CODES = "quantized", "packed", "signs", "words"


@pytest.mark.parametrize("holder", ["state", "attribute", "average", "flat", *CODES])
def test_a_stage_refuses_a_copy_of_the_weights_that_it_replaces(tmp_path, holder):
    def begin(model):
        optimizer, shared = torch.optim.Adagrad(model.parameters()), {"itself": model[0]}
        if holder == "state":
            optimizer.state[model[0].weight]["master"] = model[0].weight.detach().double()
        elif holder == "flat":
            optimizer.flat = nn.utils.parameters_to_vector([*model.parameters()][::-1]).detach()
        elif holder == "quantized":
            weight = model[0].weight.detach()
            optimizer.codes = (weight / weight.abs().amax(1, True) * 127).round().to(torch.int8)
        elif holder == "packed":
            codes = (model[0].weight.detach() * 40 + 8).to(torch.uint8).flatten()
            optimizer.codes = codes[::2] * 16 + codes[1::2]
        elif holder == "signs":
            optimizer.codes = torch.from_numpy(np.packbits(model[0].weight.detach().numpy() > 0))
        elif holder == "words":
            codes = np.resize((model[0].weight.detach() * 40 + 8).int().numpy(), (12, 8))
            optimizer.codes = torch.from_numpy(codes << np.arange(0, 32, 4)).sum(1).int()
        elif holder == "attribute":
            optimizer.slow = [[it.detach().clone() for it in model.parameters()]]
        else:
            shared["average"] = AveragedModel(model).bfloat16()
        Session(model, optimizer, max_steps=1, shared=shared, resume=tmp_path, stage="next")

    width = 30 if holder in CODES else 3
    first, second, third = (nn.Sequential(nn.Linear(width, 3), nn.LayerNorm(3)) for _ in range(3))
    first[1].bias.data += 1  # Its first value is also that of a moment.
    Session(first, torch.optim.SGD(first.parameters()), max_steps=1).export(tmp_path)
    with pytest.raises(InputError, match="copy of the weights"):
        begin(second)
    third.load_state_dict(load_file(tmp_path / "model.safetensors"))
    begin(third)


def test_indices_and_masks_of_such_a_size_are_no_packed_copy(tmp_path):
    for options in {}, {"resume": tmp_path, "stage": "next"}:
        optimizer = torch.optim.SGD((model := nn.Linear(64, 64, False)).parameters())
        optimizer.rows, optimizer.mask = torch.randperm(512).int(), (torch.rand(512) > 0.5).byte()
        optimizer.seeds = torch.randint(2**62, [64])
        Session(model, optimizer, max_steps=1, **options).export(tmp_path)


class Reader:
    def __init__(self, seed):
        self.random = random.Random(seed)

    def state_dict(self):
        return {"random": self.random.getstate()}

    def load_state_dict(self, state):
        self.random.setstate(state["random"])

    def resplit_state(self, states):
        return Reader(7).state_dict()


@pytest.mark.parametrize("rank", [0, 2])
def test_a_reader_gets_the_state_that_it_has_split(rank):
    saved = [OwnData(Reader(0), Worker(each, 2)).state_dict() for each in range(2)]
    data = OwnData(reader := Reader(0), Worker(rank, 3))
    data.load_state_dict(data.resized(saved[0], saved))
    data.seek(0, 10)
    assert reader.state_dict() == Reader(7).state_dict()


def test_no_rank_takes_anothers_reader():
    saved = OwnData(Reader(0), Worker(0, 2)).state_dict()
    with pytest.raises(InputError, match="lacks rank 1's reader"):
        OwnData(Reader(1), Worker(1, 2)).load_state_dict(saved)


def test_a_stage_keeps_a_shared_object_by_any_name(tmp_path):
    def begin(**options):
        optimizer = torch.optim.SGD((model := nn.Linear(1, 1)).parameters())
        shared = {"scheduler": torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer)}
        return Session(model, optimizer, max_steps=1, shared=shared, **options), shared["scheduler"]

    first, scheduler = begin()
    scheduler.step(0.5)
    first.export(tmp_path)
    assert begin(resume=tmp_path, stage="next", keep=["scheduler"])[1].best == 0.5
