"""The records of a script's encrypted collectives."""

import pytest
import torch
import torch.distributed as dist
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from cotune.torch.groups import _Sealed


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/torch-groups-cross-the-spine-in-the-clear.md",
)
def test_a_record_of_one_collective_is_refused_in_the_next():
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    try:
        first, second = (_Sealed(dist.group.WORLD, AESGCM(bytes(32))) for _ in range(2))
        first._open(record := first._seal(torch.ones(4)), torch.empty(4))
        with pytest.raises(RuntimeError, match="changed on its way"):
            second._open(record, torch.empty(4))
    finally:
        dist.destroy_process_group()
