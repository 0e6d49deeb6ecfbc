"""Builds with one defence taken out. The tests must catch every one."""

import contextlib
from unittest import mock

from msgspec.structs import replace

from cotune.collective.core.inbox import Inbox, Ruling
from cotune.controller.core.controller import Controller
from cotune.controller.core.job import Job
from cotune.controller.core.work import Send
from cotune.worker.core.lead import Acknowledged, Lead
from cotune.worker.core.round import Round
from cotune.worker.rounds import Rounds


class LateSwitch(Round):
    """Workers at the edge of the tree hear of each switch one step late."""

    late = None

    def _on_commit(self, commit):
        if commit.stamp == self.stamp and not self._children:
            commit, self.late = replace(commit, switch_to=self.late), commit.switch_to
        return super()._on_commit(commit)


class BlindLateSwitch(LateSwitch):
    """And nobody looks at the version in a vote or verdict."""

    def receive(self, peer, message):
        if hasattr(message, "stamp"):
            message = replace(message, stamp=replace(message.stamp, version=self.stamp.version))
        return super().receive(peer, message)


class NoResend(Round):
    def relink(self, peer):
        # The first connection still gets the opening vote, or no round would run at all.
        return super().relink(peer) if peer in self._parent else []


class Hasty(Lead):
    """Takes a version whose step has passed, at the next step instead."""

    def _consider(self, now, offer):
        step = max(offer.effective_step, self._announced + 1)
        return super()._consider(now, replace(offer, effective_step=step))


class Boastful(Lead):
    """Counts a checkpoint as acknowledged as soon as the store holds it."""

    def uploaded(self, now, manifest):
        return super().uploaded(now, manifest) + ([Acknowledged(manifest)] if manifest else [])


class Talkative(Controller):
    """Tells leads of a write as it sends it to the ledger."""

    def _write(self, now):
        work = super()._write(now)
        for job in self.jobs.values() if work else ():
            work.append(Send(job.name, replace(job.update(), entry=job.latest.entry)))
        return work


@contextlib.contextmanager
def _ruling(wrong):
    right = Inbox.rule
    with mock.patch.object(Inbox, "rule", lambda *args: wrong(right, *args)):
        yield


def late_switch():
    return mock.patch("cotune.worker.rounds.Round", LateSwitch)


@contextlib.contextmanager
def mixed_rounds():
    """Both defences are gone: the configuration in the commit, and the version in the stamp."""

    def blind(rule, inbox, stamp, label):
        return rule(inbox, replace(stamp, version=(inbox.stamp or stamp).version), label)

    with mock.patch("cotune.worker.rounds.Round", BlindLateSwitch), _ruling(blind):
        yield


def old_frames_merged():
    def lax(rule, inbox, stamp, label):
        return rule(inbox, max(stamp, inbox.stamp or stamp), label)

    return _ruling(lax)


def early_frames_dropped():
    def impatient(rule, *args):
        return Ruling.DROP if rule(*args) is Ruling.WAIT else rule(*args)

    return _ruling(impatient)


def verdict_not_resent():
    return mock.patch("cotune.worker.rounds.Round", NoResend)


def told_before_saved():
    return mock.patch("cotune.lab.explorer.cluster.Controller", Talkative)


def two_versions_pending():
    return mock.patch.object(Job, "changeable", property(lambda job: job.running and job.live))


def missed_step_guessed():
    return mock.patch("cotune.worker.core.lead.Lead", Hasty)


def acknowledged_early():
    return mock.patch("cotune.worker.core.lead.Lead", Boastful)


def older_checkpoint_restored():
    oldest = property(lambda job: next(iter(job.latest.checkpoints), None))
    return mock.patch.object(Job, "checkpoint", oldest)


def published_at_once():
    return mock.patch("cotune.worker.core.lead.HEALTHY_STEPS", -1)


def cuts_ignored():
    obey = Rounds._obey

    def never_slower(rounds, order):
        before = rounds.exchange.grant
        obey(rounds, order)
        if before and before.ceiling > order.grant.ceiling:
            rounds.exchange.obey(before)

    return mock.patch.object(Rounds, "_obey", never_slower)


# Each build, the kind of breach that must be reported for it, and the faults that bring it out.
BUILDS = [
    (mixed_rounds, "one-version", ("fail_over",)),
    (old_frames_merged, "one-version", ("reset",)),
    (told_before_saved, "saved-first", ("doubtful_writes",)),
    (two_versions_pending, "saved-first", ("pause",)),
    (missed_step_guessed, "never-guessed", ("isolate",)),
    (acknowledged_early, "checkpoints", ("kill",)),
    (older_checkpoint_restored, "checkpoints", ("kill",)),
    (published_at_once, "checkpoints", ("diverge",)),
    (cuts_ignored, "send-rate", ("fail_over",)),
    (early_frames_dropped, "liveness", ("fail_over",)),
    (verdict_not_resent, "liveness", ("reset",)),
]
