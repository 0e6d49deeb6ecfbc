"""What a job and the network tell the controller about themselves."""

from collections.abc import Callable, Iterable
from functools import reduce
from math import inf
from typing import Any, Literal

from msgspec import Struct, field
from msgspec.structs import replace

from cotune.core.configuration import (
    FINEST_BOUND,
    FULL_BITS,
    HALF_BITS,
    SAFE_BOUND,
    Setting,
    Warrant,
)
from cotune.core.harm import MILD_BITS, USUAL_TOLERANCE, Doubt, Terms
from cotune.core.kinds import StepKind
from cotune.core.overrides import NO_OVERRIDES, Overrides
from cotune.core.tickets import near_pods

Mode = Literal["observe", "rate-only", "full"]

# Why a generation began.
StartCause = Literal["first", "lost-worker", "rejoined", "pre-empted", "diverged", "undone"]

DEFAULT_MAX_ACCUMULATION = 32
# A job's weight is its priority on a link, so one without bounds could keep others off it.
MAX_WEIGHT = 1000.0
# Bytes a second, for a rank that has no pacer: a ping and a pong in each tick of its pulse, with
# their acknowledgements, come to about two thirds of this.
CONTROL_PER_RANK = 1000.0

_HOW_TO_MIRROR = (
    "With mirror=True every pod computes the whole batch, and no gradient crosses. That is exact, "
    "if training depends on no count of the script's own passes"
)

# Of a `Job`, by name.
Options = dict[str, float]


def as_typed(options: Options) -> str:
    return ", ".join(
        f"{name}={it if type(it) is bool else format(it, 'g')}" for name, it in options.items()
    )


class RungCost(Struct, frozen=True, array_like=True):
    """What one round at a rung takes inside a pod. Times are of one core, measured at start-up."""

    bits: float
    # Bits a value of each partial sum, on its way up a pod's tree.
    partial_bits: float
    # What every worker does: summing its shard, and gathering the result.
    each_s: float
    # Coding that a pod does once, shared among its workers: the payload, and its residual.
    shared_s: float


class JobSpec(Struct, frozen=True, kw_only=True):
    """A job as its owner submits it."""

    name: str
    # Every setting that the job can run, already within its owner's limits.
    offered: tuple[Setting, ...]
    # The owner's own setting: used with no controller, and kept in observe and rate-only modes.
    default: Setting
    # The offered settings that need no evidence. The owner's own never does.
    harmless: tuple[Setting, ...] = ()
    # Its owner has allowed no other batch, so no evidence can: the script may count its steps.
    fixed_batch: bool = False
    # Every worker does as many micro-batches, however slow: hooks count on seeing each step.
    even_shares: bool = False
    # The job may end, or its learning rate run down, before it reaches a target.
    finite: bool = False
    # If so and where it is known: after how many steps at the owner's own setting.
    length: int | None = None
    gradient_bytes: int
    # What a save holds besides the trained weights and their moments: frozen ones, and buffers.
    untrained_bytes: int = 0
    # Only of a replayed job: that size before any `--scale`, which its pauses go by.
    unscaled_bytes: int = 0
    # Workers in each pod. The lead fills this in once it has gathered every rank.
    pod_sizes: dict[int, int] = {}
    # Rank 0's, which computes while the others rest.
    first_pod: int | None = None
    # No terms can let them.
    never_rests: bool = False
    # (rung, bits a value that it really sends), where the model's shapes make the two differ.
    wire_bits: tuple[tuple[float, float], ...] = ()
    # Of each rung, where it was measured; and how many cores a worker codes on.
    costs: tuple[RungCost, ...] = ()
    cores: int = 1
    target_loss: float | None = None
    family: str | None = None
    # A digest of the model and of how it is trained. Jobs that share it share their loss curve.
    recipe: str = ""
    weight: float = 1.0
    mode: Mode = "full"
    # The share by which its final loss may exceed DDP's, and that of extra data to keep it there.
    tolerance: float = USUAL_TOLERANCE
    extra_training: float = 0.0
    target_is_held_out: bool = False
    # One of `torch.optim`'s, or a subclass.
    has_stock_optimizer: bool = True
    # Streaming pods can keep its moments as one optimizer would.
    keeps_one_moment: bool = True
    # All pods are known to get the same kind of data. If not, only a pin makes the job stream.
    iid_data: bool = True
    # Its optimizer may magnify a matrix's weak directions, so the coder must spare them.
    whitens: bool = False
    # Its own step may, and not only a hook on that.
    step_whitens: bool = False
    # The widest bound of the cautious form that its optimizer is known to bear, if any.
    safe_bound: float = 0.0
    # While it streams, its script judges a running average of the weights.
    averages: bool = False
    # Only its first steps can show whether its script bears any rounding, so it opens as written.
    opens_as_written: bool = False
    # It cannot make up for harm, so it streams only once its lead says so. Ledgers hold this name.
    minds_drift: bool = field(default=False, name="rehearses")
    # Each `Doubt` that it has raised; and all that its owner's options do not overrule.
    doubts: tuple[str, ...] = ()
    heeded: tuple[str, ...] = ()
    # What has ended mirroring in this launch, if anything has.
    why_unmirrored: str = ""
    # Likewise for twins. In 0.6.0 the reason above stood for both, as it does while this is None.
    why_untwinned: str | None = None
    # The limits that its owner gave, as they are typed. Workers of 0.5.1 do not say.
    given: str | None = None
    # The script's `Limits`, if its workers can follow other terms. Those of 0.5.1 cannot.
    limits: dict[str, Any] | None = None
    # It lacks only its owner's `mirror=True`.
    could_mirror: bool = False
    # From its ticket.
    owner: str = ""
    defaults: Overrides = NO_OVERRIDES
    # The operator's, under which the rest was decided.
    overrides: Overrides = NO_OVERRIDES

    @property
    def workers(self) -> int:
        return sum(self.pod_sizes.values())

    @property
    def terms(self) -> Terms:
        pods = len(self.pod_sizes)
        allowance = self.tolerance, self.extra_training, self.finite, self.safe_bound
        is_doubted = bool(self.doubts) or self.streams_unguarded
        return Terms(pods, self.has_stock_optimizer, *allowance, is_doubted)

    @property
    def streams_unguarded(self) -> bool:
        """Nothing would limit the harm of its pods' separate optimizers, nor make up for it."""
        return self.finite and not self.keeps_one_moment

    @property
    def keeps_batch(self) -> bool:
        """Not even a lost or slow worker may shrink its batch."""
        is_pinned = len({(it.bits, it.accumulation) for it in self.offered}) == 1
        return self.fixed_batch or self.finite or self.mode != "full" or is_pinned

    @property
    def may_stream(self) -> bool:
        return any(setting.kind.pods_differ for setting in self.offered)

    @property
    def may_mirror(self) -> bool:
        return any(setting.kind.repeats_compute for setting in self.offered)

    @property
    def may_go_alone(self) -> bool:
        """Its owner's `mirror=True` lets the lead's pod take steps that no other has."""
        return any(setting.kind.can_go_alone for setting in self.offered)

    @property
    def must_mind_drift(self) -> bool:
        can_stream = self.may_stream and self.iid_data and self.terms.allowance > 0
        return self.finite and can_stream and self.mode == "full" and Doubt.DRIFT in self.heeded

    @property
    def is_open_ended(self) -> bool:
        """It may send what fits, as it leaves off once its rate falls or it stalls.

        This is no field, which a leader of 0.5.1 would drop.
        """
        return not self.finite and {Doubt.FALLING_RATE, Doubt.STALLED} <= {*self.heeded}

    @property
    def least_fitting_bits(self) -> float:
        """The fewest that it may stream for good, if harm costs it only time; else infinity."""
        allowed = self.offered if self.is_open_ended else self.harmless
        streamed = (each.bits for each in allowed if each.kind.sends_weights)
        return inf if self.finite or not self.iid_data else min(streamed, default=inf)

    @property
    def options_to_stream(self) -> Options:
        """All that its owner must pass, if only their word keeps the job from streaming."""
        streamed = [each for each in self.offered if each.kind.pods_differ]
        if not streamed or self.mode != "full" or not all(map(self.needs_evidence, streamed)):
            return {}
        of_data: Options = {} if self.iid_data else {"iid_data": True}
        if not self.finite or any(map(self.terms.allow, streamed)):
            return of_data
        least = min(filter(None, map(self.terms.tolerance_for, streamed)), default=None)
        return {"tolerance": least} | of_data if least else {}

    def hint_to_mirror(self, compute_s: float, spine_s: float) -> str:
        """If only the word is lacking, and such a step's further passes would save far more."""
        copies = self.workers / min(self.pod_sizes.values(), default=1)
        needs_even = self.even_shares or (self.limits or {}).get("has_group")
        is_able = self.could_mirror and not (needs_even and len({*self.pod_sizes.values()}) > 1)
        return _HOW_TO_MIRROR * (is_able and 0 < (copies - 1) * compute_s < 0.75 * spine_s)

    def allows(self, setting: Setting | None) -> bool:
        """An operator may pin a job to stream at any bits, down to the fewest on offer."""
        if setting is None or not setting.kind.sends_weights:
            return setting in self.offered
        way = setting.kind, setting.accumulation
        alike = (it for it in self.offered if (it.kind, it.accumulation) == way)
        return min((it.bits for it in alike), default=inf) <= setting.bits <= FULL_BITS

    def needs_evidence(self, setting: Setting) -> bool:
        return setting != self.default and setting not in self.harmless

    def needs_word(self, setting: Setting) -> bool:
        """Whether no evidence can stand in for its owner's word."""
        cannot_try = self.finite or (setting.kind.pods_differ and not self.iid_data)
        return cannot_try and self.needs_evidence(setting)

    def permits(self, setting: Setting, warrant: Warrant | None) -> bool:
        """Whether this launch's options let it run so. The controller and the lead both ask."""
        if setting == self.default or warrant == "pin":
            return setting == self.default or self.allows(setting)
        if self.default.kind.keeps_off_spine and setting == self.for_0_5_1().default:
            return True
        if self.mode != "full" or setting not in self.offered:
            return False
        if not self.needs_evidence(setting) or warrant == "rival":
            return True
        batch_is_free = setting.accumulation == self.default.accumulation or not self.fixed_batch
        return warrant == "evidence" and batch_is_free and not self.needs_word(setting)

    def noise_share(self, setting: Setting, borne: float) -> float:
        """As in `CodecSpec`, for a run that can bear this share of its safe bound's noise.

        Every rung gives way, at any cost in bits.
        """
        if setting.bits >= MILD_BITS:  # Its grid is the finest already.
            return float(borne > 0)
        is_safe = setting.is_cautious_within(SAFE_BOUND)
        if self.step_whitens or (is_safe and setting != self.default):
            bound = setting.bound if is_safe else SAFE_BOUND
            return borne * min(max(self.safe_bound, FINEST_BOUND) / bound, 1.0) ** 2
        return borne

    def placed(self, pod_sizes: dict[int, int]) -> "JobSpec":
        """The job on these pods. Their number decides how few bits it may send.

        One pod has no use for streaming or a bound, nor one worker for any codec.
        """
        spec = replace(self, pod_sizes=pod_sizes)
        if len(pod_sizes) <= 1:
            return spec._at_full_bits(
                lambda it: it.kind.sums_in_pod or it.kind.rests or it.bound > 0 or spec.workers == 1
            )
        batches = {each.accumulation for each in self.harmless}
        usable = (each for each in self.offered if self.iid_data or not each.kind.pods_differ)
        mild = (each for each in usable if each.accumulation in batches and spec.terms.allow(each))
        return replace(spec, harmless=tuple(dict.fromkeys((*self.harmless, *mild))))

    def doubted(self, doubt: Doubt) -> "JobSpec":
        """Neither a trial nor a tolerance then allows a setting, though a pin still does."""
        is_exact = doubt is Doubt.EDITS or self.whitens
        least = FULL_BITS if is_exact else HALF_BITS
        harmless = tuple(it for it in self.harmless if it.bits >= least and not it.can_harm)
        if doubt is Doubt.STALLED:  # A larger batch may be to blame too.
            own = self.default.accumulation
            harmless = tuple(it for it in harmless if it.landing and it.accumulation == own)
        doubts = (*self.doubts, doubt.value)
        return replace(self, harmless=harmless, finite=True, averages=False, doubts=doubts)

    def after(self, earlier: "JobSpec | None") -> "JobSpec":
        """A new launch or lead would take lossy steps before it raised the same doubts again."""
        known = earlier.doubts if earlier and earlier.recipe == self.recipe else ()
        new = (it for it in Doubt if it in known and it in self.heeded and it not in self.doubts)
        return reduce(JobSpec.doubted, new, self)

    def as_one_model(self) -> "JobSpec":
        return self._at_full_bits(lambda setting: setting.kind.pods_differ)

    def refusal(self, kind: StepKind) -> str:
        """What has ended this kind of step in the launch, of the two that repeat compute."""
        is_own = kind.predicts and self.why_untwinned is not None
        return (self.why_untwinned or "") if is_own else self.why_unmirrored

    def without_mirroring(self, why: str = "") -> "JobSpec":
        spec = self._at_full_bits(lambda setting: setting.kind.can_go_alone)
        why = why or self.why_unmirrored
        return replace(spec, why_unmirrored=why, why_untwinned=self.why_untwinned or "")

    def without_twins(self, why: str = "") -> "JobSpec":
        spec = self._at_full_bits(lambda setting: setting.kind.predicts)
        # A controller of 0.6.0 knows only these, and would offer twins again under new terms.
        limits = self.limits | {"can_twin": False} if self.limits and why else self.limits
        return replace(spec, limits=limits, why_untwinned=why or self.why_untwinned)

    def without_rest(self) -> "JobSpec":
        return replace(self._at_full_bits(lambda setting: setting.kind.rests), never_rests=True)

    def for_0_5_1(self) -> "JobSpec":
        """A controller of that release refuses a whole spec that names a later kind of step."""
        why = "a controller replica runs cotune 0.5.1" * self.may_mirror
        return self.without_twins(why).without_mirroring(why).without_rest()

    def _at_full_bits(self, applies: Callable[[Setting], bool]) -> "JobSpec":
        def changed(*settings: Setting) -> tuple[Setting, ...]:
            kept = (Setting(FULL_BITS, it.accumulation) if applies(it) else it for it in settings)
            return tuple(dict.fromkeys(kept))

        offered, harmless = changed(*self.offered), changed(*self.harmless)
        return replace(self, offered=offered, harmless=harmless, default=changed(self.default)[0])


class LinkSpec(Struct, frozen=True):
    """A pod's link to the spine; each direction has this capacity."""

    pod: int
    capacity: float
    min_share: float = 0.05
    # The operator's hard limit on the sum of all jobs' ceilings.
    fleet_cap: float | None = None
    monitored: bool = True


class FleetSpec(Struct, frozen=True):
    """What the operator tells the controller."""

    links: tuple[LinkSpec, ...]
    control_interval: float = 1.0
    policy: str = "joint"
    seed: int = 0
    # The one pod that has the checkpoint store. None: every pod reaches it without the spine.
    store_pod: int | None = None
    # As in `controller.core.retention`. None keeps them all.
    ended_jobs_kept: int | None = None
    # A higher weight that an owner gives counts as this.
    max_weight: float = MAX_WEIGHT
    # Each store node's pod, if they are in several.
    store_node_pods: tuple[int, ...] = ()
    # The bytes a second that a worker may send without waiting for its grant, as pings do.
    control_rate: float = 0.0

    def least_ceiling(self, spec: JobSpec) -> float:
        """Half of it holds that traffic, in which a gateway that was dropped counts as four."""
        return 2 * self.control_rate * (max(spec.pod_sizes.values()) + 3)

    def links_used(self, pods: Iterable[int]) -> set[int]:
        """The pods whose links carry the rounds or the checkpoints of workers in these."""
        ends = set(pods)
        if self.store_node_pods:
            ends.update(() if ends <= near_pods(self.store_node_pods) else self.store_node_pods)
        elif self.store_pod is not None:
            ends.add(self.store_pod)
        return ends if len(ends) > 1 else set()
