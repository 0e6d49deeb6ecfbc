"""What the step loop asks of whatever trains."""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Protocol, runtime_checkable

from msgspec import Struct

from cotune.codecs.streaming import Piece
from cotune.collective.interface import Arrays, Buffers
from cotune.core.configuration import Configuration
from cotune.core.errors import CotuneError
from cotune.core.gradients import Floats
from cotune.core.harm import Doubt
from cotune.core.jobs import JobSpec
from cotune.core.measurements import Measurement, Signals, Transfer
from cotune.transport.pacer import Pacer
from cotune.worker.core.lanes import places_by_rank
from cotune.worker.core.quotas import landing_shares, pod_shares, share_out

# In place of the step of a bundle that holds a backup.
ANY_STEP = -1

Blob = bytes | memoryview
# Gives a shard by its number. Others may be reading it too.
Fetch = Callable[[int], Awaitable[Blob]]
# Gives a part of each other pod's optimizer, by pod.
FetchOfPods = Callable[[int], Awaitable[Mapping[int, Blob]]]


class Unsavable(CotuneError):
    """This state must not be saved, though a later one may be."""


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
    # It also fills in what a streaming gateway has sent since its last contribution.
    transfer: Transfer | None = None
    # Its micro-batches' size, over the usual one.
    load: float = 1.0
    # Only from the lead. All workers are given it too, whoever's offer they get.
    leads_word: bytes = b""
    # The whole job must hear its tally, though a mirrored step commits on that of the lead's pod.
    # The lead then soon orders a step that is not mirrored. Repeat it until a `Commit` counts it.
    needs_all: bool = False
    # For the twins that predict this rank's gradient. It is seldom other than empty.
    hint: bytes = b""
    # In a mirrored step it stands for other ranks: the one whose `offer` this is, and any whose
    # losses were not finite.
    offers_for: int | None = None
    spoiled_places: tuple[int, ...] = ()


class Assignment(Struct, frozen=True):
    """Who does the steps that follow."""

    # The ranks that take part. The first leads: it alone reports signals, and offers the start.
    participants: tuple[int, ...]
    # Micro-batches an update, by rank. Empty: each rank does the setting's accumulation.
    quotas: tuple[int, ...] = ()
    # By rank, where that is known.
    pods: tuple[int, ...] = ()
    # In place of quotas: the samples in a micro-batch, by rank. Each pod has its usual sum, if it
    # streams.
    sizes: tuple[int, ...] = ()
    # This process came after another had trained.
    is_latecomer: bool = False
    # Under this generation's terms.
    spec: JobSpec | None = None
    # Each pod computes the whole batch. Without it, a step at a mirrored setting is a plain sum.
    mirrors: bool = False
    # To the script it is a summed step. This worker's twin is to predict these ranks' gradients.
    twinned: bool = False
    predicts: tuple[int, ...] = ()
    # In either kind of step, the workers of each lane.
    lanes: tuple[tuple[int, ...], ...] = ()

    def places(self, rank: int) -> tuple[int, ...]:
        """The ranks whose micro-batches it computes and tallies, in order: `quota` of each."""
        return self.lane(rank) if self.mirrors else (rank,)

    def lane(self, rank: int) -> tuple[int, ...]:
        return places_by_rank(self.participants, self.quotas, self.pods, self.lanes)[rank]

    def predictors(self, rank: int) -> list[int]:
        """The other workers that have this rank's place in their lanes."""
        lanes = places_by_rank(self.participants, self.quotas, self.pods, self.lanes)
        return [other for other, lane in lanes.items() if rank in lane and other != rank]

    def quota(self, rank: int, accumulation: int) -> int:
        return self.quotas[rank] if self.quotas else accumulation

    def has_company(self, rank: int) -> bool:
        """Whether another of the group is known to be in its pod."""
        return (
            bool(self.pods)
            and sum(self.pods[it] == self.pods[rank] for it in self.participants) > 1
        )

    def micro_batches(self, accumulation: int) -> int:
        return sum(self.quota(rank, accumulation) for rank in self.participants)

    def landing_shares(self) -> dict[int, float]:
        return landing_shares(self.participants, self.quotas, self.pods)

    def by_pod(self) -> dict[int, float]:
        """Their shares of the batch."""
        return pod_shares(self.participants, self.quotas, self.pods)

    def share(self, accumulation: int) -> float:
        """The batch over the one that the setting names."""
        return sum(self.quotas) / len(self.quotas) / accumulation if self.quotas else 1.0

    def cut(self, accumulation: int, by_pod: bool) -> "Assignment":
        """To a smaller batch. Streaming pods keep their shares, as their pieces land at those."""
        pods = self.pods if by_pod and self.pods else (0,) * len(self.quotas)
        shares = pod_shares(self.participants, self.quotas, pods)
        costs, quotas = {pod: 1 / share for pod, share in shares.items() if share}, dict[int, int]()
        for pod, count in share_out(accumulation * len(pods), costs).items():
            able = (rank for rank, quota in enumerate(self.quotas) if quota and pods[rank] == pod)
            quotas |= share_out(count, dict.fromkeys(able, 1.0))
        return Assignment(self.participants, tuple(quotas.get(it, 0) for it in range(len(pods))))


class Commit(Struct, frozen=True):
    """The lead's verdict on a step; the same on every worker."""

    tally: Floats
    # Ranks whose gradient was not finite. If there are any, the weights stay as they are.
    non_finite_ranks: tuple[int, ...] = ()
    offer: bytes = b""
    # By pod, of its gradient, if this streaming pod has waited to hear those.
    summaries: Mapping[int, bytes] = {}
    leads_word: bytes = b""
    # The workers that the tally is summed over, if not all: in a mirrored step, the lead's pod.
    # `result` and the tally then have each place once, in every pod.
    ranks: tuple[int, ...] = ()
    # Some prediction has failed, in any pod. Word of another pod's may come a step late.
    missed: bool = False

    @classmethod
    def of_one(cls, own: Contribution, non_finite_ranks: tuple[int, ...]) -> "Commit":
        return cls(own.tally, non_finite_ranks, own.offer or b"", leads_word=own.leads_word)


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
    # Of a streamed step: a hash of the pod's own weights, unless this worker is alone there.
    # `digest` is then of the agreed ones.
    pod_digest: int = 0
    # The script has done something that only one model can serve, so the job must stream no more.
    needs_one_model: bool = False
    # Of a streamed step: its learning rate, over the highest that this worker has seen.
    rate_share: float = 1.0
    # Of a summed step: a hash of the weights just before the update, if one was taken.
    digest_before: int = 0
    # All that summed their gradients had the same weights, whatever their scripts had written.
    is_matched: bool = False
    # All that this launch has shown against its lossy settings.
    doubts: tuple[Doubt, ...] = ()
    # Each pass writes to the weights, so a slow worker must keep its micro-batches.
    needs_all_passes: bool = False
    # Why this launch must mirror no more, if it must not.
    no_mirror: str = ""
    # Likewise for twins.
    no_twins: str = ""


class Sending(Struct, frozen=True):
    """What one worker is to code for its streaming pod."""

    pod: int
    # The pod's workers. One that is alone has no `result`, as its gradient is the pod's.
    ranks: tuple[int, ...]
    shards: tuple[int, ...]
    on_time_bits: float
    late_bits: float
    # Matrices go as factors.
    factors: bool = False
    # The bits only stand for a limit on harm, so fewer are sent where factors do as well.
    spares: bool = False
    # No drift adds to the bits.
    is_pinned: bool = False


class Arrivals(Struct, frozen=True):
    """What all pods have sent for a streamed step, or to settle."""

    due: Sequence[Piece]
    # Each pod's weight in the mean.
    shares: Mapping[int, float]
    # This pod's late pieces, which are due at the next step.
    leaving: Sequence[Piece] = ()
    # By pod, the tally that `update` gave there.
    tallies: Mapping[int, Floats] = {}
    # Only their own pods have skipped the step.
    non_finite_ranks: tuple[int, ...] = ()
    offer: bytes = b""
    # The pods' shares of the batch; by default, their weights.
    batch_shares: Mapping[int, float] = {}


class Hooks(Protocol):
    """What a trainer may override. One that inherits from this has none of these needs."""

    # Where a worker has company in its pod, a `PodRound` uses these for `gradient` and `result`.
    paired: Arrays | None = None
    # Set before each summed step. If so, `gradient` may be in bfloat16.
    sums_in_bf16: bool = False
    # Nothing can stand in for a rank's own part. So the job needs every rank, and goes back if
    # one's part lacks a step.
    has_rank_state: bool = False
    # It calls this in the step loop, if it has a `backup` that should not wait for its vote.
    on_backup: Callable[[], object] = bool
    # Why its last `predictions` lacked a rank, or why it can make none.
    no_twin: str = ""
    # Not all pods have said that their predictions of the last twinned step held.
    may_have_missed: bool = False

    @property
    def noise_share(self) -> float:
        """What the next step can bear, of the noise that the safe bound allows."""
        return 1.0

    @property
    def first_data(self) -> int:
        """What all workers must have alike as a job begins, for some to rest; 0 if unknown."""
        return 0

    @property
    def resizable(self) -> int:
        """The samples in a micro-batch, while a `Assignment` may have other `sizes`; else 0."""
        return 0

    def backup(self) -> bytes | None:
        """A part with which a replacement could go on with this rank's data and sums.

        It is asked for before each vote, and is None if the last one given would still do.
        """
        return None

    def settings(self) -> str:
        """What all workers of one launch must have alike, though another launch need not."""
        return ""

    async def predictions(self, hints: Mapping[int, bytes]) -> Mapping[int, Floats]:
        """By rank of `Assignment.predicts`, and given its `hint`: what its `gradient` should be.

        One that has not come in good time is left out. They are read until the step ends.
        """
        return {}


class Trainer(Buffers, Hooks, Protocol):
    """Called on the worker's event loop, one method at a time.

    `gradient` is this worker's sum over its micro-batches. The exchange only reads it, so an
    aborted round is redone from it without computing again.

    Any call but `apply`, `update`, `land` and `settle` may be cancelled when the generation ends;
    `resume` or `restore` is then the next.
    """

    # How many objects a checkpoint has.
    shards: int
    # Any rank can do any micro-batch. If not, there are no quotas, and the job needs every rank.
    elastic: bool

    def assign(self, assignment: Assignment) -> None:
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

    async def restore(self, fetch: Fetch | None, shards: int) -> int:
        """Take up a snapshot, or the very start if `fetch` is None; return the digest.

        Nothing may change until all that is needed has been fetched.
        """


@runtime_checkable
class Streams(Protocol):
    """A trainer that can run a streaming setting, whose step is `accumulate`, `update` and `land`.

    From its first `update` on, the pods are *apart*: each has its own weights and optimizer.
    Digests are then of the agreed weights. A snapshot has those and this pod's optimizer, without
    the update of an aborted step, so the pods must have settled first. Restoring one unites them.
    """

    async def update(self, commit: Commit, sending: Sending) -> tuple[Contribution, list[Piece]]:
        """Update the pod's weights from its sum, and code them.

        The contribution is the pod's, and the same on all its workers. If the step is aborted, and
        no pod has landed it, `adopt_start` takes the update back.
        """

    async def land(self, arrivals: Arrivals) -> Applied: ...

    async def send_rest(self, sending: Sending) -> list[Piece]:
        """Code all of the pod's distance. The late pieces in flight will never land."""

    async def settle(self, arrivals: Arrivals) -> int:
        """Land those, and take the agreed weights for the pod's own; return the digest.

        Any update of an aborted step is taken back, and that step is done anew.
        """

    async def lend(self, shard: int, apart: bool) -> Sequence[Blob]:
        """A shard in parts, which last only until the state changes.

        While pods are `apart`, it has all that a worker needs to stream on in this one's place.
        It lacks the update of an aborted step.
        """

    def keep_optimizer(self, is_so: bool) -> None:
        """Whether the next `restore` leaves the optimizer's committed state as it is."""

    async def agreed_digests(self) -> set[int]:
        """Of each set of weights in a `snapshot`: the script's, and any that those average."""


@runtime_checkable
class HasPodShard(Protocol):
    """A trainer whose pods, while they are apart, each hold state that a checkpoint needs.

    One pod makes the usual shards, and each other adds one. Those come before the last, by pod.
    """

    async def snapshot_apart(self, shard: int) -> bytes:
        """As `snapshot`, once the pods have settled. From `shards` on, it is this pod's own."""

    def stay_apart(self, is_so: bool) -> None:
        """Whether the next `restore` may leave the pods with different optimizers."""

    async def unlanded_update(self, sent: Sequence[Piece]) -> bytes:
        """What this pod would hold alone had the aborted step landed, with `sent`; or empty."""

    def keep_stashed(self, shards: Sequence[bytes], update: bytes) -> None:
        """Unless there are no `shards`, the next `restore` is of another pod's later state.

        This pod's optimizer and distance are then taken from these, which are its own stash. That
        lacks a settling; or a landing, if it comes with its `unlanded_update`.
        """


@runtime_checkable
class Unites(Protocol):
    """A trainer whose pods go back to one model with the mean of their optimizers."""

    async def lend_optimizer(self, part: int) -> Sequence[Blob]:
        """One of `shards` parts of this pod's. It lasts only until the state changes."""

    async def lend_united(
        self, fetch: FetchOfPods, snapshot: "Snapshot | None"
    ) -> list[Sequence[Blob]]:
        """All shared shards, or the `snapshot`'s, with that mean. This worker keeps its own."""


@runtime_checkable
class TakesRoom(Protocol):
    # About how much `restore` will fetch.
    state_bytes: int
    # Set once the job has one, after which `restore` always has something to fetch.
    has_checkpoint: bool

    async def ready_to_join(self) -> None:
        """Do now what the others would otherwise wait for."""

    async def lend_snapshot(self, shards: Sequence[int], apart: bool) -> dict[int, list[Blob]]:
        """As `snapshot` or `snapshot_apart`, in parts that last only until the state changes."""


@runtime_checkable
class SendsAside(Protocol):
    def follow(self, pods: Sequence[int], pacer: Pacer | None) -> None:
        """Its script has sockets of its own. `pods` is by rank, and only a gateway has a pacer."""


@runtime_checkable
class ShowsSteps(Protocol):
    def measured(self, step: Measurement) -> None:
        """Only the lead's trainer hears this, once it has applied the step."""


@runtime_checkable
class SharesWeights(Protocol):
    """A trainer whose workers may begin with different weights, and then take one rank's.

    That is the first of its `Assignment`. A `restore` from nothing then gives the adopted weights.
    """

    async def offer_start(self) -> bytes | None:
        """What all workers must hold besides the weights that are trained, as in `Contribution`."""

    async def adopt_start(self, offer: bytes) -> int:
        """Take that up; return the digest."""

    async def offer_weights(self) -> None:
        """Fill `gradient` with the weights on that rank, and with zeros elsewhere."""

    async def adopt_weights(self) -> None:
        """Take the weights from `result`."""


@runtime_checkable
class HasOwnPart(Protocol):
    """A trainer with state that differs by rank. Its last shard is a bundle of the ranks' parts."""

    # Of the last `own_part`: as a checkpoint counts, and as the script does.
    part_step: int
    own_step: int

    async def own_part(self) -> bytes:
        """This rank's, after the last applied step. It must fit in one message."""

    def bundle(self, step: int, parts: Mapping[int, bytes]) -> bytes:
        """The last shard, from parts by rank. `restore` must do without any that are left out."""

    def bundle_all(self, part_step: int, parts: Mapping[int, bytes]) -> bytes:
        """The same for a checkpoint, from all the parts that there are. It refuses any misfit."""

    def part_in(self, last_shard: bytes, rank: int) -> bytes:
        """A bundle of what that has of a rank's own, to `restore` beside the rest; or empty."""


@runtime_checkable
class HasSlices(Protocol):
    """A trainer whose workers each hold a slice of the state, as in `worker.core.slices`."""

    slices: int

    def leave(self, generation: int) -> None:
        """This worker does no more of that generation's steps."""


@runtime_checkable
class HasRecipe(Protocol):
    """A trainer that refuses another script's checkpoint. Neither call waits for the script."""

    def recipe(self) -> bytes:
        """What another launch must fit, to go on from this one's steps."""

    def vet(self, recipe: bytes) -> None:
        """Raises an `InputError` if `restore` would refuse that launch's checkpoint."""


@runtime_checkable
class ChecksState(Protocol):
    """A trainer that knows what its shards mean."""

    async def vouch(self) -> None:
        """Before its state is stored. Raises `Unsavable` if what it is to store has gone bad."""

    def go_back_to(self, moment: int) -> None:
        """Unless that is 0, the next `restore` is of 0.5.1's stashes, from before that hook."""

    def layout_of(self, shard: Blob) -> str:
        """The same for shards that fit together; empty for those that fit any."""

    def check_loadable(self, shards: Sequence[Blob]) -> int:
        """From any thread: how many workers saved them, or 0. Raises if none could load them."""


class Snapshot(Struct, frozen=True):
    """The bytes of a rank's last step, as its script's thread has copied them at a boundary."""

    # Among those that this rank has taken since the step, from 1.
    number: int
    # A launch that begins from it runs again what the script has run since.
    is_repeated: bool
    # As `resume`, `agreed_digests` and `vouch` would have given them.
    digest: int
    digests: set[int]
    objection: str
    # As `snapshot` would have, but for the last.
    shards: Sequence[Sequence[Blob]]
    own_part: bytes = b""
    # The streaming pods, which have not settled for it; and its shards as `snapshot_apart` and
    # `lend` would have given them. The first kind ends with this pod's own.
    pods: tuple[int, ...] = ()
    shards_apart: Sequence[Sequence[Blob]] = ()
    lent: Sequence[Sequence[Blob]] = ()


@runtime_checkable
class TakesSnapshots(Protocol):
    """A trainer whose script may be busy. Only `take_snapshot` waits for that."""

    # The script has left its loop, and answers nothing more; or it is here to answer.
    has_left: bool
    is_serving: bool
    # Set before the job's last save, and until the next `resume`.
    is_ending: bool

    @property
    def can_be_left_out(self) -> bool:
        """With no snapshot, it can still give its own part, while other ranks give the rest."""

    def claim_snapshot(self) -> Snapshot | None:
        """The newest, until the next step is applied or another state is taken up."""

    async def take_snapshot(self) -> Snapshot: ...

    def take_loaded_digest(self) -> int:
        """Of what was restored, if a landing or an evaluation has followed. Else 0."""

    def drop_snapshot(self) -> None:
        """All ranks have gone past it."""

    def part_without_script(self, snapshot: Snapshot | None) -> bytes:
        """In place of `own_part`. With None, it has the generators of the commit, or is empty."""


def is_in_step(trainer: Trainer) -> bool:
    """Whether its script has begun a step's micro-batches and not ended them, if it can tell."""
    return getattr(trainer, "is_in_step", False)
