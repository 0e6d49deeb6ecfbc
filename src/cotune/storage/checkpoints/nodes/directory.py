"""Which store nodes there are, and which two of them may hold an acknowledged object."""

from collections import Counter
from collections.abc import Collection, Iterable
from enum import IntEnum
from functools import cached_property
from itertools import combinations

from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from cotune.core.tickets import ELSEWHERE, Address
from cotune.transport.hosts import is_loopback


class State(IntEnum):
    """It never goes back, and a number is never used again."""

    ACTIVE = 0
    DRAINING = 1
    REMOVED = 2


class Member(Struct, frozen=True, array_like=True):
    number: int
    address: Address
    # None if every pod reaches it without the spine.
    pod: int | None
    state: State = State.ACTIVE
    # Of its address and pod.
    version: int = 0
    # It rises at each override, and at the return that ends one.
    overrides: int = 0

    @property
    def is_overridden(self) -> bool:
        return bool(self.overrides % 2)

    def __str__(self) -> str:
        return f"store:{self.number}"

    def is_far_from(self, pod: int | None) -> bool:
        """Whether the spine may lie between them."""
        return self.pod is not None and (self.pod != pod or pod == ELSEWHERE)

    def may_meet_tenants(self, pod: int | None) -> bool:
        is_on_this_machine = self.pod == ELSEWHERE and is_loopback(self.address.host)
        return self.is_far_from(pod) and not is_on_this_machine

    def rank(self, key: str) -> int:
        """Rendezvous hashing: all callers try an object's nodes in the same order."""
        return xxh3_64_intdigest(f"{key} {self.number}".encode())


def merged(*lists: Iterable[Member]) -> tuple[Member, ...]:
    """The order does not matter, so nodes that trade their lists come to agree."""
    known: dict[int, Member] = {}
    for member in (each for members in lists for each in members):
        both = member, known.get(member.number, member)
        newer = max(both, key=lambda each: (each.version, each.address, str(each.pod)))
        state, overrides = max(it.state for it in both), max(it.overrides for it in both)
        known[member.number] = replace(newer, state=state, overrides=overrides)
    return tuple(known[number] for number in sorted(known))


class Directory(Struct, frozen=True, dict=True):
    """As one node sees the store."""

    members: tuple[Member, ...]
    # Those that take no upload just now, as they are silent, full or failing.
    unfit: frozenset[int] = frozenset()
    # Absent ones that the operator has given up, and those whose objects are all copied again.
    overridden: frozenset[int] = frozenset()
    covered: frozenset[int] = frozenset()
    # The queue that a sender over the spine may aim for.
    buffer_s: float = 0.01
    # What each that is in touch has room for.
    spare_bytes: dict[int, int] = {}
    # The pods whose links have a `store_cap`.
    capped: frozenset[int] = frozenset()

    def without(self, failed: Iterable[Member]) -> "Directory":
        """For a request that these have failed. A pod's only node may then be done without."""
        return replace(self, unfit=self.unfit.union(each.number for each in failed))

    def for_size(self, size: int) -> "Directory":
        spare = self.spare_bytes
        short = [each for each in self.active if spare.get(each.number, size) < size]
        return self.without(short) if short else self

    @cached_property
    def strict(self) -> "Directory":
        """By membership alone, so that no node's passing trouble makes its copy needless."""
        return replace(self, unfit=frozenset())

    @property
    def absent(self) -> frozenset[int]:
        return self.unfit.difference(self.spare_bytes)

    @cached_property
    def present(self) -> list[Member]:
        return [each for each in self.members if each.state != State.REMOVED]

    @cached_property
    def awaited(self) -> list[Member]:
        """Those that may hold the last copy of something."""
        return [each for each in self.present if each.number not in self.overridden | self.covered]

    @cached_property
    def active(self) -> list[Member]:
        staying = (each for each in self.members if each.state == State.ACTIVE)
        return [each for each in staying if each.number not in self.overridden]

    @cached_property
    def _spans_machines(self) -> bool:
        return len({each.address.host for each in self.active}) > 1

    @cached_property
    def counted(self) -> list[Member]:
        """Those whose copies count. One of unknown pod may be in the same as any other."""
        return self._of_known_pod if self._spans_known_pods else self.active

    @cached_property
    def _of_known_pod(self) -> list[Member]:
        return [each for each in self.active if each.pod != ELSEWHERE]

    @cached_property
    def _always_spans_pods(self) -> bool:
        return _always_span_pods(self.active)

    @cached_property
    def _spans_pods(self) -> bool:
        return self._span_pods(self.active)

    @cached_property
    def _spans_known_pods(self) -> bool:
        return self._span_pods(self._of_known_pod)

    def _span_pods(self, nodes: list[Member]) -> bool:
        pods = {each.pod for each in nodes if each.number not in self.unfit}
        return _always_span_pods(nodes) or len(pods) > 1

    def are_apart(self, one: Member, other: Member) -> bool:
        """Whether copies on these two are enough."""
        if self._spans_known_pods and ELSEWHERE in (one.pod, other.pod):
            return False
        return self._differ(one, other, self._spans_pods)

    def are_two_machines(self, one: Member, other: Member) -> bool:
        return self._differ(one, other, in_pod=False)

    def _differ(self, one: Member, other: Member, in_pod: bool) -> bool:
        same_machine = self._spans_machines and one.address.host == other.address.host
        return not (one.number == other.number or same_machine or (in_pod and one.pod == other.pod))

    def safe_pair(self, holders: Iterable[Member]) -> tuple[Member, Member] | None:
        return next((pair for pair in combinations(holders, 2) if self.are_apart(*pair)), None)

    def shows_all(self, answered: Collection[int], unhealed: Collection[int]) -> bool:
        """Whether every acknowledged object is on a node that has answered.

        One that has not healed since it started may have an old disk, but no two have.
        """
        absent = [each for each in self.awaited if each.number not in answered]
        doubtful = absent + [each for each in self.awaited if each.number in unhealed]
        hidden = (self._differ(a, b, self._always_spans_pods) for a in absent for b in doubtful)
        return len(answered) > 1 and not any(hidden)


def _always_span_pods(nodes: list[Member]) -> bool:
    """Even without any one node, whose loss must not stop all checkpoints."""
    largest = max(Counter(each.pod for each in nodes).values(), default=0)
    return len(nodes) - largest > 1
