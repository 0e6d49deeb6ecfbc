"""Which states must not be saved or trained on, as their weights differ or may differ.

A vote compares the weights of the step before. So no vote need have compared a group's last step,
or only a worker that has died since may have seen it fail. It is compared here once more.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Hashable, Iterable, Mapping
from typing import TypeVar

from msgspec.structs import replace

from cotune.core.configuration import Position
from cotune.worker.core.round_messages import Present, Stashed

Key = TypeVar("Key", bound=Hashable)

# Rounding shows within so many. Later, one elder's word counts for no more than a latecomer's.
_FIRST_STEPS = 32


def differing_step(answers: Collection[Present]) -> int | None:
    """A step after which two of these workers hold different weights."""
    applied = [(its.pod, its.digests) for its in answers if its.digests]
    of_all = _ambiguous((its.position, its.shared) for _, its in applied)
    of_pods = _ambiguous(((its.position, pod), its.of_pod) for pod, its in applied)
    return max((step for _, step in of_all | {position for position, _ in of_pods}), default=None)


def unlike_latecomers(answers: Mapping[int, Present]) -> set[int]:
    """The ranks whose update differs from that of all who trained before them.

    It is empty unless that explains every difference, which a script's write would not.
    """
    groups: dict[Hashable, dict[int, int]] = defaultdict(dict)
    ages: dict[int, int] = {}
    for rank, its in answers.items():
        if digests := its.digests:
            if digests.needs_match:
                return set()
            ages[rank] = digests.position[1] - its.first_step[1]
            for pod, digest in (None, digests.shared), (its.pod, digests.of_pod):
                groups[digests.position, pod] |= {rank: digest} if digest else {}
    unlike: set[int] = set()
    for by_rank in filter(None, groups.values()):
        first, right = min((answers[rank].first_step, its) for rank, its in by_rank.items())
        others = {rank for rank, its in by_rank.items() if its != right}
        is_seconded = len(by_rank) - len(others) > 1
        for rank in others:
            if answers[rank].first_step == first or not (is_seconded or ages[rank] < _FIRST_STEPS):
                return set()
        unlike |= others
    return unlike


def latecomers(answers: Mapping[int, Present]) -> set[int]:
    """The ranks whose processes came after another had trained."""
    firsts = {rank: its.first_step for rank, its in answers.items()}
    earliest = min(filter(any, firsts.values()), default=None)
    return {rank for rank, first in firsts.items() if earliest and first != earliest}


def differing_stashes(stashes: Iterable[Stashed]) -> set[Position]:
    """By their `progress`."""
    by_state = [(replace(its, digest=0, pod_digest=0), its) for its in stashes]
    of_all = _ambiguous((state, its.digest) for state, its in by_state)
    of_pods = _ambiguous((state, its.pod_digest) for state, its in by_state)
    return {its.progress for its in of_all | of_pods}


def unsound_states(answers: Collection[Present]) -> set[Position]:
    """By their `progress`. Weights that were written to are sound only if two workers hold them."""
    unsound = differing_stashes(its.stashed for its in answers if its.stashed)
    holders = Counter(its.digests for its in answers)
    for its in answers:
        unsound.update(its.unsound)
        if its.digests and its.digests.needs_match and holders[its.digests] == 1:
            unsound.add(its.digests.position)
    return unsound


def _ambiguous(digests: Iterable[tuple[Key, int]]) -> set[Key]:
    """The keys that have more than one digest. 0 stands for none."""
    seen: dict[Key, set[int]] = defaultdict(set)
    for key, digest in digests:
        seen[key].add(digest)
    return {key for key, its in seen.items() if len(its - {0}) > 1}
