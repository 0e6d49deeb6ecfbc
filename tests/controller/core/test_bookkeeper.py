"""A job's steps are priced from the policy's first prediction."""

from types import SimpleNamespace

from cotune.controller.core.bookkeeper import Bookkeeper
from cotune.core.accounts import Account
from cotune.core.configuration import Setting


def test_a_policy_with_no_prediction_yet_is_asked_again_at_a_jobs_first_steps():
    books, asked, setting = Bookkeeper(Account()), [], Setting(16, 1)
    spec = SimpleNamespace(name="job", default=Setting(32, 1), mode="full")
    policy = SimpleNamespace(assess=lambda *_: asked.append(len(books.recent)) or [])
    for step in range(20):
        books.price(step / 100, spec, setting, policy, 1)
        books.recent.append(None)
    assert asked == [*range(10)]
