"""How pods that all compute the whole batch agree on a step, with none waiting for the spine.

The lead's pod commits by itself. Each other pod follows: before its update it compares the hash of
its own sum with the lead's, and takes the lead's sum if they differ. The lead hears their votes
late, and waits only when it is too far ahead. journal/mirrored-rounds.md has the other designs.
"""

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from cotune.collective.core.plan import Plan
from cotune.core.errors import WeightsDiffer
from cotune.worker.core.round import Decide, Send, Sequel, commit_of
from cotune.worker.core.round_messages import Committed, Followed, Led, Objection, Owed, Ready

# The lead is ahead by at most so many steps, seconds of compute, and bytes that a worker keeps.
# That hides a round trip. More steps were measured to gain nothing, and a fault loses them.
MOST_AHEAD, AHEAD_S, _KEPT_BYTES = 2, 1.5, 1 << 27
# Two mismatches within so many steps end mirroring.
_REPEATED_WITHIN = 100
SUMS_DIFFER = "its sum differs from that of the lead's pod"
UNLIKE = "its pods get different sums from one batch, as with unlike processors or thread counts"


class Mirror:
    """One worker's side, for one generation. Take `outbox` after each call."""

    def __init__(self, plan: Plan, rank: int, decide: Decide | None) -> None:
        self._plan, self._decide, self._pod = plan, decide, plan.pod_of[rank]
        self._heads = plan.counterparts(rank) if decide else ()
        self._below = plan.pod(rank).children(rank, 0)
        self.leads = self._pod == plan.pod_of[plan.lead]
        owned = plan.gradient_bytes // len(plan.pod(plan.lead).ranks)
        self.window = min(MOST_AHEAD, _KEPT_BYTES // max(owned, 1))
        self.outbox: list[Send] = []
        # By pod, the last step that this worker has heard it to be owed.
        self.owed: dict[int, int] = {}
        # On a head: by step, the lead's commits; and by rank, the last vote of each other head.
        self._led: dict[int, Led] = {}
        self._followed: dict[int, Followed] = {}
        self._told: Followed | None = None
        # On the lead: its last step, and the first since it last summed, or met a mismatch.
        self.step = self._entered = self._calm_from = -1
        self._mismatched: set[int] = set()
        self._differs = self._is_called = False
        # By timed step, the ranks' paces so far.
        self._paces: dict[int, dict[int, float]] = {}

    @property
    def is_unlike(self) -> bool:
        last, before, *_ = *sorted(self._mismatched, reverse=True), 0, 0
        return bool(before) and last - before <= _REPEATED_WITHIN

    @property
    def followed(self) -> int:
        """The last step for which all pods have voted. Only the lead knows of any."""
        votes = map(self._followed.get, self._heads)
        return min((vote.step if vote else -1 for vote in votes), default=self.step)

    def take_paces(self) -> tuple[tuple[int, float], ...]:
        """On the lead: of the timed steps for which all pods have now voted."""
        done = [step for step in self._paces if step <= min(self.followed, self.step)]
        return tuple(pace for step in done for pace in self._paces.pop(step).items())

    def conclude(self, held: Ready) -> Committed | Objection | None:
        """A head's pod has voted. None: ask again after the next message."""
        return self._lead(held) if self._decide else self._follow(held)

    def receive(self, peer: int, message: Followed | Led | Owed) -> None:
        match message:
            case Followed(step):
                self._followed[peer] = max(self._followed.get(peer, message), message, key=_step)
                self._is_called |= message.needs_all and step >= self._entered
                self._note_paces(step, message.paces)
                self._check(peer, message)
            case Led(commit):
                if commit.offer or commit.stamp.step not in self._led:
                    self._led[commit.stamp.step] = message
                self._owe(self._pod, commit.stamp.step)
            case Owed(pod, step):
                self._owe(pod, step)

    def hear_worry(self, peer: int) -> None:
        """A pod that has lost a worker cannot follow, and would have to fetch the whole state."""
        if peer in self._heads:
            self._calm_from = max(self._calm_from, self.step + 1)

    def relink(self, peer: int) -> None:
        if peer in self._below:
            self.outbox += [Send((peer,), Owed(*each)) for each in self.owed.items()]
        elif peer in self._heads:
            since = self._followed[peer].step if peer in self._followed else 0
            self.outbox += [Send((peer,), led) for n, led in self._led.items() if n >= since]
        elif self._told and peer == self._plan.lead:
            self.outbox.append(Send((peer,), self._told))

    def _lead(self, held: Ready) -> Committed | None:
        assert self._decide
        step = held.stamp.step
        if step > self.step + 1:
            self._entered = self._calm_from = step
            self.step, self._is_called = step - 1, False
        if step - self.followed > self._most_ahead(step, held.compute_s):
            return None
        led = Led(commit_of(held), held.digest, held.sum_hash, xxh3_64_intdigest(_offer(held)))
        for vote in (it for it in self._followed.values() if it.step == step):
            self._judge(led, vote)
        needs_all = held.needs_all or self._is_called or self.is_unlike
        digest = None if self._differs else led.digest
        sequel = self._decide(replace(held, digest=digest, needs_all=needs_all))
        if not isinstance(sequel, Sequel):  # The generation has ended.
            return None
        commit, self.step = commit_of(held, sequel), step
        self._note_paces(step, held.paces)
        self._led = {n: it for n, it in self._led.items() if n >= self.followed}
        self._led[step] = replace(led, commit=commit)
        self.outbox.append(Send(self._heads, replace(led, commit=replace(commit, offer=b""))))
        for head, vote in self._followed.items():
            if vote.step == step:
                self._check(head, vote)
        return commit

    def _note_paces(self, step: int, paces: tuple[tuple[int, float], ...]) -> None:
        if paces and (step >= self.step or step in self._paces):
            self._paces.setdefault(step, {}).update(paces)

    def _most_ahead(self, step: int, compute_s: float) -> float:
        """It opens as steps match. All pods' weights vouch for a snapshot, in the step after it."""
        if (before := self._led.get(step - 1)) and before.commit.snapshot:
            return 0
        return min(self.window, (step - self._calm_from) // 2, AHEAD_S / max(compute_s, 1e-9))

    def _check(self, head: int, vote: Followed) -> None:
        """Sends a pod what it lacks of a step that the lead has committed."""
        if led := self._led.get(vote.step):
            self._judge(led, vote)
            if not (self._differs or _fits(led, vote.sum_hash)):
                self._owe(self._plan.pod_of[head], vote.step)
            if vote.offer_hash != led.offer_hash:
                self.outbox.append(Send((head,), led))

    def _judge(self, led: Led, vote: Followed) -> None:
        self._differs |= vote.digest != led.digest
        is_alike = (vote.sum_hash, vote.offer_hash) == (led.sum_hash, led.offer_hash)
        if not (is_alike or led.commit.is_skipped):
            self._mismatched.add(vote.step)
            self._calm_from = max(self._calm_from, self.step + 1)

    def _follow(self, held: Ready) -> Committed | Objection | None:
        step = held.stamp.step
        offers = {xxh3_64_intdigest(_offer(held)): _offer(held)}
        vote = Followed(step, held.digest, held.sum_hash, min(offers), held.needs_all, held.paces)
        if vote != self._told:
            self._told = vote
            self.outbox.append(Send((self._plan.lead,), vote))
        self._led = {n: it for n, it in self._led.items() if n >= step}
        if not (led := self._led.get(step)) or led.commit.stamp.version != held.stamp.version:
            return None
        if held.digest != led.digest:
            raise WeightsDiffer(f"the workers' weights differ after step {step - 1}")
        if not _fits(led, held.sum_hash):
            return Objection(held.stamp, SUMS_DIFFER)
        offers[xxh3_64_intdigest(led.commit.offer)] = led.commit.offer
        offer = offers.get(led.offer_hash)
        return None if offer is None else replace(led.commit, stamp=held.stamp, offer=offer)

    def _owe(self, pod: int, step: int) -> None:
        if step > self.owed.get(pod, 0):
            self.owed[pod] = step
            self.outbox.append(Send(self._below, Owed(pod, step)))


def _fits(led: Led, sum_hash: int) -> bool:
    """Any sum will do for a step that all skip."""
    return sum_hash == led.sum_hash or bool(led.commit.is_skipped)


def _offer(vote: Ready) -> bytes:
    return vote.offer[1] if vote.offer else b""


def _step(vote: Followed) -> int:
    return vote.step
