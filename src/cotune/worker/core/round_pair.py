"""A worker's votes, in the whole job's tree or only in its own pod's.

A summed step of one trip is voted on, aborted and redone in each pod by itself. All that crosses
the spine is a parcel of `crossing`, so no other pod need know. A head commits for its pod once all
its workers hold the result and it has every pod's ballot, and all heads derive the same commit.
Whichever round commits a step, the other is told to `take` it.
"""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from cotune.core.configuration import Configuration, Stamp
from cotune.worker.core.round import Decide, Round, Send, Work
from cotune.worker.core.round_messages import Aborted, Committed, InPod, Ready, TreeMessage


class RoundPair:
    """`far` are the neighbours in other pods. A head's pod has voted when `conclude` is called."""

    def __init__(
        self,
        configuration: Configuration,
        parent: int | None,
        children: Sequence[int],
        far: Collection[int],
        decide: Decide | None,
        conclude: Decide,
    ) -> None:
        self.whole = Round(configuration, parent, children, decide)
        heads, near = parent is None or parent in far, [it for it in children if it not in far]
        self._pod = Round(
            configuration, None if heads else parent, near, conclude if heads else None
        )

    def stamp(self, in_pod: bool) -> Stamp:
        return (self._pod if in_pod else self.whole).stamp

    def ready(self, vote: Ready, in_pod: bool = False) -> Work:
        if in_pod:
            return self._of_pod(self._pod.ready(vote))
        return self._of_whole(self.whole.ready(vote))

    def object_to(self, stamp: Stamp, why: str, in_pod: bool) -> Work:
        if in_pod:
            return self._of_pod(self._pod.object_to(stamp, why))
        return self._of_whole(self.whole.object_to(stamp, why))

    def recount(self) -> Work:
        return self._of_pod(self._pod.recount())

    def take(self, commit: Committed) -> Work:
        return self._of_whole(self.whole.take(commit))

    def receive(self, peer: int, message: TreeMessage) -> Work:
        if isinstance(message, InPod):
            return self._of_pod(self._pod.receive(peer, message.message))
        return self._of_whole(self.whole.receive(peer, message))

    def relink(self, peer: int) -> Work:
        return self.whole.relink(peer) + self._of_pod(self._pod.relink(peer))

    def _of_whole(self, work: Work) -> Work:
        for commit in [item for item in work if isinstance(item, Committed)]:
            work += self._of_pod(
                [item for item in self._pod.take(commit) if not isinstance(item, Committed)]
            )
        return work

    def _of_pod(self, work: Work) -> Work:
        """Pods differ in their attempts, so the job's commit names none. Grants are the whole's."""
        ours: Work = []
        for item in work:
            match item:
                case Send(peers, message) if peers:
                    ours.append(Send(peers, InPod(message)))  # type: ignore[arg-type]
                case Committed():
                    ours += self.whole.take(replace(item, stamp=self.whole.stamp))
                case Aborted():
                    ours.append(item)
        return ours
