import random
from collections import Counter
from functools import partial

import pytest
from hypothesis import given
from hypothesis import strategies as st

from cotune.collective.core.plan import MAX_GROUP, Plan

LARGE = 1_500_000_000
layouts = st.lists(st.integers(1, 70), min_size=1, max_size=5).flatmap(
    lambda sizes: st.permutations([pod for pod, size in enumerate(sizes) for _ in range(size)])
)
machine_counts = st.sampled_from([0, 1, 3, 10, 50])


def placed(pod_of, size, machines):
    draw = random.Random(len(pod_of))
    return Plan(pod_of, size, machine_of=[draw.randrange(machines) for _ in pod_of if machines])


def below(children, rank):
    return [rank, *(each for child in children(rank) for each in below(children, child))]


@given(layouts, st.integers(0, 999), machine_counts)
def test_a_chunks_trees_hold_every_worker_once_and_use_only_links_that_exist(
    pod_of, chunk, machines
):
    plan = placed(pod_of, LARGE, machines)
    for pod in plan.pods.values():
        assert max(map(len, pod.groups)) <= MAX_GROUP
        reached = below(lambda rank, pod=pod: pod.children(rank, chunk), pod.owner(chunk))
        assert sorted(reached) == list(pod.ranks)
        for rank in pod.ranks:
            for child in pod.children(rank, chunk):
                assert pod.parent(child, chunk) == rank and child in plan.peers(rank)
    merger = plan.owners(chunk)[chunk % len(plan.pods)]
    for rank in plan.owners(chunk):
        while len(plan.pods) > 1 and rank != merger:
            hop = plan.next_hop(rank, merger, chunk)
            assert hop in plan.peers(rank)
            rank = hop


@given(layouts, st.sampled_from([1000, LARGE]), st.integers(0, 999), machine_counts)
def test_any_worker_reaches_any_other_over_links_that_exist(pod_of, size, chunk, machines):
    plan, draw = placed(pod_of, size, machines), random.Random(chunk)
    for _ in range(100):
        rank, target = draw.choices(plan.ranks, k=2)
        for _ in range(3):
            if rank != target:
                hop = plan.next_hop(rank, target, chunk)
                assert hop in plan.peers(rank) or len(plan.pods) == 1
                rank = hop
        assert rank == target


@pytest.mark.parametrize("size", [65, 128, 500, 2048])
def test_no_worker_of_a_wide_pod_hears_over_four_others_and_all_carry_about_the_same(size):
    plan, heard = Plan([0] * size, LARGE), Counter()
    pod = plan.pods[0]
    chunks = range(pod.lanes * len(pod.groups) if size < 200 else 3)
    peers = [plan.peers(rank) for rank in pod.ranks]
    for chunk in chunks:
        assert sorted(below(partial(pod.children, chunk=chunk), pod.owner(chunk))) == [*pod.ranks]
        for rank in pod.ranks:
            children = pod.children(rank, chunk)
            assert len(children) <= 4 and peers[rank] >= {*children}
            assert all(pod.parent(child, chunk) == rank for child in children)
            heard[rank] += len(children)
    assert size > 200 or max(heard.values()) < 1.1 * len(chunks)


@given(layouts, st.booleans(), st.sampled_from([1000, LARGE]), machine_counts)
def test_links_are_mutual_carry_the_votes_and_cross_the_spine_only_at_gateways(
    pod_of, stand_in, size, machines
):
    plan, ranks = placed(pod_of, size, machines), range(len(pod_of))
    peers = [(plan.tree_peers if stand_in else plan.peers)(rank) for rank in ranks]
    assert sorted(below(plan.vote_children, 0)) == list(ranks)
    for rank in ranks:
        assert all(plan.vote_parent(child) == rank for child in plan.vote_children(rank))
        assert peers[rank] >= set(plan.vote_children(rank))
        assert all(rank in peers[peer] for peer in peers[rank])
        assert plan.share(rank) or all(pod_of[peer] == pod_of[rank] for peer in peers[rank])
    for pod in plan.pods.values():
        assert sum(plan.share(rank) or 0 for rank in pod.ranks) == pytest.approx(1, abs=1e-12)


@pytest.mark.parametrize("machines", [(1, 1), (2, 2), (3, 3, 3), (16, 16), (2, 1)])
def test_a_chunk_crosses_from_its_owners_machine_and_gateways_carry_as_many(machines):
    pod_of = [pod for pod, count in enumerate(machines) for _ in range(8 * count)]
    plan = Plan(pod_of, LARGE, machine_of=[rank // 8 for rank in range(len(pod_of))])
    for number, pod in plan.pods.items():
        owners = {chunk: pod.owner(chunk) for chunk in range(2 * len(pod.ranks))}
        gateways = {chunk: plan.gateway(owner, chunk) for chunk, owner in owners.items()}
        assert all(gateways[chunk] in pod.machine(owner) for chunk, owner in owners.items())
        carried = Counter(gateways.values())
        assert {*carried} == {*plan.gateways(number)} and len({*carried.values()}) == 1
        assert plan.gateways(number)[0] == pod.head
