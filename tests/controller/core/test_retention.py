"""The one rule of retention, against every short sequence of what can happen to a fleet."""

import contextlib
from itertools import count

import pytest
from msgspec.structs import replace

from cotune.controller.core import records, retention
from cotune.controller.core.work import Cancel, Delete, Seed
from cotune.core.entries import Manifest
from cotune.core.errors import InputError
from tests.controller.core.world import World, fleet_of

LENGTH = 4
OF_OTHERS = "other_finishes", "other_fails", "other_is_cancelled", "fork", "failover", "restore"
OF_A_LAUNCH = "train", "finish", "fail", "die", "stop", "cancel"
OF_A_JOB_AT_REST = "relaunch", "cancel"


class Story(World):
    """Job "a" trains as it begins. It notes what the rule allows, apart from the controller."""

    def __init__(self, kept):
        super().__init__(replace(fleet_of(), ended_jobs_kept=kept))
        self.others, self.moments = (f"other-{n}" for n in count()), count()
        # By job: its checkpoints' steps, and when it was closed. Then those that ended well.
        self.saved, self.closed, self.ended_well = {}, {}, set()
        self.is_over = False
        self.job = self.trained("a")
        self.has_trained, self.had_ended_well = True, False
        self.backup = dict(self.ledger), dict(self.saved)

    def trained(self, name):
        job = self.start(name)
        self.saved[name] = tuple(job.checkpoint().step for _ in range(2))
        return job

    def end(self, job, outcome):
        job.finish(outcome)
        self.settle()
        self.kill(job)

    def close(self, name, is_well):
        self.closed[name] = next(self.moments)
        self.ended_well |= {name} if is_well else set()

    def other_finishes(self):
        self.end(self.trained(name := next(self.others)), "finished")
        self.close(name, True)

    def other_fails(self):
        self.end(self.trained(next(self.others)), "failed")

    def other_is_cancelled(self):
        job = self.trained(next(self.others))
        self.command(Cancel(job.name))
        self.settle()
        self.kill(job)
        self.close(job.name, False)

    def fork(self):
        """It is cancelled before any launch."""
        self.command(Seed(name := next(self.others), Manifest(0, 5, ())))
        self.settle()
        self.command(Cancel(name))
        self.saved[name] = (5,)

    def failover(self):
        self.elect()

    def restore(self):
        """To how things were one event ago."""
        ledger, self.saved = self.backup
        self.ledger = ledger | {records.ERA: b"%d" % next(self.moments)}
        self.runners, self.job, self.closed, self.ended_well = [], None, {}, set()
        self.elect()
        record = self.controller.record(self.now, "a")
        self.is_over, self.has_trained = record.cancelled, False
        self.had_ended_well = bool(
            records.success_in(record.concluded if record.is_live else record.entry.ending)
        )

    def relaunch(self):
        self.job, self.has_trained = self.submit("a"), False
        self.settle()
        assert self.job.configuration

    def train(self):
        self.job.step()
        self.has_trained, self.had_ended_well = True, False

    def finish(self):
        self.job = self.end(self.job, "finished")
        if not self.had_ended_well:
            self.close("a", True)
        self.had_ended_well = True

    def fail(self):
        self.job = self.end(self.job, "failed")
        self.closed.pop("a", None)

    def die(self):
        self.job = self.kill(self.job)

    def stop(self):
        self.job = self.exit(self.job)
        self.closed.pop("a", None)

    def cancel(self):
        """As `revoke` does too, which takes no refusal amiss."""
        with contextlib.suppress(InputError):
            self.command(Cancel("a"))
            self.settle()
            self.closed.pop("a", None)
            self.ended_well.discard("a")
            if self.job and self.has_trained:
                self.close("a", False)
            self.is_over, self.job = True, self.job and self.kill(self.job)

    @property
    def events(self):
        if self.is_over or "a" not in self.saved:
            return OF_OTHERS
        return OF_OTHERS + (OF_A_LAUNCH if self.job else OF_A_JOB_AT_REST)

    def live_through(self, event):
        backup = dict(self.ledger), dict(self.saved)
        getattr(self, event)()
        self.settle()
        self.now += 1000
        if self.job:
            self.job.do(self.job.lead.tick(self.now))
            self.settle()
        for _ in range(2):
            self.tick()
            self.settle()
        self.backup = backup if event != "restore" else (dict(self.ledger), dict(self.saved))
        self.apply_rule()

    def apply_rule(self):
        is_open = self.controller.record(self.now, "a").is_live if "a" in self.saved else False
        closed = {name: at for name, at in self.closed.items() if name != "a" or not is_open}
        for name, at in closed.items():
            later = sum(closed.get(other, -1) > at for other in self.ended_well)
            if later >= (self.fleet.ended_jobs_kept or 99):
                del self.saved[name], self.closed[name]
            elif later >= retention.WHOLE_ENDED_JOBS:
                self.saved[name] = self.saved[name][-1:]

    @property
    def held(self):
        """By the ledger alone."""
        fresh = self.controller_class(self.fleet, self.make_policy(), self.ledger, self.now)
        kept = {name: fresh.record(self.now, name) for name in [*fresh.jobs, *fresh.archived]}
        return {name: tuple(it.step for it in each.checkpoints) for name, each in kept.items()}


def stories(kept, events):
    story = Story(kept)
    for event in events:
        story.live_through(event)
    yield events, story
    for event in story.events if len(events) < LENGTH else ():
        # The last event tells most if it is one that might push a job out.
        if len(events) < LENGTH - 1 or event not in ("other_fails", "fork", "train", "restore"):
            yield from stories(kept, (*events, event))


@pytest.mark.parametrize("first", OF_A_LAUNCH[1:] + OF_OTHERS[:1])
@pytest.mark.parametrize(("kept", "whole"), [(1, 50), (2, 1)])
def test_nothing_is_deleted_but_by_the_rule(monkeypatch, kept, whole, first):
    monkeypatch.setattr(retention, "WHOLE_ENDED_JOBS", whole)
    deletions = 0
    for events, story in stories(kept, (first,)):
        assert story.held == story.saved, events
        emptied = {each.job for each in story.collected if each.record is None}
        assert emptied.isdisjoint(story.saved) or "restore" in events, events
        deletions += bool(emptied)
    assert deletions


def test_a_deletion_takes_no_other_job_along():
    story = Story(kept=2)
    for event in "fail", "other_finishes", "other_is_cancelled", "other_finishes":
        story.live_through(event)
    story.command(Delete("other-2"))
    story.settle()
    assert set(story.held) == {"a", "other-0", "other-1"}


@pytest.mark.parametrize("event", ["finish", "cancel", "fail"])
def test_what_an_earlier_release_saw_end_is_kept(monkeypatch, event):
    monkeypatch.setattr(retention, "WHOLE_ENDED_JOBS", 1)
    (story := Story(kept=1)).live_through(event)
    key = records.job_prefix("a") + "record"
    record = records.decode(key, story.ledger[key], records.JobRecord)
    story.ledger[key] = records.encode(replace(record, closed=None))
    story.elect()
    for _ in range(3):
        story.other_finishes()
    assert len(story.held["a"]) == 2 and set(story.held) == {"a", "other-2"}
