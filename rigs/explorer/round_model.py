"""Every order of votes, verdicts, aborts, repeats and resets, with a switch at every step."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from typing import NamedTuple
from unittest import mock

from msgspec.structs import replace

from cotune.core.configuration import Configuration, Grant, Reason, Setting, Stamp
from cotune.worker.core.round import Round, Send, Sequel, Work, commit_of
from cotune.worker.core.round_messages import Committed, Cut, Ready, TreeMessage
from cotune.worker.core.round_pair import RoundPair
from rigs.explorer.exhaustive import Catalogue


def version(number: int) -> Configuration:
    """Version n is in force in step n; the ceiling falls and rises in turn."""
    grant = Grant(ceiling=1 + number % 2, floor=0)
    return Configuration("job", 1, number, number, Setting(number, 1), grant, Reason("", ""))


def switch_every_step(vote: Ready) -> Sequel:
    return Sequel(version(vote.stamp.step + 1), snapshot=False)


def conclude(held: Ready) -> Committed:
    """Its offer tells which attempt the pod committed."""
    return replace(commit_of(held, switch_every_step(held)), offer=bytes([held.stamp.attempt]))


class Voter:
    def __init__(
        self,
        kind: type[Round],
        rank: int,
        parents: Sequence[int | None],
        heads: Sequence[int],
        one_trip: Sequence[int],
    ) -> None:
        children = [child for child, parent in enumerate(parents) if parent == rank]
        self.rank, self._one_trip = rank, one_trip
        far, decide = heads if rank in heads else (), None if rank else switch_every_step
        with mock.patch("cotune.worker.core.round_pair.Round", kind):
            self.pair = RoundPair(version(1), parents[rank], children, far, decide, conclude)
        self.round = self.pair.whole
        self.voted: Stamp | None = None
        self.applied: list[Stamp] = []
        self.held_another = False

    @property
    def in_pod(self) -> bool:
        return self.round.stamp.step in self._one_trip

    @property
    def stamp(self) -> Stamp:
        return self.pair.stamp(self.in_pod)

    def vote(self) -> list[Letter]:
        self.voted = self.stamp
        return self._perform(self.pair.ready(Ready(self.voted, digest=0), self.in_pod))

    def object(self) -> list[Letter]:
        return self._perform(self.pair.object_to(self.stamp, "trouble", self.in_pod))

    def cut(self) -> list[Letter]:
        following = version(self.round.stamp.version + 1)
        return self._perform(self.round.cut(Cut(following.version, following.grant)))

    def receive(self, letter: Letter) -> list[Letter]:
        return self._perform(self.pair.receive(letter.sender, letter.message))

    def relink(self, peer: int) -> list[Letter]:
        return self._perform(self.pair.relink(peer))

    def _perform(self, work: Work) -> list[Letter]:
        for commit in (each for each in work if isinstance(each, Committed)):
            self.applied.append(stamp := commit.stamp)
            made = replace(stamp, attempt=commit.offer[0]) if commit.offer else stamp
            self.held_another |= made != self.voted
        sends = [each for each in work if isinstance(each, Send)]
        return [Letter(self.rank, peer, send.message) for send in sends for peer in send.peers]


class Letter(NamedTuple):
    sender: int
    receiver: int
    message: TreeMessage


class State(NamedTuple):
    voters: tuple[int, ...]
    in_flight: frozenset[int]
    # (rank, peer): that end has yet to notice its new connection, and sends nothing over it.
    down: frozenset[tuple[int, int]]
    faults_left: int


class RoundModel:
    """`parents` gives the vote tree. A fault is an objection, a repeated message or a reset.

    In the steps of `one_trip`, the pod under each of `heads` votes by itself. Parcels are taken to
    arrive, so a worker holds such a step's result once all have begun that step.
    """

    def __init__(
        self,
        parents: Sequence[int | None],
        steps: int,
        faults: int,
        kind: type[Round] = Round,
        heads: Sequence[int] = (),
        one_trip: Sequence[int] = (),
    ) -> None:
        self._parents, self._steps = parents, steps
        self._catalogue = Catalogue()
        self._values = self._catalogue.values
        ranks = range(len(parents))
        layout = parents, heads, one_trip
        voters = tuple(self._catalogue.machine(Voter, kind, rank, *layout) for rank in ranks)
        self.initial = State(voters, frozenset(), frozenset(), faults)

    def moves(self, state: State) -> Iterator[tuple[str, State]]:
        yield from self._progress(state)
        if state.faults_left:
            yield from self._faults(state._replace(faults_left=state.faults_left - 1))

    def fault(self, state: State) -> str | None:
        voters = [self._values[number] for number in state.voters]
        longest = max((voter.applied for voter in voters), key=len)
        for voter in voters:
            stamp = voter.round.stamp
            if voter.applied != longest[: len(voter.applied)]:
                return f"rank {voter.rank} applied other rounds than its peers"
            if voter.held_another:
                return f"rank {voter.rank} applied a result of another attempt"
            if stamp.version != max(stamp.step, 1):
                return f"rank {voter.rank} runs step {stamp.step} under version {stamp.version}"
            if voter.round.obeyed.grant.ceiling > version(stamp.version).grant.ceiling:
                return f"rank {voter.rank} obeys a raise ahead of its step"
        finished = all(voter.round.stamp.step > self._steps for voter in voters)
        if not finished and not any(self._progress(state, cuts=False)):
            return "the job hangs"
        return None

    def _progress(self, state: State, cuts: bool = True) -> Iterator[tuple[str, State]]:
        voters = [self._values[number] for number in state.voters]
        slowest = min(voter.stamp.step for voter in voters)
        for rank, voter in enumerate(voters):
            last = min(self._steps, slowest) if voter.in_pod else self._steps
            if voter.stamp.step <= last and voter.voted != voter.stamp:
                yield f"{rank} votes", self._call(state, rank, "vote")
        if cuts:
            yield "the lead hears of a cut", self._call(state, 0, "cut")
        for number in state.in_flight:
            yield self._deliver(state._replace(in_flight=state.in_flight - {number}), number)
        for rank, peer in state.down:
            up = state._replace(down=state.down - {(rank, peer)})
            peer_number = self._catalogue.number(peer)
            yield f"{rank} relinks to {peer}", self._call(up, rank, "relink", peer_number)

    def _faults(self, state: State) -> Iterator[tuple[str, State]]:
        for number in state.in_flight:
            yield self._deliver(state, number)
        for rank, parent in enumerate(self._parents):
            yield f"{rank} objects", self._call(state, rank, "object")
            if parent is not None:
                ends = {(rank, parent), (parent, rank)}
                kept = frozenset(
                    each for each in state.in_flight if self._values[each][:2] not in ends
                )
                yield (
                    f"{rank}'s link resets",
                    state._replace(in_flight=kept, down=state.down | ends),
                )

    def _deliver(self, state: State, number: int) -> tuple[str, State]:
        sender, receiver, message = self._values[number]
        if (receiver, sender) in state.down:  # A connection is noticed before it is read.
            state = state._replace(down=state.down - {(receiver, sender)})
            state = self._call(state, receiver, "relink", self._catalogue.number(sender))
        move = f"{receiver} hears {type(message).__name__} from {sender}"
        return move, self._call(state, receiver, "receive", number)

    def _call(self, state: State, rank: int, method: str, *arguments: int) -> State:
        voter, letters = self._catalogue.call(state.voters[rank], method, *arguments)
        sent = (each for each in letters if self._values[each][:2] not in state.down)
        voters = (*state.voters[:rank], voter, *state.voters[rank + 1 :])
        return state._replace(voters=voters, in_flight=state.in_flight.union(sent))
