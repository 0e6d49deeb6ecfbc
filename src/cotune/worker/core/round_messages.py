"""What a job's workers say to each other, besides gradient data."""

from collections.abc import Sequence
from typing import Literal
from zlib import crc32

from msgspec import Struct, field

from cotune.codecs.interface import Usage
from cotune.core.configuration import Configuration, Grant, Packing, Position, Stamp
from cotune.core.entries import Manifest, Shard
from cotune.core.measurements import Measurement, Transfer
from cotune.core.overrides import NO_OVERRIDES, Overrides
from cotune.core.tickets import Address


class Message(Struct, frozen=True, array_like=True, tag=True, omit_defaults=True):
    pass


# Along the vote tree, within one generation.


# In place of a vote's digest, if the script may have yet to write to the weights as others have.
ABSTAINS = -1


class Ready(Message, frozen=True):
    """Up: every worker of the sender's subtree holds the result of this attempt."""

    stamp: Stamp
    # Of the weights before this step; None if they differ within the subtree.
    digest: int | None
    # The subtree's sum, as the bytes of an array.
    tally: bytes = b""
    non_finite_ranks: tuple[int, ...] = ()
    # False if the result is not finite, which finite gradients can cause by overflow.
    result_finite: bool = True
    compute_s: float = 0.0
    codec_s: float = 0.0
    # One for each gateway.
    transfers: tuple[Transfer, ...] = ()
    # The lowest rank of the subtree that has something for all workers, and what it has.
    offer: tuple[int, bytes] | None = None
    # The sum of what `compute_s` is the largest of.
    all_compute_s: float = 0.0
    # The most that one worker spent on its micro-batches and then on waiting for other pods.
    compute_and_spine_s: float = 0.0
    # In a timed step: each rank's seconds for one micro-batch.
    paces: tuple[tuple[int, float], ...] = ()
    # Of the bounded coder, over the chunks that the subtree owns.
    usage: Usage = Usage()
    # As in `Contribution`.
    leads_word: bytes = b""
    # The rank that took `compute_s`.
    slowest: int | None = None
    # In a mirrored step: a hash of the chunks that the subtree owns; and as in `Contribution`.
    sum_hash: int = 0
    needs_all: bool = False


class Objection(Message, frozen=True):
    """Up: this attempt cannot be finished."""

    stamp: Stamp
    why: str


class Orders(Struct, frozen=True, array_like=True, omit_defaults=True):
    """What the lead has the workers do after a step."""

    # Copy the state, for going back to it.
    copy: bool = False
    # Begin no further step, as the generation is about to end.
    last: bool = False
    # For the next step: micro-batches by rank, unless all do the same; and whether it is timed.
    quotas: tuple[int, ...] = ()
    timed: bool = False
    # First give all streaming pods the mean of their weights.
    settle: bool = False
    # Of the next step, in place of the setting's: some pod has updated with this one already.
    accumulation: int = 0
    # In place of quotas: the samples in a micro-batch, by rank.
    sizes: tuple[int, ...] = ()
    # The ranks that upload this step's snapshot, unless any may.
    uploaders: tuple[int, ...] = ()
    # Of the next step's sum.
    packing: Packing = Packing.NONE
    # The next step is mirrored or twinned, if the pods' layouts let them add in one order.
    mirrors: bool = False


class Committed(Message, frozen=True):
    """Down: apply this attempt, then run the next step under `switch_to`, or as before."""

    stamp: Stamp
    tally: bytes
    non_finite_ranks: tuple[int, ...] = ()
    result_finite: bool = True
    switch_to: Configuration | None = None
    snapshot: bool = False
    offer: bytes = b""
    orders: Orders = Orders()
    leads_word: bytes = b""

    @property
    def is_skipped(self) -> bool:
        return bool(self.non_finite_ranks) or not self.result_finite


class Led(Message, frozen=True):
    """From the lead to the other pods' heads: its pod has committed a mirrored step."""

    # Without its offer, unless the other pod may not have the same.
    commit: Committed
    # The first two are as in `Ready`.
    digest: int | None
    sum_hash: int
    offer_hash: int


class Followed(Message, frozen=True):
    """From a head to the lead: its pod's vote on a mirrored step. The rest is as above."""

    step: int
    digest: int | None
    sum_hash: int
    offer_hash: int
    needs_all: bool
    paces: tuple[tuple[int, float], ...] = ()


class Owed(Message, frozen=True):
    """Down a pod's tree: `pod` is to follow this step. In the lead's: and it needs the sum."""

    pod: int
    step: int


class Ballot(Struct, frozen=True, array_like=True):
    """A pod's vote, which crosses the spine with its payloads or its streamed pieces."""

    vote: Ready
    # If it streams: by the clock of the pod's head; and as in its `BitRate`.
    sent_at: float = 0.0
    strain: float = 0.0
    # From the lead's pod: the commit, but for what the other pods' votes add to it.
    sequel: Committed | None = None


class Aborted(Message, frozen=True):
    """Down: this attempt and all before it are void; redo the round."""

    stamp: Stamp
    why: str


class InPod(Message, frozen=True):
    """Of a pod's own attempts at a summed step."""

    message: Ready | Objection | Committed | Aborted


class Cut(Message, frozen=True):
    """Down: a saved version lowers the ceiling, which is obeyed ahead of its step."""

    version: int
    grant: Grant


class Worry(Message, frozen=True):
    """Up and down: a link has failed, so a worker may be lost, and may be the lead."""


class LinksDown(Message, frozen=True):
    """To all: the peers that `rank` does not hear. The highest `serial` stands."""

    rank: int
    serial: int
    peers: tuple[int, ...]
    # If any peer's machine has stopped answering: the longest of their last round trips.
    outage: float | None = None


class OwnPart(Message, frozen=True):
    """Up: what this rank alone holds of the snapshot after `step`. The lead uploads them as one.

    It is deflated, unless it is a backup. That is of no snapshot: it is what a replacement needs
    to go on with this rank's data.
    """

    generation: int
    step: int
    rank: int
    content: bytes
    backup: bool = False
    # The job trains on. A wide pod's parts would otherwise hold up its votes for a long time.
    can_wait: bool = False


class Note(Message, frozen=True):
    """To the other workers of a machine: the sender's part of their `call`-th all-gather."""

    call: int
    content: bytes


class Halted(Message, frozen=True):
    """None on the sender's side of the tree votes again. These are the least of their steps."""

    voted: int
    applied: int
    # Once all of them have paused: the last step that any had begun to apply.
    furthest: int | None = None


class Arrived(Message, frozen=True):
    """All on the sender's side of the tree have come to the `Barrier` so often."""

    times: int


class Hurry(Message, frozen=True):
    """To all: a rank there is done with the step, and the save can wait no longer for others."""

    pod: int


_OfRounds = Ready | Objection | Committed | Aborted | InPod | Cut
_OfMirror = Led | Followed | Owed
TreeMessage = _OfRounds | _OfMirror | Worry | LinksDown | OwnPart | Note | Halted | Arrived | Hurry


# At a worker's door.


class Whereabouts(Message, frozen=True):
    """Each says this to the other, when one is looking for the lead."""

    rank: int
    door: Address
    # seeks: it has no lead, and could be one. waits: it could not.
    role: Literal["leads", "follows", "seeks", "waits"]
    lead: tuple[int, Address] | None = None
    # The generation that it leads.
    running: int = 0
    # Its last step, unless it is about to end.
    holds: Position | None = None
    # Where it looks for rank 0.
    home: Address | None = None
    # As in `HasRecipe`; only if it is asked for, and `holds` a step.
    asks_recipe: bool = False
    recipe: bytes = b""
    # As in `Hello`; none from releases up to 0.5.0.
    kind: tuple[int, int] | None = None
    # The generation that it leads takes no step.
    only_saves: bool = False


class Proxy(Message, frozen=True):
    """From a new launch to an earlier one's lead: if no controller hears you, report through me."""


# From any rank straight to the lead, across generations.


class StandBy(Message, frozen=True):
    """The launch has saved this step for another, and goes on only if that one fails."""

    saved: Position
    # The other looks for rank 0 elsewhere, so a new process here is none of its own.
    is_elsewhere: bool = False


class Hello(Message, frozen=True):
    """The first message on each connection."""

    rank: int
    # Drawn at random when the process starts. Launchers' restart counts differ between machines.
    process: int
    workers: int
    # A hash of what all ranks must agree on: the job, and the shapes of its gradient.
    fingerprint: int
    # The last generation that this process was in, and the last roll call that it heard.
    last_generation: int = 0
    call: int = 0
    # It has never trained, and some lead has had another process for its rank.
    is_spare: bool = False
    # That its last generation belonged to.
    launch: int = 0
    # As its last lead has told it since that generation.
    standby: StandBy | None = None
    pod: int | None = None
    # It holds a streaming pod's state or a rank's own, which no new process could be given.
    holds_part: bool = False
    # Since it last applied a step, if it has.
    idle_s: float | None = None


class Ports(Struct, frozen=True, array_like=True):
    """Where a rank listens in one generation."""

    exchange: Address
    # For ranks that fetch the state from it.
    relay: Address
    door: Address
    # For a streaming pod's own sums; None if the trainer cannot stream.
    in_pod: Address | None = None
    # Equal on workers that share memory; 0 if this one shares none.
    machine: int = 0
    # Its name, for people.
    host: str = ""


class Spread(Struct, frozen=True, array_like=True):
    """How streaming pods would settle: at the shares of their last step, and at so many bits."""

    shares: dict[int, float]
    bits: float


class Held(Struct, frozen=True, array_like=True):
    """A state of the job in one worker's memory."""

    position: Position
    # It differs between pods, so all of its shards must come from one.
    apart: bool = False
    # None: the worker can make any shard.
    shards: tuple[int, ...] | None = None
    # As in `Applied`.
    finished: bool = False
    reached: bool = False
    # The generation in which the weights changed with no step, as pods settled or were united.
    revised: int = 0
    # Its pod's optimizer has taken the next step already, but that did not commit: the job's
    # micro-batches in that step, or 0.
    updated: int = 0
    # The generation that took its last step, if others have only handed it on since.
    since: int = 0
    # It is on a machine's disk.
    stashed: bool = False
    # None unless some pod has updated since they last settled.
    spread: Spread | None = None
    # Its last step had no finite loss, so it may be trained on, to see, but not saved.
    in_doubt: bool = False
    # As in `Signals`. It is saved only if no more steps can be had.
    unproven: bool = False
    # In a `Start`: all of this pod holds the step, and lacks only another pod's settled weights.
    keeps_optimizer: bool = False
    # The streaming pods that each hold a part of it which no other has.
    pods: tuple[int, ...] = ()
    # Pods that are `apart` may hold what their scripts wrote, and are not compared till they unite.
    may_differ: bool = False
    # As `revised`, for the generations that have only handed this step on.
    revised_before: int = 0

    @property
    def progress(self) -> Position:
        """Greater for a state that goes on from this one."""
        return self.since or self.position[0], self.position[1]

    @property
    def wants_proof(self) -> bool:
        return self.unproven and not self.finished

    def has_outlived(self, setbacks: Sequence[Measurement]) -> bool:
        """Whether a finite loss has followed them. The lead's news of that may be late, or lost."""
        return not self.in_doubt and all(each.step < self.position[1] for each in setbacks)

    @property
    def made_in(self) -> int:
        """0 for a copy, as a job that takes one up leaves the path that it was on."""
        return self.progress[0] if self.shards is None or self.stashed else 0


class Stashed(Struct, frozen=True, order=True):
    """A state on one machine's disk. Shards fit together only if these are equal."""

    position: Position
    progress: Position
    shards: int
    # As in `Held`. While pods are apart, which one's it is.
    revised: int = 0
    updated: int = 0
    pod: int | None = None
    # As in `Entry`: a fork may take the name of a deleted job.
    life: int = 0
    # Each own part in it comes with all other ranks' backups. Stashes hold it under this name.
    has_backups: bool = field(default=False, name="has_keepsakes")
    # Of its weights. Releases up to 0.4.0 noted none.
    digest: int = 0
    # As in `Held`, and in its `Spread`. Up to 0.4.0, one pod's stash stood for all.
    pods: tuple[int, ...] = ()
    shares: tuple[tuple[int, float], ...] = ()
    # Of a streaming pod's own weights after that step, if this worker took it.
    pod_digest: int = 0
    # From 1, the trainer's hook from before which it is. Only 0.5.1 set this.
    moment: int = 0

    @property
    def is_tombstone(self) -> bool:
        """It holds nothing, and says that no stash of this step may be taken up."""
        return not self.shards

    @property
    def merit(self) -> tuple[object, ...]:
        earliest = bool(self.moment), -self.moment
        return self.life, self.progress, self.position, self.revised, not self.updated, earliest

    def precedes(self, later: "Stashed") -> bool:
        """Whether streaming pods went from this state to that one in one step."""
        generation, step = self.position
        is_next = (later.life, later.progress) == (self.life, (generation, step + 1))
        return is_next and self.pod in later.pods


class Digests(Struct, frozen=True, array_like=True):
    """Of the weights that a worker's last step gave it, as in `Applied`."""

    position: Position
    shared: int
    of_pod: int
    # Something else than an update has changed them since they were last compared.
    needs_match: bool = False


class Uploading(Struct, frozen=True, array_like=True):
    """The shards of a snapshot that a worker holds, and has yet to report on."""

    of: Position
    shards: tuple[int, ...]
    # As in `Uploaded`.
    pod_shards: int = 0


class Beginning(Struct, frozen=True, array_like=True):
    """Of the weights, buffers and order with which a job began."""

    digest: int
    offer: int
    # A replacement's script may not make the same. Only weights are compared between ranks.
    may_differ: bool = False

    @classmethod
    def of(cls, digest: int, offer: bytes | None, was_shared: bool) -> "Beginning":
        return cls(digest, crc32(offer or b""), was_shared or bool(offer))


class Present(Message, frozen=True):
    """Answers a roll call: this rank is in no generation, and is ready for the next."""

    call: int
    pod: int
    ports: Ports
    last_generation: int
    # What went wrong there, for a lead that has started since. The last is the newest.
    setbacks: tuple[Measurement, ...] = ()
    launch: int = 0
    live: Held | None = None
    copy: Held | None = None
    # Its own and its neighbours' in the vote tree, which may have reached no other.
    backups: tuple[OwnPart, ...] = ()
    # What an earlier launch left on its machine, and whether that has this rank's own part.
    stashed: Stashed | None = None
    has_own_part: bool = False
    # The streamed step whose pieces it still holds, and the one that lacks only those here.
    landed: Position | None = None
    unlanded: Position | None = None
    # It has not trained yet, nor begun a job from a checkpoint or a stash.
    is_new: bool = False
    uploading: Uploading | None = None
    # It is being ended, and will take no more steps before it has stashed its last.
    is_overdue: bool = False
    # It has never held a state, and was to get one from other workers.
    was_fetching: bool = False
    digests: Digests | None = None
    # The `progress` of states that its machine's stash shows to be wrong.
    unsound: tuple[Position, ...] = ()
    # Beside `stashed` lies its streaming pod's update for the next step.
    has_stashed_update: bool = False
    # As in `Holdings`.
    opening: Held | None = None
    # As in `Holdings`.
    has_start: bool = False
    # By rank, as of its last generation. Only heirs tell them, for a lead that is a new process.
    last_pods: tuple[int, ...] = ()
    # Its script may not be done with the step, so it had better not head its pod in a save.
    is_unfinished: bool = False
    # The first that this process applied.
    first_step: Position = (0, 0)
    # Of the earlier launch that left `stashed`, if that is known.
    stashed_workers: int = 0
    # Those of the heirs, told as `last_pods` are.
    last_doors: dict[int, Address] = {}
    # From an heir: the extra ranks that were not in its last generation.
    absent_extras: tuple[int, ...] = ()
    # As in `Holdings`.
    beginning: Beginning | None = None
    # The last generation that it was gathered for, and then told to rest in.
    rested_in: int = 0
    # As in `Hooks`.
    first_data: int = 0
    # As in the last `Slow` that it heard.
    slowness: float = 0.0


class Given(Message, frozen=True):
    """Answers `Wanted`, with some of them; or none, if it has none."""

    backups: tuple[OwnPart, ...]


class Leaving(Message, frozen=True):
    """This process is about to be ended, or no longer is. From the lead: some process is."""

    is_so: bool = True
    # Since the signal, for one that hears of it late.
    waited_s: float = 0.0


class Uploaded(Message, frozen=True):
    """The store holds a shard of the snapshot after `step`, or refused it for `error`."""

    generation: int
    step: int
    index: int
    shard: Shard | None
    error: str = ""
    # As in `ChecksState.layout_of`.
    layout: str = ""
    # With the last shard: as in `Manifest`.
    own_step: int | None = None
    # How many shards streaming pods add to this snapshot. Their indices follow the trainer's.
    pod_shards: int = 0
    # In place of all that: the store is full. The upload may yet be tried again.
    needs_room: bool = False
    # It failed as no store node of its pod is left, and it has no grant to send further.
    needs_grant: bool = False
    # As in `Manifest`.
    is_crossing: bool = False
    # It failed as the store answers, and will not take it.
    is_refused: bool = False
    # As `needs_room`, it is no outcome: the upload goes on.
    is_retried: bool = False


class Finished(Message, frozen=True):
    """The job has ended well. The lead tells all, and each says it back before it goes."""


class Stop(Message, frozen=True):
    """The job cannot go on. A rank tells the lead, and the lead tells all."""

    why: str
    # It goes on under another lead, to which a process that has not yet trained may belong.
    is_fenced: bool = False
    # It has ended well, and so has the group of this generation.
    finished_in: int = 0
    # The newest checkpoint's step, if a later one is worth a stash.
    saved_step: int | None = None
    # It is a new process's error, which ends none that has trained.
    is_newcomers: bool = False
    # Some worker's weights are wrong, so none are saved.
    is_unsound: bool = False
    # A rank has refused what it was given, as the others may be about to.
    is_of_input: bool = False
    # It is the lead's own, so those with unsaved steps first save them under another.
    is_handed_on: bool = False
    # It ends only the receiver, be that the lead, and its last step is of no use.
    is_expulsion: bool = False


class Ping(Message, frozen=True):
    """Either way: answer if you run. With `nap`: repeat that, if our generation still stands."""

    nap: int = 0
    # From the lead: some of the group are away, or do not answer.
    is_short: bool = False


# elsewhere: its script has yet to ask for the step's micro-batches, or for its commit.
Activity = Literal["waiting", "loading", "computing", "elsewhere"]


class Pong(Message, frozen=True):
    nap: int = 0
    is_short: bool = False
    # To the lead: what this rank is doing, and the peers to which it has no link.
    activity: Activity = "waiting"
    down: tuple[int, ...] = ()
    # What it usually needs for an update, and to wake for a message; 0 if it cannot tell yet.
    lag_s: float = 0.0
    # For how long its script has not been seen outside its micro-batches.
    computing_s: float = 0.0


class Probed(Message, frozen=True):
    """Answers `Probe`, with the ranks whose doors it could not reach."""

    survey: int
    missed: tuple[int, ...]


class Goodbye(Message, frozen=True):
    """Its sender lives, and ends the channel on purpose."""


class Left(Message, frozen=True):
    """This rank's script has left its loop by itself, before the job's end."""


class Differing(Message, frozen=True):
    """The workers' weights differ. A roll call may show that only latecomers are at fault."""

    generation: int
    why: str


_Answers = Present | Given | Pong | Probed
ToLead = _Answers | Leaving | Left | Uploaded | Differing | Finished | Stop | Ping | Goodbye


# From the lead straight to a rank.


class RollCall(Message, frozen=True):
    """Leave whatever generation you are in, and answer. First apply `committed`, if you can."""

    call: int
    why: str
    committed: Position = (0, 0)
    # Also offer the last step as a stash, as only stashes can be joined with some pod's.
    wants_stashes: bool = False
    # If the job has `state`, the latest step that any answer holds. The call is repeated with it.
    furthest: Position | None = None
    # The lead has lost no rank of the generation that this ends, so all are about to halt.
    is_whole: bool = False


class Wanted(Message, frozen=True):
    """The lead lacks these ranks' backups, of generation `since` or a later one."""

    ranks: tuple[int, ...]
    since: int


class Slow(Message, frozen=True):
    """Its micro-batches take so many times the usual, or 0. It tells any later lead."""

    times: float


class Setback(Message, frozen=True):
    """The newest steps in a row without a finite loss. All keep them, as the lead may die."""

    steps: tuple[Measurement, ...]


class Source(Struct, frozen=True, array_like=True):
    relay: Address
    # Across the spine.
    far: bool = False


class Start(Message, frozen=True):
    """All of `group` have answered `call`: take up `carried`, or else `checkpoint`, and train."""

    call: int
    # Drawn at random when the job is launched. It tells the job's own leads from a second copy's.
    launch: int
    configuration: Configuration
    checkpoint: Manifest | None
    carried: Held | None
    # By rank; -1 if it is absent and its pod is not known.
    pods: tuple[int, ...]
    # The lead is first.
    participants: tuple[int, ...]
    # Only of the peers that the receiver dials.
    addresses: dict[int, Address]
    # By shard, the relay that has it for the receiver; None for its own memory, or the store.
    sources: tuple[Source | None, ...]
    # The doors of those that may take the lead's place.
    heirs: dict[int, Address]
    # The receiver's own, if it needs that.
    backup: bytes | None
    # As `addresses`, for a streaming pod's own sums.
    in_pod: dict[int, Address]
    # The generation only saves the state.
    saving: bool = False
    # The receiver must first land the last step; and where it gets the pieces, if it is asked.
    lands: bool = False
    landing: Source | None = None
    # As in `Entry`.
    life: int = 0
    upload: Position | None = None
    # Hands on the checkpoint's own parts, which the lead has or reads; None for the lead.
    saved_parts: Source | None = None
    # The receiver's stash has its own part of the state that is taken up.
    has_stashed_part: bool = False
    # As `machine_of` in `Plan`.
    machines: tuple[int, ...] = ()
    # For an heir: the doors of those that are most likely to be lost with the lead.
    near_lead: dict[int, Address] = {}
    # Its pod's stash lags `carried`, and gives only what that pod alone held, through `landing`.
    lags: bool = False
    # The rank whose buffers and order all take, and whose weights if the job begins anew.
    giver: int = 0
    # Some process has joined after others had trained.
    has_latecomers: bool = False
    is_latecomer: bool = False
    # The earliest in the stashes that it begins from, or 0.
    moment: int = 0
    beginning: Beginning | None = None
    # As its lead knows it. A script may pass `state` on some ranks only.
    has_rank_state: bool = False
    overrides: Overrides = NO_OVERRIDES
    # If so, only the lead commits a step, or its pod might take one again that another has applied.
    may_go_alone: bool = False
    # While pods unite, by each that has streamed: the relay with its optimizer, for the worker
    # that takes their mean, and for a gateway that passes its pod's on.
    optimizers: dict[int, Source | None] = {}

    @property
    def is_alone(self) -> bool:
        """The lead's pod goes on with a generation, for want of the next."""
        return bool(self.carried and self.carried.position[0] == self.configuration.generation)

    @property
    def progress(self) -> Position:
        """As in `Held`, of the state that is taken up."""
        if self.carried:
            return self.carried.progress
        saved = self.checkpoint
        return (saved.since or saved.generation, saved.step) if saved else (0, 0)

    @property
    def is_apart(self) -> bool:
        """Whether each pod may begin with an optimizer of its own."""
        if self.carried:
            return self.carried.apart
        return bool(self.checkpoint) and self.configuration.setting.kind.pods_differ


class Released(Message, frozen=True):
    """Those that are leaving may go. The job is saved as of this step, or could not be."""

    saved_step: int | None
    # A generation that the ledger gave this group to save in, and that it had no use for.
    unused: int = 0


class Ration(Message, frozen=True):
    """Use only this share of each grant. It comes ahead of the generation's `Start`."""

    share: float


class Spare(Message, frozen=True):
    """Another process holds this rank, and answers."""


class Probe(Message, frozen=True):
    """Try these doors, by rank, for so long."""

    survey: int
    doors: dict[int, Address]
    seconds: float


class Rest(Message, frozen=True):
    """In place of a `Start`: other pods take the steps. `heirs` are as there."""

    generation: int
    heirs: dict[int, Address]
    # All of their scripts have left their loops, as the receiver's would have.
    is_over: bool = False


class Hung(Message, frozen=True):
    """If your script is still in its micro-batches, stay away until it is out of them."""


_News = Setback | Ration | Spare | Released | Probe | Hung | StandBy | Leaving | Rest | Slow
FromLead = Goodbye | RollCall | Wanted | Start | _News | Finished | Stop | Ping | Pong
