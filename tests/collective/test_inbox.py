import pytest

from cotune.collective.core.inbox import Inbox, Ruling
from cotune.core.configuration import Stamp
from cotune.core.labels import Kind, Label

NOW = Stamp(generation=2, step=5, attempt=1, version=3)
LABEL = Label(Kind.PARTIAL, 1, 0)


@pytest.fixture
def inbox():
    inbox = Inbox()
    inbox.begin(NOW)
    return inbox


@pytest.mark.parametrize(
    ("stamp", "ruling"),
    [
        (NOW, Ruling.ACCEPT),
        (Stamp(2, 5, 1, 2), Ruling.CONFLICT),
        (Stamp(2, 5, 1, 4), Ruling.CONFLICT),
        (Stamp(2, 5, 0, 3), Ruling.DROP),
        (Stamp(2, 4, 7, 3), Ruling.DROP),
        (Stamp(1, 9, 9, 9), Ruling.DROP),
        (Stamp(2, 5, 2, 3), Ruling.WAIT),
        (Stamp(2, 6, 0, 4), Ruling.WAIT),
    ],
)
def test_only_the_running_stamp_is_accepted(inbox, stamp, ruling):
    assert inbox.offer(stamp, LABEL, b"") is ruling


def test_data_counts_once_and_not_after_the_end(inbox):
    assert [inbox.offer(NOW, LABEL, b"") for _ in range(2)] == [Ruling.ACCEPT, Ruling.DROP]
    inbox.end()
    assert inbox.offer(NOW, LABEL._replace(chunk=1), b"") is Ruling.DROP


def test_only_the_latest_early_attempt_is_held(inbox):
    for attempt in 2, 4, 3:
        inbox.offer(Stamp(2, 5, attempt, 3), LABEL, attempt)
    assert inbox.begin(Stamp(2, 5, 4, 3)) == [(Stamp(2, 5, 4, 3), LABEL, 4)]


def test_an_attempt_cannot_begin_twice(inbox):
    with pytest.raises(ValueError, match="cannot begin"):
        inbox.begin(Stamp(2, 5, 1, 4))


def test_another_pods_next_step_drops_no_early_attempt_of_this_one(inbox):
    redone, following = Stamp(2, 5, 2, 3), Stamp(2, 6, 0, 4)
    for stamp in redone, following:
        inbox.offer(stamp, LABEL, b"")
    assert [stamp for stamp, *_ in inbox.begin(redone)] == [redone, following]
