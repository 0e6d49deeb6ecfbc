"""The order in which transfers get a node's disk."""

import asyncio

import pytest

from cotune.cluster.store import turns as turns_module
from cotune.cluster.store.turns import Turns
from cotune.storage.checkpoints.nodes.messages import Priority
from tests.cluster.store.helping import MB, synchronous


@pytest.fixture
def transfer(monkeypatch):
    monkeypatch.setattr(turns_module, "SLOTS", 1)
    turns = Turns()

    async def transfer(job, priority=Priority.UPLOAD, pieces=2, network_s=0, size=MB):
        with turns.enter(priority, job, size) as turn:
            for _ in range(pieces):
                await turn.take()
                transfer.order += job
                with turn.on_the_network():
                    await asyncio.sleep(network_s)

    transfer.order = ""
    return transfer


@synchronous
async def test_jobs_finish_one_after_another(transfer):
    await asyncio.gather(*map(transfer, "abcabc"))
    assert transfer.order == "aaaabbbbcccc"


@synchronous
async def test_a_signal_waits_for_one_piece_and_a_record_for_none(transfer):
    third, signal = transfer("t", Priority.THIRD_COPY), transfer("s", Priority.SIGNAL)
    await asyncio.gather(
        transfer("a"), third, transfer("b"), signal, transfer("r", pieces=1, size=9)
    )
    assert transfer.order == "arssabbtt"


@synchronous
async def test_neither_a_slow_sender_nor_a_cancelled_one_keeps_the_disk(transfer):
    slow, given_up = (asyncio.create_task(transfer(job, network_s=3600)) for job in "ab")
    await asyncio.sleep(0)
    given_up.cancel()
    await transfer("c")
    assert transfer.order == "acc" and not slow.done()
