import numpy as np
import pytest
import torch

from cotune.torch.parcel import Parcel

MOMENTS = torch.randn(7, 3, 2, 2, generator=torch.Generator().manual_seed(0))
EXACT = {
    "step": torch.tensor(123_457.0),
    "codes": torch.arange(-300, 300, dtype=torch.int64),
    "mask": torch.tensor([True, False]),
    "nothing": torch.empty(0),
    "script": b"\xff\x00bytes",
}


def carried(tree, piece_size):
    """Through an exchange that rounds to 16 bits."""
    parcels, pieces = [Parcel(tree), Parcel(None)], np.ones((2, piece_size), np.float32)
    while True:
        beside, none = (each.fill(piece) for each, piece in zip(parcels, pieces, strict=True))
        assert none is None
        total = torch.from_numpy(pieces.sum(axis=0)).bfloat16().float().numpy()
        ours, theirs = (each.take(total, beside or b"") for each in parcels)
        if theirs is not None:
            return ours, theirs


@pytest.mark.parametrize("piece_size", [97, 10_000])
def test_moments_arrive_rounded_and_all_else_exactly(piece_size):
    moments = MOMENTS.double().contiguous(memory_format=torch.channels_last)
    for tree in carried({"moments": moments, **EXACT}, piece_size):
        assert tree.pop("script") == EXACT["script"]
        assert tree["moments"].stride() == moments.stride()
        expected = {name: EXACT.get(name, MOMENTS.bfloat16().double()) for name in tree}
        assert tree.keys() == {"moments", "step", "codes", "mask", "nothing"}
        torch.testing.assert_close(tree, expected, rtol=0, atol=0)


def test_an_optimizer_with_no_state_takes_one_piece():
    tree = torch.optim.SGD([torch.zeros(1)]).state_dict()
    assert carried(tree, 1) == (tree, tree)
