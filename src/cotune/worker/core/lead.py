"""The job lead's side of the configuration protocol.

One `Lead` lasts as long as its worker leads, through any number of generations:

    request_generation -> Begin
    for each step s:  decide(s), then committed(measurement of s); or `step`, which is both
    or, if the configuration says why it is empty:  committed_empty_round -> Regroup
    finish -> Dismissed, or end_generation and request the next

Beside that, call `connected` whenever a controller replica takes the lead, `receive` with what it
sends, and `tick` about once a control interval. Each call returns the work to do, in order.
"""

from collections.abc import Iterable, Sequence
from math import inf
from typing import Literal

from msgspec.structs import replace

from cotune.core.configuration import Configuration, Position, Reason
from cotune.core.entries import Ending, Entry, LossCause, Manifest
from cotune.core.jobs import JobSpec, StartCause
from cotune.core.measurements import Measurement
from cotune.core.messages import (
    KEEPALIVE_S,
    LEDGER_BEHIND,
    MAX_DOORS,
    MAX_TEXT,
    REDONE_STEPS,
    REPORT_GAP,
    TOKEN_BITS,
    WINDING_DOWN_S,
    GenerationRequest,
    Report,
    Standstill,
    Update,
)
from cotune.core.terms import under
from cotune.core.tickets import Address
from cotune.worker.core.backlog import Backlog
from cotune.worker.core.lead_work import (
    Acknowledged,
    Alarm,
    Begin,
    Cut,
    Dismissed,
    Evicted,
    Knock,
    Listed,
    NewTerms,
    Refused,
    Regroup,
    Work,
)
from cotune.worker.core.rollback_schedule import RollbackSchedule
from cotune.worker.core.round import Sequel
from cotune.worker.core.round_messages import Orders
from cotune.worker.core.search import Search
from cotune.worker.core.snapshots import Snapshots, assumed_cost_s, first_wait, is_in_doubt
from cotune.worker.core.witnessing import checkpoint_step_of, contradiction

# A job never goes back past a published snapshot, so this many healthy steps must follow it first.
HEALTHY_STEPS = 3
# A group that has missed a generation gives absent ranks this long to bring its steps. They may
# first have to find that their own lead is silent.
LATER_STEPS_AWAITED_S = 15.0
_LAST_SAVE_AWAITED_S = 10.0
# A job stashes its step and fails once refusals have cost it so many saves, and lasted so long.
_SAVES_MISSED, _LEAST_REFUSED_S = 3, 60.0
REPLACED = Reason("fenced", "another lead has begun to start this job, and takes its place")


class Lead:
    """Unless it `saves`, it gives way to another launch at once.

    `launched_at` is given if its worker has been in no generation.
    """

    def __init__(
        self,
        control_interval: float,
        saves: bool = False,
        winding_down_s: float = WINDING_DOWN_S,
        launched_at: float | None = None,
    ) -> None:
        self._launched_at = launched_at
        self._supersedes: int | None = None
        self._winding_down_s = winding_down_s
        self._interval, self._saves = control_interval, saves
        self._backlog, self._report_gap = Backlog(), REPORT_GAP
        self._reported_at = self._kept_alive_at = -inf
        self._phase: Literal["running", "between", "finished"] = "between"
        self._ending: Ending | None = None
        self._stopped = False
        self._standstill: Standstill | None = None
        # The latest step that its workers have, and whether it offers to save that.
        self._holds: Position | None = None
        self._offers = saves
        # Of its last request; and those of the generation before that it need not wait for.
        self._doors: tuple[Address, ...] = ()
        self._search, self._went_back = Search(), 0
        self._alarmed: Reason | None = None
        self._spec: JobSpec | None = None
        self._request: GenerationRequest | None = None
        # The newest entry seen. Its number never decreases.
        self._entry: Entry | None = None
        self._generation = self._left = self._vacated = 0
        # The last generation of a launch that was to take this one's place, and never trained.
        self._outlived = 0
        # Of all the requests that it has made.
        self._tokens: set[int | None] = set()
        # Of the request that began the generation of `_entry`.
        self._token: int | None = None
        self._launch, self._overrules_at = 0, -inf
        # Up to this generation, no group has a later step than the one that asks.
        self._unbeaten = 0
        # The newest step whose configuration is final, and that configuration.
        self._announced = 0
        self._in_force: Configuration | None = None
        # The newest version taken: `_in_force`, or one whose step is still to come.
        self._taken: Configuration | None = None
        self._missed = False
        self._committed_version = 0
        self._cut_version = 0
        # As in `Report` and `Update`; and the pods of its last generation.
        self._joining = self._pods = frozenset[int]()
        self._room_for: frozenset[int] | None = None
        self._in_the_way_since = self._refused_since = inf
        self._share, self._capacity, self._unanswered = 1.0, inf, 0
        self._hurried, self._trusted_from = False, 0
        # Its pod has trained on by itself since the last generation; and when another group asked.
        self._is_alone, self._rivalled_at = False, -inf
        self._snapshots, self._restores = Snapshots(0.0, 0, HEALTHY_STEPS), 0

    @property
    def unsaved_measurements(self) -> int:
        return len(self._backlog)

    @property
    def weights_in_doubt(self) -> bool:
        """If training ends now, its last snapshot will not be published."""
        return self._snapshots.in_doubt

    @property
    def checkpoint_step(self) -> int:
        """Of the newest acknowledged checkpoint; 0 if there is none."""
        return checkpoint_step_of(self._entry) if self._entry else 0

    @property
    def saved(self) -> Manifest | None:
        """As in `Entry`. No worker need keep its step."""
        return self._entry.saved if self._entry else None

    @property
    def saved_step(self) -> int:
        return self.saved.step if self.saved else 0

    @property
    def expects_rest(self) -> bool:
        return bool(self._entry and self._entry.configuration.setting.kind.rests)

    @property
    def doors(self) -> tuple[Address, ...]:
        return self._doors

    @property
    def generation(self) -> int:
        """The last that it was given."""
        return self._generation

    @property
    def holds_generation(self) -> bool:
        """Whether the ledger, as far as is known, has the job live in this lead's generation."""
        known = self._entry.configuration.generation if self._entry else None
        return known == self._generation and not self._stopped

    @property
    def finished_in(self) -> int:
        """The generation that trained the job to its end, if one is known to have."""
        entry = self._entry
        is_over = entry and entry.ending and entry.ending.outcome not in ("failed", "cancelled")
        return entry.configuration.generation if entry and is_over else 0

    @property
    def _witnessed(self) -> int:
        return self._entry.number if self._entry else 0

    def request_generation(
        self,
        now: float,
        spec: JobSpec,
        cause: StartCause,
        token: int,
        after: int = 0,
        held: tuple[Position | None, Position | None] = (None, None),
        unopposed: bool = True,
        whole: bool = True,
        doors: tuple[Address, ...] = (),
        stashed: Position | None = None,
        stashed_life: int = 0,
        only_saves: bool = False,
        unheard_pods: int = 0,
        upload: Position | None = None,
        lost: LossCause | None = None,
        rested_in: int = 0,
    ) -> list[Work]:
        """Call only with a group that is gathered and out of the old generation.

        `token` is random, and `after` is the newest generation that any of them has been in.
        `held` is their last step and their copy. Unless `unopposed`, the other ranks may be a group
        too. Both then ask for the generation after the same one, which the ledger gives once.
        One that they `rested_in` is no other group's, so the controller alone waits for its steps.
        """
        self._leave_generation()
        if after and not self._generation:  # It has joined a launch of unknown age.
            self._launched_at = None
        self._doors, self._search, self._unbeaten = doors, Search(), rested_in
        self._spec, self._left = spec, max(self._left, after)
        self._tokens.add(token)
        self._launch = token >> TOKEN_BITS
        self._overrules_at = now + LATER_STEPS_AWAITED_S * (not whole) if unopposed else inf
        doors, holders = doors[:MAX_DOORS], doors[MAX_DOORS:]
        rest = doors, stashed, self._holds or held[0], stashed_life, only_saves, unheard_pods
        upload = upload if self._snapshots.is_under_way else None
        self._request = GenerationRequest(
            after, token, spec, cause, held[0], held[1], *rest, upload, lost, holders
        )
        return self._follow_ledger(now) or self._report(now)

    def ask_for_links(self, now: float, pods: Iterable[int]) -> list[Work]:
        """These have workers that could take part. Any that is new may need room under a cap."""
        before = self._joining
        self._joining = frozenset(pods if self._pods and self._room_for is not None else ())
        self._joining -= self._pods
        if self._joining == before:
            return []
        if self._room_for:
            self._room_for &= self._joining
        return self._report(now)

    @property
    def unbooked_pods(self) -> frozenset[int]:
        """A generation with one of these would have to wait for other jobs."""
        return frozenset() if self._room_for is None else self._joining - self._room_for

    def hold(self, now: float, step: Position | None, can_save: bool = True) -> list[Work]:
        """Its workers' latest step, for which any other group is to wait while it `can_save`."""
        before, self._holds, self._offers = self._claim, step, can_save and self._saves
        return self._report(now) if self._phase == "between" and self._claim != before else []

    @property
    def _claim(self) -> Position | None:
        return self._holds if self._offers else None

    def share(self, is_cut_off: bool) -> float:
        """Of its grant, that the job may use. A launch may begin beside one that is cut off."""
        versions = filter(None, (self._in_force, self._taken))
        is_capped = any(each.grant.ceiling < self._capacity for each in versions)
        return self._share / 2 if is_cut_off and is_capped else self._share

    def knows_later(self, generation: int) -> bool:
        """Whether another lead has begun one since."""
        is_anothers = self._token not in self._tokens
        return bool(
            is_anothers and (it := self._entry) and it.configuration.generation > generation
        )

    def superseded(self, after: int, launch: int) -> Reason | None:
        """Why workers that were last in generation `after` of `launch` must not go on."""
        entry, token = self._entry, self._token
        generation = entry.configuration.generation if entry else 0
        if not (entry and token and launch and 0 < after <= generation) or token in self._tokens:
            return None
        if generation <= self._outlived:
            return None
        if token >> TOKEN_BITS != launch and after < generation:
            return Reason("fenced", f"another lead has begun generation {generation} of this job")
        ending = entry.ending
        if ending and ending.outcome != "failed":
            return Reason("too-late", "the job has already finished")
        # A group that has missed a generation, and may not overrule it, has no way to go on.
        has_missed_it = max(after, self._unbeaten) < generation
        is_left_behind = has_missed_it and self._request and self._overrules_at == inf
        if ending and (is_left_behind or not ending.is_presumed):
            code = "unsound" if ending.is_unsound else "failed"
            return Reason(code, f"the job has failed: {ending.why}")
        return None

    def _follow_ledger(self, now: float) -> list[Work]:
        request, entry = self._request, self._entry
        if request and entry and entry.configuration.generation > request.after:
            if reason := self.superseded(self._left, self._launch):
                return self._stop(reason)
            is_void = entry.configuration.generation <= max(self._outlived, self._unbeaten)
            # The other side of a cut has only saved an earlier step of this group's generation.
            if request.only_saves and (live := request.live) and (saved := entry.checkpoint):
                is_its_own = saved.generation == entry.configuration.generation
                is_void |= is_its_own and saved.since == live[0] and saved.step < live[1]
            if now >= self._overrules_at or self._token in self._tokens or is_void:
                self._request = replace(request, after=entry.configuration.generation)
        return []

    def inherit(self, setbacks: Sequence[Measurement]) -> None:
        """Steps that went wrong under a lead that may have died before a controller heard."""
        if setbacks and setbacks[-1].generation > max(self._generation, self._left):
            self._backlog.unsent.extend(setbacks)
            self._left, self._committed_version = setbacks[-1].generation, setbacks[-1].version

    def end_generation(self, now: float) -> list[Work]:
        """A worker was lost. This also withdraws a request that has not been answered."""
        self._leave_generation()
        return self._report(now)

    def is_awaited(self, now: float) -> bool:
        """Whether another group has lately asked for a generation."""
        return now - self._rivalled_at < LATER_STEPS_AWAITED_S

    @property
    def last_step(self) -> Position | None:
        """That it has decided, unless the job has ended or another lead has gone on."""
        if not (self._entry and self._in_force) or self._in_force.why_empty:
            return None
        is_over = self._stopped or bool(self._ending or self._entry.ending)
        is_over |= self.knows_later(self._generation)
        return None if is_over else (self._generation, self._announced - 1)

    def go_alone(self, now: float, last: Begin) -> list[Work]:
        """From the `last_step`. It withdraws any request, and takes no snapshot."""
        assert self._in_force
        # The spine may have failed before the last generation had opened.
        carried = last.carried if last.carried and last.carried == self._holds else self.last_step
        self._is_alone = True
        configuration = replace(self._in_force, effective_step=self._announced)
        begin = Begin(configuration, self.saved, carried, life=last.life, overrides=last.overrides)
        return [*self.end_generation(now), begin]

    def goodbye(self, now: float) -> list[Work]:
        """It is about to hang up. Without this, half of its grant would stay booked."""
        if self._phase != "running":
            return []
        self._holds, self._standstill, self._stopped = None, None, False
        work, self._stopped = self.end_generation(now), True
        return work

    def committed_empty_round(self) -> Regroup:
        """The generation's version has run, so the next may be given another."""
        assert self._in_force and self._in_force.why_empty
        version = self._committed_version = self._in_force.version
        why = f"version {version} ran one empty round, as {self._in_force.why_empty}"
        return Regroup("rejoined", why)

    def step(
        self, now: float, measurement: Measurement, every: float | None = None
    ) -> tuple[Sequel, list[Work]]:
        """A whole step, for a caller with no update to apply between its commit and its report."""
        return self.decide(now, measurement.step, every), self.committed(now, measurement)

    def decide(self, now: float, step: int, every: float | None) -> Sequel:
        """What follows `step`, to go out with its commit. `every` is None for no snapshots.

        The snapshot is settled first: it is of weights that the next step's risk does not touch.
        """
        self._snapshots.note_commit(now, step)
        snapshot = every is not None and self.snapshot_due(now, step, every)
        before, following = self._in_force, self.announce(step + 1)
        assert before
        is_healthy = self._snapshots.unhealthy_step < max(step - 1, 0)
        copy = self._copies.due(now, step, before, following, is_healthy)
        return Sequel(following, snapshot, Orders(copy))

    def stream_on(self, step: int) -> None:
        """A version that would end streaming at `step` is reported as missed, and so deferred."""
        unites = (taken := self._taken) and not taken.setting.kind.pods_differ
        if taken and unites and taken.effective_step == step > self._announced:
            self._taken, self._missed = self._in_force, True

    def doubt(self) -> None:
        """The generation has begun from a step without a finite loss."""
        self._snapshots.in_doubt = True

    def save_soon(self) -> None:
        self._snapshots.skip_wait()

    def hurry(self) -> None:
        """No step will follow the snapshot, so none can vouch for it."""
        self._hurried = True

    def announce(self, step: int) -> Configuration:
        """The configuration of `step`, to go out with the commit before it. It is now final."""
        taken, in_force = self._taken, self._in_force
        if taken is None or in_force is None or not 0 <= step - self._announced <= 1:
            raise AssertionError(f"step {step} announced after step {self._announced}")
        self._announced = step
        if taken.effective_step == step:
            self._in_force = in_force = taken
        if in_force.risky:
            self._snapshots.risky_step = step
        return in_force

    def committed(self, now: float, measurement: Measurement, voted: float = inf) -> list[Work]:
        """A version counts as run only once all pods have `voted` for its first step."""
        assert self._in_force
        self._standstill = None
        self._holds = measurement.generation, measurement.step
        snapshots = self._snapshots
        snapshots.committed_step = measurement.step
        snapshots.unproven = measurement.signals.unproven
        urgent = measurement.version > self._committed_version and not self._is_alone
        urgent &= voted >= self._in_force.effective_step
        if urgent:
            self._committed_version = measurement.version
        snapshots.in_doubt = is_in_doubt(
            measurement.signals, measurement.skipped, snapshots.in_doubt
        )
        # Steps taken alone say nothing of a setting's speed, and may not count.
        if snapshots.in_doubt or not self._is_alone:
            self._backlog.add(now, measurement)
        if measurement.skipped or snapshots.in_doubt:
            urgent |= snapshots.unhealthy_step < measurement.step - 1
            snapshots.unhealthy_step = measurement.step
        urgent |= self._phase == "running" and snapshots.publish(finished=False)
        if urgent or now - self._reported_at >= self._report_gap * self._interval:
            return self._report(now)
        return []

    def snapshot_due(self, now: float, step: int, every: float) -> bool:
        """Whether to snapshot the state after `step`. If so, `uploaded` must follow."""
        return self._snapshots.due(now, step, every)

    def uploaded(self, now: float, manifest: Manifest | None) -> list[Work]:
        """The store holds all of a snapshot. None: the upload failed."""
        carried = self._entry.upload if self._entry else None
        is_old = manifest and manifest.generation != self._generation
        if self._phase == "between" or (manifest and is_old and manifest.position != carried):
            return []
        if self._ending and self._ending.outcome == "failed":  # Its weights may have gone bad.
            return []
        self._snapshots.uploaded(manifest, now)
        self._refused_since = inf if manifest else self._refused_since
        is_last = self._hurried or self._phase == "finished"
        return self._report(now) if self._snapshots.publish(is_last) else []

    def must_make_way(self, now: float) -> bool:
        """If it has no round left. Its last save then begins again, so a short one is let end."""
        return now - self._in_the_way_since >= _LAST_SAVE_AWAITED_S

    def refused(self, now: float, checkpoint_every: float) -> bool:
        """The store would not take a snapshot. Return whether it is time to give up."""
        self._refused_since = min(now, self._refused_since)
        self._snapshots.retry_soon()
        return now - self._refused_since >= max(_SAVES_MISSED * checkpoint_every, _LEAST_REFUSED_S)

    def drop_snapshot(self) -> None:
        self._snapshots.drop()

    def ask_for_room(self, now: float, snapshot: Position | None = None) -> list[Work]:
        """The store is full, so the job's older checkpoints should give way."""
        work = self._report(now)
        return [
            replace(it, needs_room=True, room_for=snapshot) if isinstance(it, Report) else it
            for it in work
        ]

    def finish(self, now: float, ending: Ending) -> list[Work]:
        """The job is over. `Dismissed` follows once the ledger has recorded that."""
        if self._phase == "running" and ending.outcome != "failed":
            self._snapshots.publish(finished=True)
        self._phase, self._request = "finished", None
        self._ending = replace(ending, why=ending.why[:MAX_TEXT])
        return self._report(now)

    def connected(self, now: float) -> list[Work]:
        self._backlog.rewind()
        return self._report(now)

    def tick(
        self, now: float, whole: bool = True, standstill: Standstill | None = None
    ) -> list[Work]:
        """Repeats whatever has gone unanswered. `whole`: no rank is known to be away."""
        self._standstill = standstill
        waiting = self._request or self._missed or self._phase == "finished"
        unsent = self._backlog.unsent or self._snapshots.published
        if (waiting or unsent) and now - self._reported_at >= self._interval:
            return self._follow_ledger(now) or self._report(now)
        quiet_s = now - max(self._reported_at, self._kept_alive_at)
        is_stuck = self._phase == "running" and not whole
        is_due = self._claim or standstill or (whole and self._phase == "running")
        if is_due and quiet_s >= KEEPALIVE_S and not unsent:
            # It must not hold back the report of the step under way.
            self._kept_alive_at = now
            return self._report(self._reported_at, is_stuck)
        return []

    def receive(self, now: float, update: Update) -> list[Work]:
        if self._stopped:
            return []
        if self._entry and update.life is not None and update.life != self._entry.life:
            deleted = Reason("refused", "the job was deleted, and another has its name")
            return self._stop(deleted) if update.life > self._entry.life else []
        if words := contradiction(self._entry, update):
            testimony = Report(
                self._witnessed, entry=self._entry, spec=self._spec, doors=self._doors[:MAX_DOORS]
            )
            return [*self._alarm(Reason(LEDGER_BEHIND, words)), testimony]
        if refusal := update.refusal:
            return self._hear_refusal(refusal, update.asker)
        eviction, work = self._hear_eviction(now, update), list[Work]()
        if eviction and not self._saves:
            return self.give_way(now)
        self._backlog.forget(update.saved)
        entry, known = update.entry, self._entry
        if entry and entry.number >= self._witnessed:
            self._share, self._capacity = update.share, update.capacity
            self._report_gap = update.report_gap
            self._room_for = update.room_for
            self._in_the_way_since = min(now, self._in_the_way_since) if update.makes_way else inf
        if entry and (known is None or entry.number > known.number):
            work += self._witness(now, entry, update)
        if self._phase == "running" and update.outdated == self._generation:
            work.append(NewTerms())
        if update.resend:
            work += self.connected(now)
        if self._request and update.evicted:
            self._went_back = update.went_back
            work += self._try_doors(now, update.evicted, update.doors, update.holders)
        # Last, as carrying it out makes a new request, which a `Begin` would be taken to answer.
        return work + eviction

    def _hear_refusal(self, refusal: Reason, asker: int | None) -> list[Work]:
        if refusal.code == LEDGER_BEHIND:
            return self._alarm(refusal)
        if asker is None or refusal.code != "refused":
            return self._stop(refusal)
        if not (self._request and self._request.token == asker):
            return []
        return [Refused(refusal)] if self._request.live or self._left else self._stop(refusal)

    def _hear_eviction(self, now: float, update: Update) -> list[Work]:
        if not update.evicted or update.asker in self._tokens or self._phase == "finished":
            return []
        self._rivalled_at = now
        if self._generation and 0 < self._age_s(now) < update.asker_waited_s:
            # That launch is the earlier one. It ends once this one has shown that it can train.
            self._supersedes = update.asker if self._committed_version else None
            return []
        if self._phase == "running":
            is_meant = update.evicted == self._generation
        elif is_meant := self._claim is not None and update.awaited == self._claim:
            self._unbeaten = update.evicted
        return [Evicted(update.asker and update.asker >> TOKEN_BITS)] if is_meant else []

    def _age_s(self, now: float) -> float:
        return 0.0 if self._launched_at is None else now - self._launched_at

    def _try_doors(
        self, now: float, generation: int, doors: Sequence[Address], holders: Sequence[Address]
    ) -> list[Work]:
        unknown, work = self._search.of(generation, (*doors, *holders)), []
        if set(doors) & set(self._doors):  # No two can listen at one address.
            work = self.vacated(now, generation)
        to_try = dict.fromkeys((*doors, *unknown) if generation > self._vacated else unknown)
        return [*work, *(Knock(generation, door, door not in doors) for door in to_try)]

    def give_way(self, now: float) -> list[Work]:
        self._offers = False
        return self.end_generation(now) + self._stop(REPLACED)

    def outlive(self, generation: int) -> None:
        self._outlived = generation

    def found(
        self, now: float, knock: Knock, holds: Position | None, is_proof: bool = True
    ) -> list[Work]:
        """What the process at a door holds; nothing, also if there seems to be none."""
        if not (request := self._request):
            return []
        own = [held[1] + REDONE_STEPS for held in (request.holds, request.stashed) if held]
        is_kept = holds and holds[0] >= self._went_back
        is_later = holds and is_kept and holds[1] > max([self.checkpoint_step, *own])
        is_of_use = bool(is_later and (self._saves or request.live))
        is_over = self._search.note(knock.generation, knock.door, is_of_use, is_proof)
        return self._report(now) if is_over else []

    def awaits_save_of(self, held: Position | None) -> bool:
        """Whether this is a new launch, and can get that state only from the store."""
        is_new = self._request and not self._request.live and self._saves
        return bool(is_new and held and held[1] > self.saved_step)

    def vacated(self, now: float, generation: int) -> list[Work]:
        """A worker of this generation is gone, so it is over."""
        is_news, self._vacated = generation > self._vacated, max(generation, self._vacated)
        return self._report(now) if is_news else []

    def unanswered(self, now: float, generation: int) -> list[Work]:
        """A door of this generation is silent. The request's next repeat says so."""
        self._unanswered = generation
        return []

    def _witness(self, now: float, entry: Entry, update: Update) -> list[Work]:
        token, known = update.token, self._entry or entry
        if entry.configuration.generation > known.configuration.generation and self._holds:
            # If this lead has slept, its group may have gone there, and it is about to hear so.
            self._overrules_at = max(self._overrules_at, now + WINDING_DOWN_S)
        self._entry, self._token, self._restores = entry, token, update.restores
        work: list[Work] = []
        published = self._snapshots.published
        if published and entry.checkpoint == replace(published, is_crossing=False):
            work.append(Acknowledged(published))
            self._snapshots.published = None
        elif published and entry.unacknowledged == published:
            work.append(Listed(published))
            self._snapshots.published = None
        generation = entry.configuration.generation
        unwanted = self._phase == "between" and not (self._request and self._request.token == token)
        if unwanted and token in self._tokens:
            self._left = max(self._left, generation)
        if self._request:
            if token == self._request.token:
                self._spec = under(self._request.spec, update.overrides)
                if not self._request.only_saves and (why := self._objection(entry.configuration)):
                    return work + self._stop(why)
                begin = self._begin(now, entry)
                work.append(replace(begin, handovers=update.handovers, overrides=update.overrides))
            else:
                work += self._follow_ledger(now)
            return work + self._report(now)
        if self._phase == "between":
            return work
        if generation > self._generation:
            text = f"another lead has begun generation {generation} of this job"
            reason = self.superseded(self._generation, self._launch)
            if self._launch and not reason:
                return [*work, *self.end_generation(now), Regroup("lost-worker", text)]
            return work + self._stop(reason or Reason("fenced", text))
        if entry.ending and entry.ending.is_presumed:  # It was taken for dead.
            if self._phase == "finished":
                return work + self._report(now)
            text = "the controller took its lead to have exited"
            return [*work, *self.end_generation(now), Regroup("lost-worker", text)]
        if entry.kind == "finish":
            return work + self._stop(Reason("finished", "the job has finished"))
        if self._phase == "running":
            work += self._consider(now, entry.configuration)
        return work

    def _consider(self, now: float, offer: Configuration) -> list[Work]:
        """Take a new version if its step is still to be announced; else report the miss."""
        assert self._taken
        if offer.version == self._taken.version:
            return []
        work: list[Work] = []
        if offer.grant.ceiling < self._taken.grant.ceiling and offer.version > self._cut_version:
            self._cut_version = offer.version
            work.append(Cut(offer.version, offer.grant))
        if offer.undoes == self._generation:
            return [*work, Regroup("undone", f"a trial is undone: {offer.reason.text}")]
        if why := self._objection(offer):
            return work + self._alarm(why)
        self._missed = offer.effective_step <= self._announced
        if self._missed:
            return work + self._report(now)
        self._taken = offer
        return work

    def _objection(self, offer: Configuration) -> Reason | None:
        assert self._spec
        if offer.why_empty or self._spec.permits(offer.setting, offer.warrant):
            return None
        text = f"version {offer.version} is at {offer.setting}, which the job's options forbid"
        return Reason("refused", text)

    def _begin(self, now: float, entry: Entry) -> Begin:
        configuration = entry.configuration
        # After a divergence, an early snapshot would only lie closer to the next one.
        wait = 1.0 if self._request and self._request.cause == "diverged" else first_wait(entry)
        if self._request and entry.carried and entry.carried == self._request.stashed:
            wait = 0.0  # A signal's save is still owed.
        # A copy of the last step would not do for a trial that was under way by then.
        last = (self._request.live, self._request.stashed) if self._request else ()
        lacks_copy = not (entry.carried and entry.carried in last)
        # A copy may hold the start of the divergence that led back to it, so is not copied again.
        if entry.carried and self._request and self._request.cause == "diverged":
            self._trusted_from = configuration.effective_step + HEALTHY_STEPS
        elif lacks_copy:
            self._trusted_from = 0
        assert self._spec
        was_empty = bool(self._in_force and self._in_force.why_empty)  # So it took no copy.
        self._copies = RollbackSchedule(
            now, self._spec, lacks_copy or was_empty, self._trusted_from
        )
        # A job that has diverged should not hurry to save.
        faults = 0 if self._request and self._request.cause == "diverged" else self._restores
        self._request, self._hurried, self._is_alone = None, False, False
        self._pods = frozenset(self._spec.pod_sizes)
        self._phase = "running"
        self._generation = configuration.generation
        self._in_force = self._taken = configuration
        self._announced = configuration.effective_step
        step = self._announced - 1
        if not entry.upload:
            unsaved = step - checkpoint_step_of(entry)
            cost_s = self._snapshots.cost_s or assumed_cost_s(entry.checkpoint)
            self._snapshots = Snapshots(now, step, HEALTHY_STEPS, wait, unsaved, faults, cost_s)
        self.announce(self._announced)
        rest = entry.given_up, entry.life, entry.upload
        return Begin(configuration, entry.saved, entry.carried, *rest)

    def _leave_generation(self) -> None:
        self._phase, self._left = "between", max(self._left, self._generation)
        self._request = None
        self._missed = False

    def _alarm(self, reason: Reason) -> list[Work]:
        repeated, self._alarmed = reason == self._alarmed, reason
        return [] if repeated else [Alarm(reason)]

    def _stop(self, reason: Reason) -> list[Work]:
        self._stopped = True
        return [Dismissed(reason)]

    def _report(self, now: float, is_stuck: bool = False) -> list[Work]:
        if self._stopped:
            return []
        self._reported_at = now
        reports: list[Work] = []
        more = True
        while more:
            follows, batch = self._backlog.next_batch()
            more = bool(self._backlog.unsent)
            reports.append(
                Report(
                    witnessed=self._witnessed,
                    life=self._entry.life if self._entry else None,
                    generation=self._generation,
                    announced=self._announced,
                    phase=self._phase,
                    left=max(self._left, self._vacated),
                    ending=self._ending,
                    taken=self._taken.version if self._taken else 0,
                    committed=self._committed_version,
                    missed=self._missed,
                    measurements=batch,
                    clock=now,
                    follows=follows,
                    more=more,
                    request=self._request,
                    checkpoint=self._snapshots.published,
                    unanswered=self._unanswered,
                    holds=self._claim,
                    is_stuck=is_stuck,
                    deserted=self._search.deserted,
                    sighted=self._search.take_sighting(),
                    tried=self._search.doors if self._search.deserted else 0,
                    may_be_firewall=self._search.may_be_firewall,
                    standstill=self._standstill,
                    winding_down_s=self._winding_down_s,
                    joining=self._joining,
                    is_refused=self._refused_since < inf,
                    waited_s=0.0 if self._generation else self._age_s(now),
                    supersedes=self._supersedes,
                )
            )
        self._unanswered, self._supersedes = 0, None
        return reports
