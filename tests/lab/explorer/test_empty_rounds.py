"""A generation that runs only an empty round costs time alone, through any faults."""

from unittest import mock

from rigs.explorer.schedule import explore


def test_no_schedule_breaks_a_promise_if_every_pending_version_runs_empty():
    def always(job, *_):
        return "the test says so" if job.pending else ""

    with mock.patch("cotune.controller.core.author.why_empty", always):
        outcomes = [explore(seed) for seed in range(40)]
    assert [outcome[:2] for outcome in outcomes if outcome.breaches] == []
    assert sum(outcome.seen["empty rounds"] for outcome in outcomes) >= 40
