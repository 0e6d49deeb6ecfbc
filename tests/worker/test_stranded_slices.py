"""A sharded job's save does not wait for a rank whose pod has lost a worker."""

import asyncio
from contextlib import closing
from math import inf
from unittest import mock

import pytest

from cotune.worker.recovery.busy_script import BusyScript
from rigs.explorer.loop import VirtualLoop

GRACE_S = 25.0


def waited_s(participants, is_in_step):
    """For rank 0, whose script never comes back. Other ranks could do without it."""
    loop, context = VirtualLoop(), mock.Mock(slices=2)
    context.placement = mock.Mock(pod=0, grace=GRACE_S)
    context.holdings = mock.Mock(signals_began_at=0.0, departure_began_at=-inf)
    context.trainer = mock.Mock(has_left=False, is_in_step=is_in_step, state_bytes=0)
    context.trainer.claim_snapshot.return_value = None
    start = mock.Mock(pods=(0, 0, 1, 1), participants=participants, carried=mock.Mock(pods=()))
    rounds, script = mock.Mock(hurried=set()), BusyScript(context)
    script._script = context.trainer
    loop.call_at(GRACE_S / 2, rounds.hurried.add, 1)
    with closing(loop):
        saving = loop.create_task(script.for_save(asyncio.sleep(1000), start, rounds))
        loop.run_until(saving.done)
    assert saving.result()
    return loop.time()


@pytest.mark.parametrize(
    ("participants", "is_in_step", "seconds"),
    [
        ((0, 2, 3), True, 2.5),
        ((0, 2, 3), False, 12.5),
        ((0, 1, 2, 3), True, 21),
        ((0, 3), True, 21),
    ],
)
def test_it_is_left_out_soon_only_if_another_pod_is_whole(participants, is_in_step, seconds):
    assert waited_s(participants, is_in_step) == pytest.approx(seconds, abs=0.2)
