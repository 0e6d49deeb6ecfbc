"""What a replacement needs to go on with a rank's data outlives the loss of any machine."""

import msgspec
import pytest

from cotune.collective.core.plan import Plan
from cotune.transport.frames import MAX_MESSAGE_BYTES
from cotune.worker.core.own_parts import OwnParts, lead_may_lack, offered
from cotune.worker.core.round_messages import OwnPart, RollCall


def spread(pods, keepsake):
    """By rank, whose parts it was given."""
    plan, ranks = Plan(pods, 32, tuple(range(len(pods)))), range(len(pods))
    parts = [OwnParts(r, plan.vote_parent(r), plan.vote_children(r)) for r in ranks]
    given = [[] for _ in ranks]
    mail = [(r, r, OwnPart(1, 1, r, b"", keepsake)) for r in ranks]
    for sender, rank, part in mail:
        given[rank].append(part.rank)
        mail += [(rank, to, part) for send in parts[rank].add(part, sender) for to in send.peers]
    return [sorted(each) for each in given]


@pytest.mark.parametrize("pods", [(0, 0, 1, 1), (0,) * 16, (0, 1, 2) * 4])
def test_every_worker_is_given_every_keepsake_once(pods):
    assert spread(pods, keepsake=True) == [list(range(len(pods)))] * len(pods)


def test_the_parts_of_a_snapshot_only_climb_to_the_lead():
    assert spread((0, 0, 1, 1), keepsake=False) == [[0, 1, 2, 3], [1], [2, 3], [3]]


def held(workers, size=0, generation=1):
    return {rank: OwnPart(generation, 1, rank, bytes(size), True) for rank in range(workers)}


@pytest.mark.parametrize("size", [12_000, 100_000, 1_000_000])
def test_what_an_heir_offers_fits_in_a_message(size):
    offer = offered(held(32 if size > 12_000 else 256, size), (None, *range(8, 32)), turn=1)
    assert len(msgspec.msgpack.encode(offer)) < MAX_MESSAGE_BYTES - 50_000


@pytest.mark.parametrize(("workers", "turns"), [(32, [3]), (256, range(4, 9))])
def test_a_few_heirs_offer_every_keepsake_between_them(workers, turns):
    keepsakes = held(workers, 12_000)
    ranks = {part.rank for turn in turns for part in offered(keepsakes, (8,), turn)}
    assert ranks == set(range(workers))


def test_others_offer_only_their_own_and_their_neighbours():
    assert [part.rank for part in offered(held(8), (2, None, 3), None)] == [2, 3]


@pytest.mark.parametrize(("leads", "ours", "lacks"), [(0, 2, True), (2, 2, False), (2, 1, True)])
def test_a_lead_may_lack_keepsakes_until_its_generation_has_renewed_them(leads, ours, lacks):
    call = RollCall(1, "why", (leads, 5))
    assert lead_may_lack(held(4, generation=ours), call, last_generation=2) == lacks
