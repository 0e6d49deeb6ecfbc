"""What happens while a signal is held back."""

import signal
import time
from unittest import mock

import pytest

from cotune.torch.engines import preemption
from cotune.torch.engines.tuned import Tuned
from cotune.worker.core.life import Custody, Script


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


@pytest.mark.parametrize(
    ("signalled_s", "away_s", "may_lag", "is_overdue"),
    [(10, 0, False, False), (10, 60, False, True), (10, 60, True, False), (13, 60, True, True)],
)
def test_a_script_that_has_just_left_a_commit_is_not_saved_before_it_counts_the_step(
    signalled_s, away_s, may_lag, is_overdue
):
    held = preemption.Preemption(25, int, int, int)
    held._since = time.monotonic() - signalled_s
    assert held.is_overdue(time.monotonic() - away_s, may_lag) == is_overdue
    engine = mock.MagicMock(_script=Script(), _custody=Custody(), _preemption=held)
    engine._left_at, engine._may_lag = time.monotonic() - away_s, may_lag
    engine._with_copied_weights = lambda: Tuned._with_copied_weights(engine)
    engine._notice.needs_step = lambda: True
    Tuned._interrupt(engine)
    assert not engine._save.called
    engine._notice.needs_step = lambda: False
    Tuned._interrupt(engine)
    assert engine._save.called == is_overdue


def test_a_loaders_death_does_not_throw_the_script_out_while_a_signal_is_held_back(monkeypatch):
    monkeypatch.setattr(preemption.Preemption, "_remind", lambda *_: None)
    heard, numbers = [], (signal.SIGTERM, signal.SIGCHLD)
    before = {n: signal.signal(n, lambda n, _: heard.append(n)) for n in numbers}
    held = preemption.Preemption(25, int, int, int)
    try:
        held.arm()
        with held.deaf_to_children():
            signal.raise_signal(signal.SIGTERM)
        signal.raise_signal(signal.SIGCHLD)
        held.deliver()
        assert heard == [signal.SIGTERM]
        signal.raise_signal(signal.SIGCHLD)
        assert heard == [*numbers]
    finally:
        held.disarm()
        for number, handler in before.items():
            signal.signal(number, handler)
