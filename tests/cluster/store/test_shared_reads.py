"""Restores of one object at the same moment read the disk once, and each checks the hash."""

import os
import random
from unittest import mock

import pytest
from xxhash import xxh3_128_hexdigest

from cotune.cluster.store import direct
from cotune.storage.checkpoints.failures import Corrupt
from cotune.storage.checkpoints.nodes.messages import Object
from tests.cluster.store.helping import synchronous

PIECE, PIECES = 4096, 10
DATA = random.Random(0).randbytes(PIECES * PIECE - 5)


@pytest.fixture
def reader(tmp_path, monkeypatch):
    monkeypatch.setattr(direct, "PIECE_BYTES", PIECE)
    monkeypatch.setattr(os, "preadv", mock.Mock(wraps=os.preadv))
    (path := tmp_path / "object").write_bytes(DATA)
    described = mock.Mock(Object, size=len(DATA), digest=xxh3_128_hexdigest(DATA))
    turn = mock.MagicMock(take=mock.AsyncMock())
    return lambda may_share=True: direct.read(path, described, turn, may_share=may_share)


async def take(pieces, count=None):
    if count:
        return b"".join([bytes(await anext(pieces)) for _ in range(count)])
    return b"".join([bytes(each) async for each in pieces])


@pytest.mark.parametrize(("may_share", "reads"), [(True, PIECES), (False, 2 * PIECES)])
@synchronous
async def test_a_restore_shares_anothers_reads_and_a_check_does_not(reader, may_share, reads):
    begun = await take(first := reader(), 3)
    assert await take(reader(may_share)) == begun + await take(first) == DATA
    assert os.preadv.call_count == reads and not direct._shared


@synchronous
async def test_a_reader_that_lags_keeps_its_piece(reader, monkeypatch):
    monkeypatch.setattr(direct, "_MOST_SHARED", 2)
    held = await anext(slow := reader())
    assert await take(reader()) == DATA and len(direct._shared) == 2
    assert bytes(held) + await take(slow) == DATA


@synchronous
async def test_damage_fails_all_who_share_it_and_not_the_copy_that_replaces_it(reader, tmp_path):
    (tmp_path / "object").write_bytes(DATA[::-1])
    for each in (damaged := [reader(), reader()]):
        await take(each, 3)
    (tmp_path / "new").write_bytes(DATA)
    (tmp_path / "new").replace(tmp_path / "object")
    assert await take(reader()) == DATA
    for each in damaged:
        with pytest.raises(Corrupt):
            await take(each)
