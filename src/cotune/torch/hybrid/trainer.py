"""The step loop's trainer, where each worker of a pod holds a slice of the state."""

import asyncio
from collections.abc import Callable, Sequence
from typing import Any, NoReturn, TypeVar

import numpy as np
from msgspec.structs import replace

from cotune.core.configuration import Configuration
from cotune.core.errors import InputError, Unsound
from cotune.torch.boundary import StepBoundary
from cotune.torch.engines.posting import Compute, PostingTrainer
from cotune.torch.hybrid.lockstep import Lockstep
from cotune.torch.hybrid.pod import ShardedPod
from cotune.torch.learner import Learner
from cotune.torch.update.tally import DIGITS, digits_agree, spread
from cotune.worker.placement import Placement
from cotune.worker.trainer import Applied, Blob, Commit, Contribution, Fetch, Snapshot

T = TypeVar("T")

# In place of the hash of the weights, which no worker has. The tally compares those of the shards.
_OF_SHARDS = 1


class SlicedTrainer(PostingTrainer):
    """A checkpoint's first shard has all that is not sharded. Each place's slice follows it."""

    def __init__(
        self,
        learner: Learner[Any],
        placement: Placement,
        boundary: StepBoundary,
        pod: ShardedPod,
        fail: Callable[[Exception], None],
    ) -> None:
        super().__init__(learner, placement.pod, boundary)
        self._sharded, self._lockstep = pod, Lockstep(pod.twin(), fail)
        self.leave = self._lockstep.leave
        self.join_machine = lambda machine: None  # The script has sharded the work by itself.
        self.slices, self.pod_shards = pod.size, learner.gradients.pod_shards
        self._shared_shards, self.shards = 1, pod.size + 2
        boundary.shards = 1
        self._turn, self._own_digest = (0, 0), 0
        self._meeting: asyncio.Future[bool] | None = None

    def close(self) -> None:
        self._lockstep.close()

    async def accumulate(
        self, step: int, configuration: Configuration, ready: Callable[[int], None]
    ) -> Contribution:
        if self._turn[0] != configuration.generation:
            self._require_groups_in_pods()
        request = Compute(configuration.setting, self._assignment, ready, asyncio.Future(), True)
        self._turn = configuration.generation, 2 * step + 1
        self._meeting = self._lockstep.meet(configuration.generation, 2 * step)
        self._meeting.add_done_callback(
            lambda met: self.requests.put(request) if met.result() else None
        )
        own = await request.answer
        hashes = np.zeros((self.pod_shards, 2 * DIGITS), np.float32)
        hashes[self._learner.rank % self.pod_shards] = spread(self._own_digest)
        return replace(own, tally=np.append(own.tally, hashes))

    async def apply(self, commit: Commit) -> Applied:
        tally, hashes = np.split(commit.tally, [-2 * DIGITS * self.pod_shards])
        replicas = (len(commit.ranks) or self._learner.workers) // self.pod_shards
        if not all(digits_agree(it, replicas) for it in hashes.reshape(self.pod_shards, -1)):
            raise Unsound(
                f"the pods' weights differ after step {self._learner.state.progress.step}"
            )
        if not await self._lockstep.meet(*self._turn):
            _end_generation()
        applied = await super().apply(replace(commit, tally=tally))
        before = 0 if self._sharded.shards_model else applied.digest_before
        return replace(applied, digest=self._told(applied.digest), digest_before=before)

    async def lend(self, shard: int, apart: bool) -> Sequence[Blob]:
        return [await self.snapshot(shard)] if shard else await super().lend(0, apart)

    def claim_snapshot(self) -> Snapshot | None:
        """This worker makes only the slice of its own place."""
        if not (taken := super().claim_snapshot()):
            return None
        first, own = taken.shards
        digest = _OF_SHARDS if self._sharded.shards_model else taken.digest
        return replace(taken, digest=digest, shards=[first, *[own] * self.slices])

    def take_loaded_digest(self) -> int:
        return 0 if self._sharded.shards_model else super().take_loaded_digest()

    async def restore(self, fetch: Fetch | None, shards: int) -> int:
        if fetch is None:  # The hashes then differ, and so all pods take the lead's weights.
            return await super().restore(None, shards)
        return self._told(await super().restore(fetch, shards))

    async def resume(self) -> int:
        return self._told(await super().resume())

    async def adopt_start(self, offer: bytes) -> int:
        return self._told(await super().adopt_start(offer))

    def _told(self, digest: int) -> int:
        self._own_digest = digest
        return _OF_SHARDS if self._sharded.shards_model else digest

    async def _call(self, work: Callable[[], T], *options: Any, **named: Any) -> T:
        """A pass that the pod has agreed on comes first, even if its generation has ended."""
        if self._meeting:
            await asyncio.shield(self._meeting)
            await asyncio.sleep(0)
        return await super()._call(work, *options, **named)

    def _require_groups_in_pods(self) -> None:
        """Its collectives are neither paced nor encrypted."""
        pods, ranks = self._assignment.pods, self._sharded.ranks
        here = [rank for rank, pod in enumerate(pods) if pod == self._pod]
        if not set(ranks) <= set(here) or (self.pod_shards > 1 and ranks != here):
            raise InputError(
                f"the ranks {ranks} shard the job together, but pod {self._pod} has the ranks "
                f"{here}: make each pod one group"
            )


def _end_generation() -> NoReturn:
    """Another worker of the pod has left it unapplied, so this one does too."""
    raise asyncio.CancelledError
