"""A worker reads a gradient in place, while its writer leaves the attempt and overwrites it."""

import asyncio
import errno

import numpy as np
import pytest

from cotune.codecs.spec import FP32
from cotune.collective import reducer, spine
from cotune.collective.slots import Slots
from cotune.core.configuration import Stamp
from cotune.core.errors import CotuneError
from cotune.transport.segments import Segment
from tests.collective.participants import participants, until

SHAPES = ((200, 100),)


def overwrite_while_read(monkeypatch, writer):
    """Returns the gradient as it was."""
    add_up = spine.add_up

    def interrupted(*arguments):
        if not np.isnan(writer.gradient[0]):
            writer.exchange.abort()
            writer.gradient[:] = np.nan
        return add_up(*arguments)

    for module in spine, reducer:
        monkeypatch.setattr(module, "add_up", interrupted)
    return writer.gradient.copy()


@pytest.mark.parametrize("pod_of", [[0, 0], [0, 0, 0], [0, 0, 1]])
def test_what_was_misread_is_neither_sent_nor_voted_on(monkeypatch, pod_of):
    async def run():
        async with participants(pod_of, SHAPES, machines=[0, 0, 1]) as members:
            with monkeypatch.context() as patch:
                gradient = overwrite_while_read(patch, members[1])
                attempts = members.begin(Stamp(1, 1, 0, 1), 32.0)
                votes = [asyncio.create_task(it.finished()) for it in attempts[::2]]
                await until(lambda: members[0].troubles)
            await asyncio.sleep(0.05)
            assert members[0].troubles[0][1] == 1 and not any(vote.done() for vote in votes)
            assert not any(member.result.any() for member in members[2:])
            members[1].gradient[:] = gradient
            await members.round(1, attempt=1)
            assert all((member.result == members.plain_sum()).all() for member in members)

    asyncio.run(run())


def test_without_the_stamp_another_pod_would_take_it(monkeypatch):
    monkeypatch.setattr(Slots, "check", lambda _: None)

    async def run():
        async with participants([0, 0, 1], SHAPES, machines=[0, 0, 1]) as members:
            overwrite_while_read(monkeypatch, members[1])
            await members.begin(Stamp(1, 1, 0, 1), 32.0)[2].finished()
            assert np.isnan(members[2].result).all()

    asyncio.run(run())


def test_a_reference_that_waited_for_its_reader_is_void_once_its_writer_has_gone():
    async def run():
        async with participants([0, 0], SHAPES, machines=[0, 0]) as members:
            reader, writer = members
            writer.exchange.begin(Stamp(1, 1, 0, 1), FP32).ready(1)
            await asyncio.sleep(0.05)
            writer.exchange.begin(Stamp(1, 1, 1, 1), FP32)
            reader.exchange.begin(Stamp(1, 1, 0, 1), FP32).ready(1)
            await until(lambda: reader.troubles)
            assert "left the attempt" in reader.troubles[0][2]

    asyncio.run(run())


def test_a_worker_with_no_descriptor_left_fails_and_has_no_round_redone(monkeypatch):
    def refuse(*_):
        raise OSError(errno.EMFILE, "Too many open files")

    async def run():
        async with participants([0, 0], SHAPES, machines=[0, 0]) as members:
            monkeypatch.setattr(Segment, "open", refuse)
            attempts = members.begin(Stamp(1, 1, 0, 1), 32.0)
            with pytest.raises(CotuneError, match="Too many open files"):
                async with asyncio.timeout(20):
                    await asyncio.gather(*(it.finished() for it in attempts))
            assert not any(it.troubles for it in members)

    asyncio.run(run())
