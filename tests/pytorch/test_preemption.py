"""What happens while a signal is held back."""

import signal
import time
from unittest import mock

import pytest

from cotune.torch.engines import preemption
from cotune.torch.engines.tuned import Tuned


@pytest.mark.parametrize(
    ("first", "second", "is_delivered"),
    [
        (signal.SIGINT, signal.SIGINT, True),
        (signal.SIGINT, signal.SIGTERM, True),  # As torchrun passes on a second Ctrl-C.
        (signal.SIGTERM, signal.SIGTERM, False),
    ],
)
def test_only_a_second_ctrl_c_cuts_the_wait_short(first, second, is_delivered, monkeypatch):
    monkeypatch.setattr(preemption, "_IMPATIENT_S", 0.01)
    monkeypatch.setattr(preemption.Preemption, "_remind", lambda *_: None)
    heard = []
    before = {n: signal.signal(n, lambda n, _: heard.append(n)) for n in {first, second}}
    held = preemption.Preemption(25, int, int, int)
    try:
        held.arm()
        signal.raise_signal(first)
        time.sleep(0.02)
        assert heard == []
        signal.raise_signal(second)
        assert heard == [first] * is_delivered
    finally:
        held.disarm()
        for number, handler in before.items():
            signal.signal(number, handler)


@pytest.mark.parametrize(("away_s", "is_saved"), [(0, False), (60, True)])
def test_a_script_that_has_just_left_a_commit_is_not_saved_before_it_counts_the_step(
    away_s, is_saved
):
    held = preemption.Preemption(25, int, int, int)
    held._since = time.monotonic() - 10
    engine = mock.Mock(inside=False, _over=False, _digest=None, _preemption=held)
    engine._left_at = time.monotonic() - away_s
    Tuned._interrupt(engine)
    assert engine._save.called == is_saved
