"""A summed step in one trip: a pod's ballot crosses the spine right behind its last payload."""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from cotune.codecs.interface import Payload
from cotune.collective import Attempt
from cotune.collective.core.plan import Plan
from cotune.core.configuration import Stamp
from cotune.core.labels import Kind, Label
from cotune.worker.core import ballots
from cotune.worker.core.crossing import Parcel
from cotune.worker.core.round import Decide, combine
from cotune.worker.core.round_messages import Ballot, Committed, Ready
from cotune.worker.parcels import Parcels


class Trip:
    """Lasts one step, through all of its pod's attempts. It is their `Courier`."""

    def __init__(self, parcels: Parcels, plan: Plan, rank: int, stamp: Stamp) -> None:
        self._parcels, self._plan, self._rank, self._stamp = parcels, plan, rank, stamp
        # Of all workers, on a head that has counted the ballots.
        self.vote: Ready | None = None

    def send(self, label: Label, payload: Payload) -> Payload:
        return self._parcels.send(Parcel(self._stamp, label, memoryview(payload).cast("B")))

    async def receive(self, label: Label) -> Payload:
        return (await self._parcels.wait_for(self._stamp, label)).payload

    async def cast(
        self,
        own: Ready,
        attempt: Attempt | None,
        decide: Decide | None,
        may_vote: Callable[[], Awaitable[None]],
    ) -> None:
        """On a head it returns once the ballots are counted.

        The vote waits for any attempt's payloads to leave, which costs no time. So it can tell how
        they fared, and the lead decides on the next configuration as late as it can.
        """
        rank, pod = self._rank, self._plan.pod(self._rank)
        transfer = await attempt.departed() if attempt else None
        await may_vote()
        votes = [replace(own, transfers=(transfer,)) if transfer else own]
        votes += [(await self._ballot_of(child)).vote for child in pod.children(rank, 0)]
        ballot, parent = Ballot(combine(votes)), pod.parent(rank, 0)
        if not (packed := ballots.pack(ballot, decide)):
            return
        for taker in self._plan.counterparts(rank) if parent is None else (parent,):
            self.send(Label(Kind.VOTE, rank, taker), packed)
        if parent is None:
            heads, ballot = [it.head for it in self._plan.pods.values()], ballots.unpack(packed)
            cast = [ballot if head == rank else await self._ballot_of(head) for head in heads]
            self._commit, self.vote = ballots.count(cast)

    def conclude(self, held: Ready, troubled: bool) -> Committed:
        """`held`: all of this pod hold the result. Every pod's is the same, and so is as finite."""
        assert self.vote
        attempt = max(held.stamp.attempt, troubled)
        self.vote = replace(
            self.vote,
            stamp=replace(held.stamp, attempt=attempt),
            result_finite=held.result_finite,
            codec_s=held.codec_s,
            usage=held.usage,
            compute_and_spine_s=held.compute_and_spine_s,
        )
        return replace(self._commit, stamp=held.stamp, result_finite=held.result_finite)

    async def _ballot_of(self, voter: int) -> Ballot:
        return ballots.unpack(await self.receive(Label(Kind.VOTE, voter, self._rank)))
