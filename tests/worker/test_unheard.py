"""Which workers of the last generation may still be using its grant."""

from unittest import mock

from cotune.worker.core.round_roster import Roster


def test_only_a_worker_that_fell_silent_or_was_displaced_may_still_send():
    roster = Roster(0.0, workers=4, least=1, fingerprint=0, first_call=1)

    def answer(rank, is_new):
        roster.answer(rank, mock.Mock(call=roster.call, is_new=is_new))

    for rank in range(4):
        roster.hello(mock.Mock(rank=rank, process=rank))
        answer(rank, is_new=True)
    roster.start(dict.fromkeys(range(4)))
    roster.end_generation("lost-worker", "")
    answer(0, is_new=False)
    roster.disconnected(1.0, 1)
    roster.disconnected(1.0, 2, silent=True)
    answer(3, is_new=True)
    assert roster.unheard == {2, 3}
