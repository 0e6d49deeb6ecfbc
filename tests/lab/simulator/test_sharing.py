import pytest
from hypothesis import given
from hypothesis import strategies as st

from cotune.lab.simulator.sharing import Channel, Flow, share

TERMS = st.tuples(
    st.sets(st.integers(0, 2), min_size=1), st.floats(0, 1), st.floats(1, 20), st.floats(0.01, 100)
)


def shared(free, terms, most=None):
    channels = [Channel() for _ in free]
    for channel, amount in zip(channels, free, strict=True):
        channel.free, channel.most = amount, most or 1000
    flows = []
    for route, *grant in terms:
        flow = Flow([channels[index] for index in route], 1, print)
        flow.floor, flow.ceiling, flow.weight = grant
        flows.append(flow)
        for channel in flow.route:
            channel.flows.append(flow)
    share(channels)
    return channels, flows


def filled_drop_by_drop(channels, flows):
    """The obvious way: raise one level for all, and stop the flows of each channel that fills."""
    rates, rising, level = {flow: flow.floor for flow in flows}, set(flows), 1e-7
    while rising and level < 1e4:
        for channel in channels:
            if sum(rates[flow] for flow in channel.flows) >= channel.free:
                rising -= set(channel.flows)
        level *= 1.01
        rates |= {f: min(max(f.weight * level, f.floor), f.ceiling) for f in rising}
    return [rates[flow] for flow in flows]


@given(st.lists(st.floats(0.1, 30), min_size=3, max_size=3), st.lists(TERMS, max_size=7))
def test_rates_are_those_of_progressive_filling(free, terms):
    channels, flows = shared(free, terms)
    expected = filled_drop_by_drop(channels, flows)
    assert [flow.rate for flow in flows] == pytest.approx(expected, rel=0.03, abs=0.3)
    for channel in channels:
        floors = sum(flow.floor for flow in channel.flows)
        assert sum(flow.rate for flow in channel.flows) <= max(channel.free, floors) + 1e-9


def test_floors_hold_on_a_full_link_but_not_past_what_it_can_give():
    terms = [({0}, 1, 9, 1), ({0}, 3, 9, 50)]
    assert [flow.rate for flow in shared([0], terms)[1]] == [1, 3]
    assert [flow.rate for flow in shared([0], terms, most=2)[1]] == [0.5, 1.5]
