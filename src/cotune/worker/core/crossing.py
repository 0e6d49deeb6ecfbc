"""Takes what each pod says of a step to the workers that need it, in one trip.

A parcel never changes, and each worker keeps it until all must have it. So one that a link has lost
is sent again, nothing is ever aborted, and every worker that holds a step's parcels derives the
same commit from them. No verdict has to come back over the spine.
"""

from functools import cache, partial
from typing import NamedTuple

from cotune.collective.core.plan import Plan
from cotune.core.configuration import Stamp
from cotune.core.labels import Kind, Label

Payload = bytes | memoryview


class Parcel(NamedTuple):
    stamp: Stamp
    # If it is streamed, it is for all workers: its origin is a pod, and its chunk a shard.
    label: Label
    payload: Payload

    @property
    def due(self) -> int:
        """The step whose commit needs it."""
        return self.stamp.step + (self.label.kind is Kind.LATE)


Post = list[tuple[int, Parcel]]


class Crossing:
    """Each call returns the parcels to send, and to whom."""

    def __init__(self, plan: Plan, rank: int, step: int) -> None:
        self._plan, self._rank, self._step = plan, rank, step
        self._pod, self._streamed_takers = plan.pod_of[rank], cache(partial(plan.takers, rank))
        self._held: dict[tuple[Stamp, Label], Parcel] = {}
        # Those that are held, and must not go to these peers yet.
        self._delayed: Post = []
        # By pod, the step that it is known to have reached, and this worker too.
        self._reached: dict[int, int] = {}
        # Other pods may be so many more steps behind, as they follow mirrored ones.
        self._lag = 0

    def add(self, parcel: Parcel) -> Post:
        key = parcel.stamp, parcel.label
        if key in self._held or parcel.due < self._step - self._lag:
            return []
        self._held[key] = parcel
        if not parcel.label.kind.is_streamed:
            self._note_step(self._plan.pod_of[parcel.label.origin], parcel.stamp.step)
        for peer in self._takers(parcel):
            self._delayed.append((peer, parcel))
        return self._release()

    def move_to(self, step: int, lag: int = 0) -> Post:
        """The step before has committed. That took all workers' votes, but for `lag` steps."""
        self._step, self._lag = step, lag
        self._held = {key: it for key, it in self._held.items() if it.due >= step - 1 - lag}
        self._note_step(self._pod, step)
        return self._release()

    def relink(self, peer: int) -> Post:
        delayed = [parcel for taker, parcel in self._delayed if taker == peer]
        owed = (held for held in self._held.values() if peer in self._takers(held))
        return [(peer, held) for held in owed if not any(held is each for each in delayed)]

    def get(self, stamp: Stamp, label: Label) -> Parcel | None:
        return self._held.get((stamp, label))

    def copy_own(self) -> None:
        """Those that this worker has sent may be views of its gradient."""
        own = (it for it in self._held.values() if it.label.origin == self._rank)
        self._held |= {it[:2]: it._replace(payload=bytes(it.payload)) for it in own}

    def clear(self) -> None:
        self._held, self._delayed = {}, []

    def _takers(self, parcel: Parcel) -> tuple[int, ...]:
        kind, origin, target, chunk = parcel.label
        if kind.is_streamed:
            return self._streamed_takers(origin, chunk)
        return () if target == self._rank else (self._plan.next_hop(self._rank, target, chunk),)

    def _note_step(self, pod: int, step: int) -> None:
        """A pod that has committed a summed step needs none of its parcels again."""
        step, pod_of = min(step, self._step), self._plan.pod_of
        if step > self._reached.get(pod, 0):
            self._reached[pod] = step
            self._held = {
                (stamp, label): held
                for (stamp, label), held in self._held.items()
                if label.kind.is_streamed or stamp.step >= step or pod_of[label.target] != pod
            }

    def _release(self) -> Post:
        post: Post = []
        delayed, self._delayed = self._delayed, []
        for peer, parcel in delayed:
            (self._delayed if self._must_wait(peer, parcel) else post).append((peer, parcel))
        if len(post) > 1:
            post.sort(key=lambda each: (each[1].stamp, each[1].label.kind))
        return post

    def _must_wait(self, peer: int, parcel: Parcel) -> bool:
        """A step's parcels go behind those of the step before, and late bits behind the others."""
        if parcel.stamp.step != self._step:
            return parcel.stamp.step > self._step
        if parcel.label.kind is not Kind.LATE or self._plan.pod_of[peer] == self._pod:
            return False
        if len(self._plan.pods[self._pod].ranks) == 1:  # It adds them in order.
            return False
        shards = (n for n in range(self._plan.shards) if self._plan.gateway(peer, n) == peer)
        labels = (Label(Kind.ON_TIME, self._pod, 0, shard) for shard in shards)
        return not all((parcel.stamp, label) in self._held for label in labels)
