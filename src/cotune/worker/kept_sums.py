"""The sums of steps that send no gradient. A pod keeps its own, for any other that got it wrong."""

from collections.abc import Mapping

from cotune.codecs.interface import Payload
from cotune.collective.core.plan import Plan
from cotune.core.configuration import Stamp
from cotune.core.gradients import Values
from cotune.core.labels import Kind, Label
from cotune.worker.core.crossing import Parcel
from cotune.worker.parcels import Parcels


class KeptSums:
    """Lasts one generation. It is the `Keeper` of each mirrored or twinned attempt."""

    def __init__(self, parcels: Parcels, plan: Plan, rank: int) -> None:
        self._parcels, self._rank, self._pods = parcels, rank, list(plan.pods)
        # By step: its stamp, and by number each chunk that this worker owns, with its owners.
        self._kept: dict[int, tuple[Stamp, dict[int, tuple[tuple[int, ...], Payload]]]] = {}
        self._served: dict[int, int] = {}

    def begin(
        self,
        stamp: Stamp,
        keeps: bool,
        lane: Values | None = None,
        source: int | None = None,
    ) -> None:
        """`source` is the pod whose sum is to stand for this one's."""
        self._stamp, self._keeps, self.lane, self.source = stamp, keeps, lane, source
        self._kept[stamp.step] = stamp, {}

    async def stand(self, chunk: int, owners: tuple[int, ...], total: Payload) -> Payload:
        if self._keeps:
            self._kept[self._stamp.step][1][chunk] = owners, total
        elif self.source is not None:
            label = Label(Kind.POD_SUM, owners[self._pods.index(self.source)], self._rank, chunk)
            return (await self._parcels.wait_for(self._stamp, label)).payload
        return total

    def serve(self, owed: Mapping[int, int]) -> None:
        """By pod, a step whose sum it needs."""
        for pod, step in owed.items() - self._served.items():
            stamp, chunks = self._kept.get(step) or (Stamp(0, 0, 0, 0), {})
            for chunk, (owners, total) in chunks.items():
                label = Label(Kind.POD_SUM, self._rank, owners[self._pods.index(pod)], chunk)
                self._parcels.add(Parcel(stamp, label, memoryview(total).cast("B")))
        self._served = dict(owed)

    def forget(self, before: int) -> None:
        self._kept = {step: kept for step, kept in self._kept.items() if step >= before}
