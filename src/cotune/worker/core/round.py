"""One worker's side of the rounds of one generation.

Votes go up a tree and the lead's verdict comes down it. A worker learns the configuration of step
s + 1 only from the commit of step s, so all switch at the same step or do not step at all.
A generation opens and closes with a round that trains nothing, in which all compare weights.

Links may lose, repeat and reorder messages, provided that `relink` is called after a loss. A child
is never ahead of its parent, through which it hears every verdict, and never more than one commit
behind, as the next needs its vote. So the newest commit and abort are all that it can lack.

A step of one trip has no such vote: its commit is derived from `crossing`, and told to `take`.
Only after one can a child be ahead.
"""

from collections.abc import Callable, Sequence
from functools import reduce
from itertools import chain
from operator import attrgetter, xor
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import astuple, replace

from cotune.codecs.interface import Usage
from cotune.core.configuration import Configuration, Grant, Stamp
from cotune.worker.core.round_messages import (
    ABSTAINS,
    Aborted,
    Committed,
    Cut,
    Objection,
    Orders,
    Ready,
    TreeMessage,
)

TALLY_TYPE = np.dtype("<f4")


class Send(NamedTuple):
    peers: Sequence[int]
    message: TreeMessage


class Obey(NamedTuple):
    """Send within this grant from now on."""

    version: int
    grant: Grant


class Sequel(NamedTuple):
    """What the lead decides along with a commit."""

    configuration: Configuration
    snapshot: bool
    orders: Orders = Orders()


# None gives no verdict, as the generation has ended.
Decide = Callable[[Ready], Sequel | Committed | Objection | None]


# In order. A verdict by itself is for this worker to carry out.
Work = list[Send | Obey | Committed | Aborted]


class Round:
    """`decide` is given on the lead alone, and is called with each vote of all the workers."""

    def __init__(
        self,
        configuration: Configuration,
        parent: int | None,
        children: Sequence[int],
        decide: Decide | None = None,
    ) -> None:
        self._parent = () if parent is None else (parent,)
        self._children = tuple(children)
        self._decide = decide
        # Of the step in `stamp`. Neither ever goes back.
        self.configuration = configuration
        self.stamp = Stamp(
            configuration.generation, configuration.effective_step - 1, 0, configuration.version
        )
        self.obeyed = Obey(configuration.version, configuration.grant)
        # For `stamp` only: the votes by child (None is our own), and what we told the parent.
        self._votes: dict[int | None, Ready] = {}
        self._told: Ready | Objection | None = None
        # By child, the last that it said of a later step.
        self._early: dict[int, Ready | Objection] = {}
        # The newest of each, for children that reconnect.
        self._commit: Committed | None = None
        self._abort: Aborted | None = None
        self._cut: Cut | None = None

    def ready(self, vote: Ready) -> Work:
        """This worker holds the result, and will keep it until the verdict."""
        return self._count(None, vote)

    def recount(self) -> Work:
        """`decide` gave no verdict, and may have one now."""
        return self._count(None, self._votes[None]) if self._decide and None in self._votes else []

    def take(self, commit: Committed) -> Work:
        """The step has committed without this round."""
        work = self._move_past(commit) + self._carry_out_abort()
        early, self._early = self._early, {}
        return work + [item for said in early.items() for item in self.receive(*said)]

    def object_to(self, stamp: Stamp, why: str) -> Work:
        if stamp != self.stamp or isinstance(self._told, Objection):
            return []
        if self._decide:
            return self._on_abort(Aborted(stamp, why))
        return self._tell(Objection(stamp, why))

    def receive(self, peer: int, message: TreeMessage) -> Work:
        match message:
            case Ready() | Objection() if self._is_early(peer, message):
                if not isinstance(self._early.get(peer), Objection):
                    self._early[peer] = message
            case Ready() if peer in self._children:
                return self._count(peer, message)
            case Objection() if peer in self._children:
                return self.object_to(message.stamp, message.why)
            case Committed() if peer in self._parent:
                return self._on_commit(message)
            case Aborted() if peer in self._parent:
                return self._on_abort(message)
            case Cut() if peer in self._parent:
                return self.cut(message)
        return []

    def relink(self, peer: int) -> Work:
        """The connection to `peer` was made again; anything sent before may be lost."""
        lacking: tuple[TreeMessage | None, ...] = ()
        if peer in self._children:
            lacking = (self._commit, self._abort, self._cut)
        elif peer in self._parent:
            lacking = (self._told,)
        return [Send((peer,), message) for message in lacking if message]

    def cut(self, cut: Cut) -> Work:
        """Sending less is always allowed, so a saved cut does not wait for its step."""
        if cut.version <= max(self.obeyed.version, self._cut.version if self._cut else 0):
            return []
        self._cut = cut
        return [Send(self._children, cut), *self._obey()]

    def _is_early(self, peer: int, message: Ready | Objection) -> bool:
        return peer in self._children and message.stamp.step > self.stamp.step

    def _count(self, voter: int | None, vote: Ready) -> Work:
        if vote.stamp != self.stamp or self._told:
            return []
        self._votes[voter] = vote
        if len(self._votes) <= len(self._children):
            return []
        total = combine([self._votes[voter] for voter in (None, *self._children)])
        if not self._decide:
            return self._tell(total)
        decision = self._decide(total)
        if decision is None:
            return []
        if isinstance(decision, Objection):
            return self.object_to(decision.stamp, decision.why)
        if isinstance(decision, Sequel):
            decision = commit_of(total, decision)
        return self._on_commit(decision)

    def _tell(self, message: Ready | Objection) -> Work:
        self._told = message
        return [Send(self._parent, message)]

    def _on_commit(self, commit: Committed) -> Work:
        if commit.stamp != self.stamp:
            return []
        assert None in self._votes, f"{commit.stamp} was committed without this worker's vote"
        self._commit = commit
        return [Send(self._children, commit), *self._move_past(commit), *self._carry_out_abort()]

    def _move_past(self, commit: Committed) -> Work:
        self.configuration = following = commit.switch_to or self.configuration
        self._move_to(
            replace(self.stamp, step=self.stamp.step + 1, attempt=0, version=following.version)
        )
        return [commit, *self._obey()]

    def _on_abort(self, abort: Aborted) -> Work:
        if self._abort and abort.stamp <= self._abort.stamp:
            return []
        self._abort = abort
        return self._carry_out_abort()

    def _carry_out_abort(self) -> Work:
        """An abort that overtook the commit of the step before waits for that commit."""
        abort = self._abort
        if not abort or abort.stamp.step != self.stamp.step:
            return []
        self._move_to(replace(self.stamp, attempt=abort.stamp.attempt + 1))
        return [Send(self._children, abort), abort]

    def _move_to(self, stamp: Stamp) -> None:
        self.stamp = stamp
        self._votes = {}
        self._told = None

    def _obey(self) -> Work:
        """A pod that follows mirrored steps may pass other versions on its way to a cut's."""
        due, cut = Obey(self.configuration.version, self.configuration.grant), self._cut
        if cut and cut.version > due.version and cut.grant.ceiling < due.grant.ceiling:
            due = Obey(cut.version, cut.grant)
        before, self.obeyed = self.obeyed, due
        return [due] if due != before else []


def commit_of(total: Ready, sequel: Sequel | None = None) -> Committed:
    following, snapshot, orders = sequel or (None, False, Orders())
    return Committed(
        total.stamp,
        total.tally,
        total.non_finite_ranks,
        total.result_finite,
        switch_to=following if following and following.version != total.stamp.version else None,
        snapshot=snapshot,
        offer=total.offer[1] if total.offer else b"",
        orders=orders,
        leads_word=total.leads_word,
    )


def combine(votes: Sequence[Ready]) -> Ready:
    """One vote that stands for all of these."""
    if len(votes) == 1:
        return votes[0]
    first, tally = votes[0], b"".join([vote.tally for vote in votes])
    if tally:
        with np.errstate(invalid="ignore", over="ignore"):  # A diverging job's is not finite.
            rows = np.frombuffer(tally, TALLY_TYPE).reshape(len(votes), -1)
            tally = np.add.reduce(rows).tobytes()
    # Each field holds that of all the votes.
    fields: Any = zip(*map(astuple, votes), strict=True)
    each: Any = Ready(*fields)
    digest, *others = set(each.digest) - {ABSTAINS} or {ABSTAINS}
    return Ready(
        first.stamp,
        None if others else digest,
        tally,
        tuple(sorted(chain(*each.non_finite_ranks))),
        all(each.result_finite),
        max(each.compute_s),
        max(each.codec_s),
        tuple(chain(*each.transfers)),
        min(filter(None, each.offer), default=None),
        sum(each.all_compute_s),
        max(each.compute_and_spine_s),
        tuple(chain(*each.paces)),
        Usage.total([usage for usage in each.usage if usage.values]),
        max(each.leads_word),
        max(votes, key=attrgetter("compute_s")).slowest,
        reduce(xor, each.sum_hash),
        any(each.needs_all),
    )
