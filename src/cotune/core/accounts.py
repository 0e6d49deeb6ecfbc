"""Where a job's time went, and what it saved against whole gradients at 32 bits and its own batch.

Times and bytes are measured. Savings are predicted, by racing the job against a twin that sends
those. The twin meets the same links and the same other jobs, second for second, and needs the
batches that its setting needs. Whichever is behind is taken to go on at its mean pace so far.
"""

from collections.abc import Iterable, Mapping
from math import isclose, isfinite
from typing import NamedTuple

from msgspec import Struct, field
from msgspec.structs import asdict, astuple, replace

from cotune.core.configuration import Position, Setting
from cotune.core.measurements import Measurement
from cotune.core.odometer import Odometer

_KEPT_HOLDS = 8
_SAME_EPOCH_S, _AGREEING_S = 0.1, 1.0
# A job stands still once its next step has taken this many times the last, and this long.
_OVERDUE_STEPS, _OVERDUE_S = 3, 5.0
# A tuned job too makes these at its own setting, before a change can land.
_OPENING_STEPS = 2
# The factors by which a predicted time may be off: for a round, and further for another batch,
# whose worth no worker's test can see. journal/savings.md holds the ranges against paired runs.
_ROUND_ERROR, _BATCH_ERROR = 1.15, 1.25
# At a setting that has never run, a live round has taken about this many times the prediction.
UNTRIED_ERROR = 1.5


class Totals(Struct):
    """Every field is a sum over the steps that were kept, so that jobs add up to a fleet."""

    # As in `Parts`.
    compute_s: float = 0.0
    stragglers_s: float = 0.0
    pod_s: float = 0.0
    coding_s: float = 0.0
    spine_s: float = 0.0
    update_s: float = 0.0
    # Standstills, retried rounds and steps done again: after a fault, and after a bad setting.
    faults_s: float = 0.0
    setbacks_s: float = 0.0
    sent_bytes: float = 0.0
    # The time for which the policy had a prediction. The rest counts only in `most_saved_s`.
    priced_s: float = 0.0
    # Against the baseline. For the time, the twin shares its links with no other job.
    saved_s: float = 0.0
    saved_bytes: float = 0.0
    # What people are told: the time with every doubt against it, and with every doubt for it.
    least_saved_s: float = 0.0
    most_saved_s: float = 0.0
    # The same for a job whose setting is not tuned: what the preferred one would have saved.
    forecast_s: float = 0.0
    forecast_bytes: float = 0.0
    least_forecast_s: float = 0.0
    # A worker's micro-batches, and how many of them the owner's setting would not have needed.
    batches: float = 0.0
    extra_batches: float = 0.0
    # The micro-batches under the bounded coder, and for each the bits sent and the noise added.
    coded_batches: float = 0.0
    coded_bits: float = 0.0
    coded_noise: float = 0.0
    # Where clocks disagreed about a stop: how much longer than `faults_s` says it may have been.
    disputed_s: float = 0.0
    # The time whose rounds missed their own prediction, so that no time is claimed for it.
    contradicted_s: float = 0.0
    # The part of `priced_s` in which only smaller crossings showed how slow the twin could be.
    extrapolated_s: float = 0.0

    @property
    def parts(self) -> dict[str, float]:
        names = (name.removesuffix("_s") for name in self.__struct_fields__[:8])
        return dict(zip(names, astuple(self), strict=False))

    @property
    def seconds(self) -> float:
        return float(sum(astuple(self)[:8]))

    @property
    def trained_s(self) -> float:
        return self.seconds - self.faults_s - self.setbacks_s

    @property
    def unpriced_s(self) -> float:
        return max(self.trained_s - self.priced_s - self.contradicted_s, 0.0)

    @property
    def sent_bits(self) -> float | None:
        return self.coded_bits / self.coded_batches if self.coded_batches else None

    @property
    def added_noise(self) -> float | None:
        return self.coded_noise / self.coded_batches if self.coded_noise else None

    def without(self, part: "Totals") -> "Totals":
        """Where nothing is left, that is exactly 0."""
        pairs = zip(astuple(self), astuple(part), strict=True)
        return Totals(*(0.0 if isclose(whole, its) else whole - its for whole, its in pairs))


def fleet_totals(jobs: Iterable[tuple[Totals, int]]) -> Totals:
    """From each job's totals and workers. Times and batches count once for each worker."""
    sums = dict.fromkeys(Totals.__struct_fields__, 0.0)
    for totals, workers in jobs:
        for name, value in asdict(totals).items():
            sums[name] += value if name.endswith("_bytes") else value * workers
    return Totals(**sums)


class Usage(Struct, frozen=True):
    """Of every step that was made, those that a restart has undone too."""

    worker_s: float = 0.0
    spine_bytes: float = 0.0


def total_usage(parts: Iterable[Mapping[str, Usage]]) -> dict[str, Usage]:
    sums: dict[str, Usage] = {}
    for owner, its in (item for part in parts for item in part.items()):
        had = sums.get(owner, Usage())
        sums[owner] = Usage(had.worker_s + its.worker_s, had.spine_bytes + its.spine_bytes)
    return sums


class Race(Struct, array_like=True):
    """The progress made in the same `seconds`, in batches at the owner's own setting."""

    seconds: float = 0.0
    own: float = 0.0
    tuned: float = 0.0
    # With the links to itself; and with the most harm that the evidence allows.
    most_own: float = 0.0
    least_tuned: float = 0.0
    # With every doubt one way: for the job, and for its twin. 0 in an account of release 0.2.0.
    most_tuned: float = 0.0
    least_twin: float = 0.0
    most_twin: float = 0.0
    # Of the job's rounds in which the twin differed: as timed, and as predicted alone and crowded.
    timed_s: float = 0.0
    alone_s: float = 0.0
    crowded_s: float = 0.0

    @property
    def is_contradicted(self) -> bool:
        """The twin's rounds come from the same model, so they can be trusted no more."""
        return not self.alone_s / _ROUND_ERROR <= self.timed_s <= self.crowded_s * _ROUND_ERROR

    def add(self, *amounts: float) -> None:
        for name, amount in zip(self.__struct_fields__, amounts, strict=True):
            setattr(self, name, getattr(self, name) + amount)


class Price(NamedTuple):
    """What a policy predicts for a round at one setting."""

    setting: Setting
    round_s: float
    alone_s: float
    # Over each of the job's links.
    sent_bytes: float
    # The batches that it needs, over those of the owner's setting: expected, and at worst.
    batches: float
    worst_batches: float
    fewest_batches: float = 1.0
    # As in `Assessment`.
    is_extrapolated: bool = False

    @property
    def batch_s(self) -> float:
        return self.round_s / self.setting.batches

    def error_against(self, other: "Price", is_untried: bool) -> float:
        error = UNTRIED_ERROR if is_untried else _ROUND_ERROR
        return error * (_BATCH_ERROR if self.setting.batches != other.setting.batches else 1)


class Suggestion(Struct, frozen=True):
    """An option that may be quicker. It has no figure, as those were often wrong."""

    option: str
    setting: Setting
    can_hurt: bool


class Quote(NamedTuple):
    # The baseline; for a forecast, the owner's setting.
    own: Price
    # The setting that the job runs if it is tuned; otherwise, the one that it would be given.
    tuned: Price
    is_forecast: bool


class Hold(NamedTuple):
    began: float
    ended: float
    # A `StartCause`; "retry", for a round that was done again; "paused", for one that waited for
    # a frozen worker; or "overdue", where no step has followed.
    cause: str = ""


class Work(NamedTuple):
    """What a step at the owner's batch takes if nothing crosses the spine."""

    compute_s: float
    # The update, and the sum inside a pod.
    rest_s: float


class Straggler(NamedTuple):
    rank: int
    host: str
    # By how much the others have waited longer for it than for all other ranks together, at least.
    lead_s: float


class LeadClock(NamedTuple):
    # As in `Report`. It also tells one machine from another.
    epoch: float
    # How far that machine's time of day is ahead of the leader's.
    ahead_s: float


class Account(Struct, omit_defaults=True):
    """Times of day are the leader's, or a history's."""

    totals: Totals = field(default_factory=Totals)
    quote: Quote | None = None
    # While it was tuned, and while it was not.
    race: Race = field(default_factory=Race)
    forecast: Race = field(default_factory=Race)
    # The setting of the last step, and the least progress that had been made before its stay.
    stay: tuple[Setting, float] | None = None
    # The last step that is counted: when it ended, and how long it would take with no retry.
    position: Position = (0, 0)
    ended_at: float = 0.0
    step_s: float = 0.0
    # The latest times that it was held up.
    holds: tuple[Hold, ...] = ()
    # Of the last restart: when it was granted; that tuning caused it; that the job had ended.
    opened_at: float = 0.0
    is_setback: bool = False
    is_rest: bool = False
    # Why it began, unless that is not known.
    cause: str = ""
    odometer: Odometer = field(default_factory=Odometer)
    # As of the latter part of its run, for when it has ended.
    suggestions: tuple[Suggestion, ...] = ()
    # As in `Signals`.
    dropped_distances: int = 0
    # Of the machine that led the last step.
    lead_clock: LeadClock | None = None
    # The generations that began only to change its setting.
    switches: int = 0
    # By owner, as a relaunch may bring another's ticket.
    usage: dict[str, Usage] = {}
    straggler: Straggler | None = None
    work: Work | None = None
    # How releases up to 0.5.1 stored `suggestions`, with a range of gains.
    advice: tuple[tuple[str, Setting, float, float, bool], ...] = ()

    def __post_init__(self) -> None:
        earlier, self.advice = (Suggestion(*it[:2], it[-1]) for it in self.advice), ()
        self.suggestions += tuple(earlier)
        race, forecast = self.race, self.forecast
        if not race.most_twin:
            race.most_tuned, race.least_twin, race.most_twin = race.tuned, race.own, race.most_own
        if not forecast.most_twin:
            forecast.least_twin, forecast.most_twin = forecast.least_tuned, forecast.tuned

    @property
    def advised(self) -> Setting | None:
        """For a job that is not tuned: the setting that it would last have been given."""
        return self.quote.tuned.setting if self.quote and self.quote.is_forecast else None

    def by_owner(self, workers: int) -> dict[str, Usage]:
        """What 0.5.1 has counted is nobody's."""
        if self.usage or not self.totals.seconds:
            return self.usage
        return {"": Usage(self.totals.seconds * workers, self.totals.sent_bytes)}

    def charge(self, step: Measurement, owner: str, workers: int) -> None:
        """Before `add`. The time between two launches is not charged."""
        if (step.generation, step.step) > self.position:
            follows = self.position == (step.generation, step.step - 1)
            seconds = max(step.step_s, follows * (step.since_s or 0.0))
            used = Usage(seconds * workers, sum([it.sent_bytes for it in step.transfers]))
            self.usage = total_usage([self.by_owner(workers), {owner: used}])

    def add(self, step: Measurement, ended_at: float, settles: bool = True) -> None:
        """A step may be given twice, as after a failover, and counts once.

        Unless it `settles`, the savings are out of date until `settle` is called.
        """
        if (step.generation, step.step) <= self.position:
            return
        totals, seconds = self.totals, step.step_s
        if step.since_s is not None and step.generation == self.position[0] + 1:
            self.ended_at = ended_at - step.since_s  # Another leader's clock may have dated that.
        if step.generation > self.position[0] > 0:
            self._restart(step, ended_at - seconds)
        elif step.paused_s > seconds:  # Between two steps.
            self._pause(ended_at - seconds - step.paused_s, step.paused_s)
        elif step.since_s and self.position == (step.generation, step.step - 1):
            totals.update_s += max(step.since_s - seconds, 0.0)  # Such as taking a snapshot.
        if 0 < step.paused_s <= seconds:
            self._pause(ended_at - seconds, step.paused_s)
            seconds -= step.paused_s
        if step.attempts > 1 and seconds > self.step_s > 0:
            totals.faults_s += seconds - self.step_s
            self._hold(Hold(ended_at - seconds, ended_at - self.step_s, "retry"))
            seconds = self.step_s
        self.position, self.ended_at, self.step_s = (step.generation, step.step), ended_at, seconds
        self.is_setback, self.is_rest, self.cause = False, False, ""
        self.dropped_distances = step.signals.dropped_distances
        if (own_steps := step.signals.own_steps) is not None:
            if step.step == 1:  # Beyond what one round can make, it resumes from an export.
                self.odometer = Odometer(own_steps - 1 if own_steps > step.setting.batches else 0)
            self.odometer.add(step.step, own_steps)
        if not self.stay or self.stay[0] != step.setting:
            self.stay = (step.setting, self.race.least_tuned)
        self._add_parts(step, seconds)
        if step.slowest and step.parts:
            self._wait_for(*step.slowest, step.parts.stragglers_s)
        sent = sum([transfer.sent_bytes for transfer in step.transfers])
        # In a history of 0.2.0, a round may have made several updates.
        updates = step.setting.local_steps if step.updates is None else step.updates
        batches = step.setting.accumulation * updates
        totals.sent_bytes += sent
        totals.batches += batches
        if (bits := step.signals.sent_bits) is not None and not step.setting.kind.sums_in_pod:
            totals.coded_batches += batches
            totals.coded_bits += batches * bits
            totals.coded_noise += batches * (step.codec_error or 0.0)
        if self.quote:
            self._run(self.quote, step, seconds, sent, batches)
        if settles:
            self.settle()

    def redate(self, clock: LeadClock, began_at: float) -> None:
        """Another leader dated the last step, so the workers' clocks time the stop since then too.

        If they are two machines', either pair may disagree. The shorter time is then the least.
        """
        if before := self.lead_clock:
            by_workers = self.ended_at + before.ahead_s - clock.ahead_s
            is_one_machine = abs(before.epoch - clock.epoch) < _SAME_EPOCH_S
            possible = [at for at in (self.ended_at, by_workers) if at <= began_at]
            self.ended_at = by_workers if is_one_machine else max(possible, default=began_at)
            disputed_s = self.ended_at - min(possible, default=began_at)
            if disputed_s > _AGREEING_S and not (is_one_machine or self.is_rest):
                self.totals.disputed_s += disputed_s

    def stalled(self) -> None:
        """Its last setting made no progress for part of its stay: say half, and at worst all."""
        if self.stay and self.stay[1] < (race := self.race).least_tuned:
            race.tuned *= (1 + self.stay[1] / race.least_tuned) / 2
            race.least_tuned = self.stay[1]

    def _wait_for(self, rank: int, host: str, seconds: float) -> None:
        """Boyer and Moore's majority vote, weighted by time."""
        last = self.straggler or Straggler(rank, host, 0.0)
        lead_s = last.lead_s + (seconds if last[:2] == (rank, host) else -seconds)
        self.straggler = (
            last._replace(lead_s=lead_s) if lead_s > 0 else Straggler(rank, host, -lead_s)
        )

    def _add_parts(self, step: Measurement, seconds: float) -> None:
        totals = self.totals
        if step.parts:
            parts = astuple(step.parts)
        else:  # From workers of an earlier release.
            rest = max(step.step_s - step.compute_s - step.codec_s, 0.0)
            spine = min(rest, max([each.busy_s for each in step.transfers], default=0.0))
            parts = (step.compute_s, 0.0, rest - spine, step.codec_s, spine, 0.0)
        whole = sum(parts)
        if not (whole > 0 and isfinite(whole)):
            parts, whole = (1.0, 0.0, 0.0, 0.0, 0.0, 0.0), 1.0
        share = seconds / whole
        totals.compute_s += share * parts[0]
        totals.stragglers_s += share * parts[1]
        totals.pod_s += share * parts[2]
        totals.coding_s += share * parts[3]
        totals.spine_s += share * parts[4]
        totals.update_s += share * parts[5]

    def _run(
        self, quote: Quote, step: Measurement, seconds: float, sent: float, batches: float
    ) -> None:
        totals, (own, tuned, is_forecast), links = self.totals, quote, len(step.transfers)
        if step.setting != (running := own if is_forecast else tuned).setting:
            return
        if is_forecast and step.step <= _OPENING_STEPS:
            tuned, is_forecast = own, False
        race = self.forecast if is_forecast else self.race
        error = tuned.error_against(own, is_untried=is_forecast)
        times = seconds, running.alone_s, running.round_s
        if tuned == own:
            race.add(seconds, *[batches] * 7, 0.0, 0.0, 0.0)
        elif is_forecast:
            twin = tuned.setting.batches * seconds / tuned.round_s
            least, most = twin / tuned.worst_batches, twin / tuned.fewest_batches
            bounds = most, least / error, most * error
            race.add(seconds, batches, twin / tuned.batches, batches, least, *bounds, *times)
            rounds = batches * tuned.batches / tuned.setting.batches
            totals.forecast_bytes += sent - rounds * tuned.sent_bytes * links
        else:
            twin, useful = own.setting.batches * seconds, batches * (not step.skipped)
            made, least = useful / tuned.batches, useful / tuned.worst_batches
            crowded, alone = twin / own.round_s, twin / own.alone_s
            bounds = useful / tuned.fewest_batches, crowded / error, alone * error
            race.add(seconds, crowded, made, alone, least, *bounds, *times)
            totals.extrapolated_s += seconds * own.is_extrapolated
            totals.saved_bytes += made / own.setting.batches * own.sent_bytes * links - sent
            totals.extra_batches += batches - made

    def settle(self) -> None:
        totals, races = self.totals, (self.race, self.forecast)
        race, forecast = (Race() if each.is_contradicted else each for each in races)
        totals.contradicted_s = sum([each.seconds for each in races if each.is_contradicted], 0.0)
        totals.priced_s = race.seconds + forecast.seconds
        totals.saved_s = race.seconds * _gain(race.tuned, race.most_own) - totals.setbacks_s
        totals.least_saved_s = race.seconds * _gain(race.least_tuned, race.most_twin)
        most_gain = _gain(race.most_tuned, race.least_twin)
        # A short job makes many of its steps before its first prediction.
        totals.most_saved_s = race.seconds * most_gain + totals.unpriced_s * max(most_gain, 0.0)
        totals.least_saved_s -= totals.setbacks_s
        totals.most_saved_s -= totals.setbacks_s
        totals.forecast_s = -forecast.seconds * _gain(forecast.own, forecast.least_tuned)
        totals.least_forecast_s = -forecast.seconds * _gain(forecast.own, forecast.least_twin)

    def _restart(self, first: Measurement, began_at: float) -> None:
        """Steps that are done again lose their place in every total, and so their savings."""
        old, first_step = self.totals, first.step
        # A worker's return keeps the setting. So tuning is to blame for this stop, and no fault.
        is_switch = self.cause == "rejoined" and first_step > self.position[1]
        is_switch &= self.stay is not None and self.stay[0] != first.setting
        self.switches += is_switch
        self.is_setback |= is_switch
        trained_s = old.trained_s
        lost_s = min(max(self.position[1] + 1 - first_step, 0) * self.step_s, trained_s)
        kept = 1 - lost_s / trained_s if lost_s > 0 else 1.0
        self.race, self.forecast = (
            Race(*(kept * each for each in astuple(race))) for race in (self.race, self.forecast)
        )
        # A lead that is lost takes with it the measurements of steps that were made, and kept.
        unseen_s = max(first_step - 1 - self.position[1], 0) * self.step_s
        stopped_at = min(self.ended_at + unseen_s, max(began_at, self.ended_at))
        if began_at > stopped_at and not self.is_rest:
            lost_s += began_at - stopped_at
            if not is_switch:
                self._hold(Hold(stopped_at, began_at, self.cause))
        self.totals = replace(
            Totals(*(kept * each for each in astuple(old))),
            sent_bytes=old.sent_bytes,
            disputed_s=old.disputed_s,
            faults_s=old.faults_s + lost_s * (not self.is_setback),
            setbacks_s=old.setbacks_s + lost_s * self.is_setback,
        )
        if trained_s > 0:  # They are taken to have spent their time as the others did.
            share = (stopped_at - self.ended_at) / trained_s
            for name, seconds in list(old.parts.items())[:6]:
                setattr(
                    self.totals, f"{name}_s", getattr(self.totals, f"{name}_s") + share * seconds
                )

    def _pause(self, began_at: float, seconds: float) -> None:
        self.totals.faults_s += seconds
        self._hold(Hold(began_at, began_at + seconds, "paused"))

    def _hold(self, hold: Hold) -> None:
        self.holds = (*self.holds, hold)[-_KEPT_HOLDS:]


def is_overdue(waited_s: float, step_s: float) -> bool:
    """Whether the time since a job's last step is more than a step under way explains."""
    return waited_s > max(_OVERDUE_STEPS * step_s, _OVERDUE_S)


def _gain(made: float, twin_made: float) -> float:
    """The twin's time for the same progress, over the job's, less one."""
    return made / twin_made - 1 if twin_made > 0 else 0.0
