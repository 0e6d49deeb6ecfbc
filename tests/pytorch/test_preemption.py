"""What a second signal does while the first is held back."""

import signal
import time

import pytest

from cotune.torch.engines import preemption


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
