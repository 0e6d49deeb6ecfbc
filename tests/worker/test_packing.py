from cotune.core.configuration import Packing
from cotune.core.measurements import Transfer
from cotune.worker.core.packing import PackingChoice


def chosen(*busy_s, size=1_000_000, cores=1, round_trip_s=0.0):
    choice = PackingChoice()
    for seconds in busy_s:
        choice.observe([Transfer(0, size, seconds, 0, round_trip_s), Transfer(1, size, 0)], cores)
    return choice.packing


def test_a_slower_link_or_more_cores_buy_more_effort():
    assert [chosen(s, s) for s in (0.02, 0.1, 0.5)] == list(Packing)
    assert chosen(0.02, 0.02, cores=32) is Packing.GUESSES


def test_time_that_fewer_bytes_would_not_save_buys_none():
    assert chosen(0.004, 0.004, size=100) is Packing.NONE
    assert chosen(0.1, 0.1, size=1000, round_trip_s=0.1) is Packing.NONE
    assert chosen(0.001, 0.001, 5.0) is Packing.NONE


def test_it_gives_up_an_effort_only_when_the_link_is_clearly_quicker():
    assert chosen(0.2, 0.2, 0.2) is Packing.BYTES
    assert chosen(0.5, 0.5, 0.2, 0.2, 0.2) is Packing.GUESSES
    assert chosen(0.5, 0.5, 0.001, 0.001) is Packing.NONE
