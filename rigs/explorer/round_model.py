"""Every order of votes, verdicts, aborts, repeats and resets, with a switch at every step."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from cotune.core.configuration import Configuration, Grant, Reason, Setting, Stamp
from cotune.worker.core.round import Round, Send, Sequel, Work
from cotune.worker.core.round_messages import Committed, Cut, Ready, TreeMessage
from rigs.explorer.exhaustive import Catalogue


def version(number: int) -> Configuration:
    """Version n is in force in step n; the ceiling falls and rises in turn."""
    grant = Grant(ceiling=1 + number % 2, floor=0)
    return Configuration("job", 1, number, number, Setting(number, 1), grant, Reason("", ""))


def switch_every_step(vote: Ready) -> Sequel:
    return Sequel(version(vote.stamp.step + 1), snapshot=False)


class Voter:
    def __init__(self, kind: type[Round], rank: int, parents: Sequence[int | None]) -> None:
        children = [child for child, parent in enumerate(parents) if parent == rank]
        self.rank = rank
        self.round = kind(version(1), parents[rank], children, None if rank else switch_every_step)
        self.voted: Stamp | None = None
        # For each step: the stamp that it held a result of, and the stamp that was committed.
        self.applied: list[tuple[Stamp | None, Stamp]] = []

    def vote(self) -> list[Letter]:
        self.voted = self.round.stamp
        return self._perform(self.round.ready(Ready(self.voted, digest=0)))

    def object(self) -> list[Letter]:
        return self._perform(self.round.object_to(self.round.stamp, "trouble"))

    def cut(self) -> list[Letter]:
        following = version(self.round.stamp.version + 1)
        return self._perform(self.round.cut(Cut(following.version, following.grant)))

    def receive(self, letter: Letter) -> list[Letter]:
        return self._perform(self.round.receive(letter.sender, letter.message))

    def relink(self, peer: int) -> list[Letter]:
        return self._perform(self.round.relink(peer))

    def _perform(self, work: Work) -> list[Letter]:
        self.applied += [(self.voted, each.stamp) for each in work if isinstance(each, Committed)]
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
    """`parents` gives the vote tree. A fault is an objection, a repeated message or a reset."""

    def __init__(
        self, parents: Sequence[int | None], steps: int, faults: int, kind: type[Round] = Round
    ) -> None:
        self._parents, self._steps = parents, steps
        self._catalogue = Catalogue()
        self._values = self._catalogue.values
        ranks = range(len(parents))
        voters = tuple(self._catalogue.machine(Voter, kind, rank, parents) for rank in ranks)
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
            if any(held != committed for held, committed in voter.applied):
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
        for rank, number in enumerate(state.voters):
            stamp = self._values[number].round.stamp
            if stamp.step <= self._steps and self._values[number].voted != stamp:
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
