"""What the step loop asks of whatever trains."""

from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import Protocol, runtime_checkable

from msgspec import Struct

from cotune.collective.interface import Buffers
from cotune.core.configuration import Configuration
from cotune.core.gradients import Floats
from cotune.core.measurements import Signals

# In place of the step of a bundle that holds a keepsake.
ANY_STEP = -1


class Contribution(Struct, frozen=True):
    """One worker's part of a step, besides its gradient."""

    # A short vector, summed over workers with no codec: counts, losses, statistics.
    tally: Floats
    # False makes every worker skip the step.
    finite: bool
    compute_s: float
    # All workers are given that of the lowest rank that has one.
    offer: bytes | None = None
    # Seconds for one micro-batch. The step loop fills it in, in a timed step.
    pace: float = 0.0


class Shift(Struct, frozen=True):
    """Who does the steps that follow."""

    # The ranks that take part. The first leads: it alone reports signals, and offers the start.
    crew: tuple[int, ...]
    # Micro-batches an update, by rank. Empty: each rank does the setting's accumulation.
    quotas: tuple[int, ...] = ()

    def quota(self, rank: int, accumulation: int) -> int:
        return self.quotas[rank] if self.quotas else accumulation

    def part_of(self, ranks: Iterable[int], accumulation: int) -> float:
        """These ranks' share of a step's micro-batches."""
        whole = sum(self.quota(rank, accumulation) for rank in self.crew)
        return sum(self.quota(rank, accumulation) for rank in ranks) / whole

    def share(self, accumulation: int) -> float:
        """The batch over the one that the setting names."""
        return sum(self.quotas) / len(self.quotas) / accumulation if self.quotas else 1.0


class Commit(Struct, frozen=True):
    """The lead's verdict on a step; the same on every worker."""

    tally: Floats
    # Ranks whose gradient was not finite. If there are any, the weights stay as they are.
    non_finite_ranks: tuple[int, ...] = ()
    offer: bytes = b""
    # Of a local step: the job's round has been committed, and the whole pod holds its `result`.
    crossed: bool = False


class Applied(Struct, frozen=True):
    """What a step did. `digest` and `finished` must be the same on every worker."""

    signals: Signals
    # An unsigned 64-bit hash of the weights after the step. The job stops if workers' differ.
    digest: int
    finished: bool = False
    # The job is at its target loss.
    reached: bool = False
    # Clipping cut a spike, so the codecs are to keep only this share of their residuals.
    residual_share: float = 1.0
    # Local steps have left the pods with different optimizers, and maybe weights. `digest` and
    # snapshots are of the weights that they last agreed on.
    apart: bool = False
    # Some pod could apply none of the local steps whose changes were sent.
    spoiled: bool = False


class PodSeat(Struct, frozen=True):
    """A worker's place for local steps."""

    ranks: tuple[int, ...]
    # In all pods together.
    workers: int
    # It speaks for its pod; and for the job.
    heads: bool
    leads: bool


class Sending(Struct, frozen=True):
    """What crosses the spine while a round's local steps are taken."""

    contribution: Contribution
    # The rung for `gradient`, or None if only the contribution is sent. The same on every worker.
    bits: float | None
    # Whether this pod takes a step meanwhile.
    stepping: bool
    # All workers of a pod hold the same `gradient`.
    alike: bool = False


class Trainer(Buffers, Protocol):
    """Called on the worker's event loop, one method at a time.

    `gradient` is this worker's sum over its micro-batches. The exchange only reads it, so an
    aborted round is redone from it without computing again.

    Any call but `apply` and `merge` may be cancelled when the generation ends; `resume` or
    `restore` is then the next.
    """

    # How many objects a checkpoint has.
    shards: int
    # Any rank can do any micro-batch. If not, there are no quotas, and the job needs every rank.
    elastic: bool

    def assign(self, shift: Shift) -> None:
        """Holds until the next call."""

    async def accumulate(
        self, step: int, configuration: Configuration, ready: Callable[[int], None]
    ) -> Contribution:
        """Fill `gradient`.

        `ready(n)`, from any thread, says that the first n tensors are final, so that the exchange
        can start early. Returning says that all are.
        """

    async def apply(self, commit: Commit) -> Applied:
        """Update the weights from `result`, or skip the step."""

    async def snapshot(self, shard: int) -> bytes:
        """One shard of the state after the last applied step. Any rank can make any shard."""

    async def resume(self) -> int:
        """Drop the step under way, and stand as if the last were restored; return the digest."""

    async def restore(self, fetch: Callable[[int], Awaitable[bytes]] | None, shards: int) -> int:
        """Take up a snapshot, or the very start if `fetch` is None; return the digest.

        Nothing may change until all that is needed has been fetched.
        """


@runtime_checkable
class TakesLocalSteps(Protocol):
    """A trainer that can run a setting with local steps.

    Such a round is `send`; then `accumulate` and `apply_in_pod` for each step; then `merge`. So is
    any round after one that left the pods `apart`, whatever its setting.
    """

    # `accumulate` fills this gradient instead, and gets the sum over its pod.
    in_pod: Buffers

    async def send(self, step: int, configuration: Configuration, seat: PodSeat) -> Sending:
        """Fill `gradient`, and leave it be until `merge`."""

    async def apply_in_pod(self, commit: Commit) -> int | None:
        """After the round's last step, a hash of the pod's own weights; else None."""

    async def merge(self, commit: Commit) -> Applied:
        """Take up `result`."""


@runtime_checkable
class SharesWeights(Protocol):
    """A trainer whose workers may begin with different weights, and then take the lead's."""

    async def offer_start(self) -> bytes | None:
        """What all workers must hold besides the weights that are trained, as in `Contribution`."""

    async def adopt_start(self, offer: bytes) -> int:
        """Take that up; return the digest."""

    async def offer_weights(self) -> None:
        """Fill `gradient` with the weights on the lead, and with zeros elsewhere."""

    async def adopt_weights(self) -> None:
        """Take the weights from `result`."""


@runtime_checkable
class HasOwnPart(Protocol):
    """A trainer with state that differs by rank. Its last shard is a bundle of the ranks' parts."""

    async def own_part(self) -> bytes:
        """This rank's, after the last applied step. It must fit in one message."""

    def keepsake(self) -> bytes | None:
        """Unless elastic: a part with which a replacement could go on with this rank's data.

        It is asked for before each vote, and is None if the last one given would still do.
        """

    def bundle(self, step: int, parts: Mapping[int, bytes]) -> bytes:
        """The last shard, from parts by rank. `restore` must do without any that are left out."""
