"""Derives a step's commit from the pods' ballots, alike wherever they are all held."""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from cotune.core.errors import WeightsDiffer
from cotune.worker.core.round import Decide, Sequel, combine, commit_of
from cotune.worker.core.round_messages import Ballot, Committed, Ready

# From a pod whose script has written to the weights. They may differ until the pods unite.
NO_DIGEST = 0

_encode = msgspec.msgpack.Encoder().encode
unpack = msgspec.msgpack.Decoder(Ballot).decode


def pack(ballot: Ballot, decide: Decide | None = None) -> bytes | None:
    """The lead's also says what follows the step. It gives none if the generation has ended."""
    if not decide:
        return _encode(ballot)
    if isinstance(sequel := decide(ballot.vote), Sequel):
        return _encode(replace(ballot, sequel=commit_of(Ready(ballot.vote.stamp, 0), sequel)))
    return None


def count(ballots: Sequence[Ballot]) -> tuple[Committed, Ready]:
    """Also returns the vote of all workers. Give them in the order of the pods."""
    (sequel,) = (ballot.sequel for ballot in ballots if ballot.sequel)
    vote = combine([ballot.vote for ballot in ballots])
    if vote.digest is None and all(ballot.vote.digest != NO_DIGEST for ballot in ballots):
        raise WeightsDiffer(f"the workers' weights differ after step {vote.stamp.step - 1}")
    offer = vote.offer[1] if vote.offer else b""
    commit = replace(sequel, tally=vote.tally, non_finite_ranks=vote.non_finite_ranks, offer=offer)
    return replace(commit, leads_word=vote.leads_word), vote
