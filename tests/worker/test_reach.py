import random

import pytest

from cotune.collective.core.plan import Plan
from cotune.worker.core.reach import Reach


@pytest.mark.parametrize("seed", range(20))
def test_workers_hear_just_those_on_their_side_whatever_the_order_of_the_news(seed):
    draw, ranks = random.Random(seed), range(12)
    plan = Plan([rank // 4 for rank in ranks], 1 << 30)
    reaches, mail = [Reach(plan, rank) for rank in ranks], []

    def post(rank, sends):
        mail.extend((rank, peer, send.message) for send in sends for peer in send.peers)

    def deliver(side):
        while mail:
            sender, rank, news = mail.pop(draw.randrange(len(mail)))
            if (sender in side) == (rank in side):
                post(rank, reaches[rank].receive(sender, news))

    def heard(rank):
        return {other for other in ranks if reaches[rank].hears(other)}

    side = draw.choice([{draw.randrange(12)}, {4, 5, 6, 7}])
    cut = [(a, b) for a in ranks for b in plan.peers(a) if (a in side) != (b in side)]
    for rank, peer in cut:
        post(rank, reaches[rank].unlink([peer]))
    deliver(side)
    assert all(heard(rank) == (side if rank in side else {*ranks} - side) for rank in ranks)
    for rank, peer in cut:
        post(rank, reaches[rank].link(peer))
    deliver(())
    assert all(heard(rank) == {*ranks} for rank in ranks)


def test_a_peer_that_never_connects_is_not_heard_for_long():
    reach = Reach(Plan([0, 0, 0], 4), 0)
    assert reach.link(1) == [] and reach.hears(2)
    reach.overdue()
    assert reach.hears(1) and not reach.hears(2)
