"""Link monitors, and where they read their counters."""

import contextlib
import socket

import pytest
from aiohttp import web

from cotune.controller.counters import (
    Counters,
    CountersUnavailable,
    InterfaceCounters,
    PrometheusCounters,
)
from cotune.controller.monitor import MonitorPlan, difference, run_monitor
from cotune.core.measurements import LinkSample
from cotune.transport.certificates import issue
from tests.controller.rig import INTERVAL, SECRET, Rig, free_addresses, synchronous, until


def test_a_sample_is_of_the_busier_direction():
    before = Counters(100, 100, 1, 10, 10)
    assert difference(3, 2.0, before, Counters(150, 400, 4, 50, 30)) == LinkSample(3, 2, 300, 20, 3)
    assert difference(3, 2.0, Counters(0, 0), Counters(9, 5)) == LinkSample(3, 2, 9, None, 0)


def test_a_counter_that_was_reset_gives_no_sample():
    assert difference(0, 1.0, Counters(100, 100), Counters(5, 400)) is None


@synchronous
async def test_an_interface_counts_what_passes_through_it():
    counters = InterfaceCounters("lo")
    before = await counters()
    with socket.socket(type=socket.SOCK_DGRAM) as sink:
        sink.bind(("127.0.0.1", 0))
        sink.sendto(bytes(1000), sink.getsockname())
    assert (await counters()).up_bytes >= before.up_bytes + 1000
    with pytest.raises(CountersUnavailable, match=r"no interface 'spine9'; there are .*lo"):
        await InterfaceCounters("spine9")()


@contextlib.asynccontextmanager
async def prometheus(series):
    """Answers each query with the values listed for it, as Prometheus's HTTP API does."""

    async def query(request):
        if (values := series.get(request.query["query"])) is None:
            return web.json_response({"status": "error", "error": "parse error"}, status=400)
        result = [{"metric": {}, "value": [1.7e9, value]} for value in values]
        data = {"resultType": "vector", "result": result}
        return web.json_response({"status": "success", "data": data})

    app = web.Application()
    app.router.add_get("/api/v1/query", query)
    runner, (address,) = web.AppRunner(app), free_addresses(1)
    await runner.setup()
    await web.TCPSite(runner, *address).start()
    yield f"http://{address}"
    await runner.cleanup()


@pytest.mark.parametrize(
    ("values", "cause"),
    [([], "0 series"), (["1", "2"], "2 series"), (["NaN"], "gives nan"), (None, "parse error")],
)
@synchronous
async def test_a_query_that_gives_no_single_rate_names_the_cause(values, cause):
    async with prometheus({"up": values}) as url:
        with pytest.raises(CountersUnavailable, match=f"query 'up' failed: .*{cause}"):
            await PrometheusCounters(url, "up", "down")()


@synchronous
async def test_a_link_is_fresh_while_its_queries_answer_and_then_stale():
    up = 'rate(octets{port="a&b"}[30s])'
    series = {up: ["8e8"], "down": ["1e8"], "ours": ["2e8"]}

    async def link_is(state):
        link = (await rig.status()).links[0]
        shares = (link.load, link.fleet_load)
        return link.monitor == state and shares == pytest.approx((0.8, 0.2), rel=0.1)

    async with prometheus(series) as url, Rig() as rig:
        key = issue(SECRET, "monitor:0")
        plan = MonitorPlan(pod=0, controllers=rig.replicas, key=key, control_interval=INTERVAL)
        monitor = rig.spawn(run_monitor(plan, PrometheusCounters(url, up, "down", "ours", "ours")))
        await until(lambda: link_is("fresh"))
        series["down"] = []
        await until(lambda: is_stale(rig))
        assert not monitor.done()


async def is_stale(rig):
    return (await rig.status()).links[0].monitor == "stale"
