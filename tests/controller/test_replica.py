"""A replica's ports: failover as leads see it, and callers that misbehave."""

import asyncio
import json
import re
from pathlib import Path

import aiohttp
import pytest

from cotune.cluster.metrics import NodeMetrics
from cotune.controller import leader, suspects, switchboard
from cotune.controller.client import NoLeader
from cotune.controller.core import records
from cotune.controller.core.findings import Findings, Located
from cotune.controller.core.work import Cancel, Freeze, Pin
from cotune.controller.requests import FindCheckpoint
from cotune.controller.web import MAX_CONNECTIONS, authorization, viewer_password
from cotune.core import messages
from cotune.core.entries import Manifest
from cotune.core.errors import CotuneError
from cotune.core.measurements import LinkSample, Measurement, Signals
from cotune.core.messages import JOB, MONITOR, Locate, Location, Presence, Reading, Report, encode
from cotune.transport import ChannelClosed, Refused, connect
from cotune.transport.certificates import issue
from cotune.transport.uplink import Uplink
from cotune.tuning.fixed import FixedPolicy
from tests.controller.core.world import FAST, SAFE
from tests.controller.rig import PATIENCE_S, SECRET, LiveJob, Rig, synchronous, until

VIEWER = {"Authorization": authorization(viewer_password(SECRET))}


async def call(rig, identity):
    return await connect(rig.replicas[0], identity, issue(SECRET, identity))


async def is_hung_up_on(channel):
    with pytest.raises(ChannelClosed):
        async with asyncio.timeout(PATIENCE_S):
            while True:
                await channel.receive()


async def get(rig, path, headers=VIEWER, replica=0):
    url = f"http://{rig.web[replica]}{path}"
    async with aiohttp.request("GET", url, headers=headers) as response:
        return response.status, await response.text()


async def metric(rig, name):
    _, text = await get(rig, "/metrics")
    return float(re.search(rf"^{re.escape(name)} (.+)$", text, re.MULTILINE)[1])


@synchronous
async def test_leads_and_operators_follow_the_latest_term_past_a_leader_that_does_not_know():
    async with Rig() as rig:
        job = await rig.start()
        rig.ledger.elect(1)
        await rig.operator.command(Pin("job", FAST))
        await job.reaches(FAST)
        assert await metric(rig, "cotune_leading") == 1


@synchronous
async def test_a_deposed_leader_gives_no_stale_answer():
    async with Rig() as rig:
        rig.ledger.terms += 1  # A successor that the operator cannot reach.
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(rig.status(), 0.3)


@synchronous
async def test_a_replica_that_leads_again_begins_afresh_from_the_ledger():
    async with Rig() as rig:
        job = await rig.start()
        await rig.operator.command(Pin("job", FAST))
        rig.term.resign()
        with pytest.raises(NoLeader, match="it stands by"):
            await rig.operator._replace(patience=1.0).command(Freeze(True))
        rig.ledger.elect(0)
        await job.reaches(FAST)
        await rig.operator.command(Cancel("job"))
        await until(lambda: job.stopped == "cancelled")


@synchronous
async def test_a_ledger_in_a_later_format_is_refused_by_name():
    async with Rig() as rig:
        rig.ledger.values[records.FLEET] = b"\x02later"
        rig.ledger.elect(1)
        with pytest.raises(CotuneError, match="state/fleet has format 2; this version reads 1"):
            await rig.tasks.pop()


@synchronous
async def test_a_wrong_key_is_refused_by_name():
    async with Rig() as rig:
        with pytest.raises(Refused, match="credentials of 'job:job'"):
            await Uplink(rig.replicas, JOB + "job", rig.ticket("other").credentials).run()
        with pytest.raises(Refused, match="credentials of 'operator'"):
            await rig.operator._replace(key=rig.ticket("job").credentials).command(Freeze(True))
        with pytest.raises(Refused):
            await call(rig, "viewer")


def about(job):
    step = Measurement(job, 1, 10**6, 1, SAFE, 1.0, 1.0, 0.0, (), Signals(float("nan")))
    return encode(Report(generation=1, measurements=(step,)))


@pytest.mark.parametrize(
    ("identity", "message"),
    [
        (JOB + "faulty", b"\xc1 not MessagePack"),
        (JOB + "faulty", bytes(switchboard.MAX_MESSAGE_BYTES + 1)),
        (JOB + "faulty", about("job")),
        (JOB + "faulty", encode(Cancel("job"))),
        (JOB + "faulty", encode(Report(checkpoint=Manifest(1, 2**64 - 1, ())))),
        (JOB + "faulty", encode(Reading(0.0, LinkSample(0, 0.05, 0)))),
        (MONITOR + "1", encode(Reading(0.0, LinkSample(0, 0.05, 0)))),
        (MONITOR + "0", encode(Reading(0.0, LinkSample(0, 0.05, float("nan"))))),
    ],
    ids=[
        "malformed",
        "huge",
        "other-job",
        "command",
        "step",
        "sample",
        "other-link",
        "not-a-number",
    ],
)
@synchronous
async def test_a_bad_message_ends_its_channel_and_touches_nothing(identity, message):
    async with Rig() as rig:
        job = await rig.start()
        channel = await call(rig, identity)
        channel.send(message)
        await is_hung_up_on(channel)
        assert await metric(rig, 'cotune_errors_total{where="message"}') == 1
        await rig.operator.command(Pin("job", FAST))
        await job.reaches(FAST)
        fleet = await rig.status()
        assert [(each.name, each.diverged) for each in fleet.jobs] == [("job", False)]
        assert fleet.links[0].monitor == "stale"


@synchronous
async def test_a_job_may_have_256_channels_that_have_not_spoken_beside_its_lead(monkeypatch):
    async def is_served(channel):
        channel.send(encode(Locate(("stranger",))))
        while await channel.receive() != encode(Location(None)):
            pass

    monkeypatch.setattr(messages, "SILENCE_S", 10 * PATIENCE_S)  # So only the limit hangs up.
    async with Rig() as rig:
        lead = await call(rig, JOB + "job")
        lead.send(encode(Presence()))
        silent = [await call(rig, JOB + "job") for _ in range(258)]
        for channel in silent[:2]:
            await is_hung_up_on(channel)
        async with asyncio.timeout(PATIENCE_S):
            await asyncio.gather(*map(is_served, (lead, *silent[2:])))


@synchronous
async def test_jobs_are_served_through_floods_of_connections_and_reports(monkeypatch):
    served = []
    monkeypatch.setattr(switchboard, "_BURST_S", 0.01)
    monkeypatch.setattr(switchboard, "report_fault", lambda job, _: served.append(job))
    async with Rig() as rig:
        idle = [await asyncio.open_connection(*rig.replicas[0]) for _ in range(200)]
        channels = [await call(rig, JOB + "noisy") for _ in range(switchboard.CHANNELS_PER_JOB + 1)]
        for channel in channels:
            channel.send(encode(Presence()))
        await is_hung_up_on(channels[0])
        flood = 100_000
        for _ in range(flood):
            channels[-1].send(encode(Report()))
        job = await rig.start()
        await rig.operator.command(Pin("job", FAST))
        await job.reaches(FAST)
        assert 0 < served.count("noisy") < flood / 2
        for _, writer in idle:
            writer.close()


@synchronous
async def test_a_reading_held_up_in_transit_is_ignored(monkeypatch):
    monkeypatch.setattr("cotune.controller.core.links.STALE_INTERVALS", 1e6)
    async with Rig() as rig:
        channel = await call(rig, MONITOR + "0")
        for taken_at, load in ((1000.0, 0.9), (900.0, 0.1)):
            channel.send(encode(Reading(taken_at, LinkSample(0, 0.05, load * 0.05 * 1e9))))
        channel.send(b"\xc1")
        await is_hung_up_on(channel)
        assert (await rig.status()).links[0].load == pytest.approx(0.9)


class FaultyPolicy(FixedPolicy):
    def plan(self, now, jobs):
        raise ZeroDivisionError

    start = observe_step = job_memory = plan


@synchronous
async def test_jobs_start_and_obey_pins_under_a_policy_that_raises(monkeypatch):
    monkeypatch.setattr(leader, "make_policy", lambda _, fleet: FaultyPolicy(fleet, SAFE))
    async with Rig() as rig:
        job = await rig.start()
        assert job.configuration.reason.code == "policy-failed"
        await rig.operator.command(Pin("job", FAST))
        await job.reaches(FAST)
        assert await metric(rig, 'cotune_errors_total{where="policy"}') > 0


@synchronous
async def test_a_job_whose_reports_make_the_controller_raise_keeps_no_other_from_it(monkeypatch):
    def report(controller, now, name, report, real=leader.Controller.report):
        if name == "odd":
            raise OverflowError
        return real(controller, now, name, report)

    monkeypatch.setattr(leader.Controller, "report", report)
    monkeypatch.setattr(suspects, "_FIRST_S", 10 * PATIENCE_S)
    async with Rig() as rig:
        rig.spawn(LiveJob(rig.ticket("odd")).run())
        await until(rig.term.over.is_set)
        term = rig.ledger.elect(0)
        await (job := await rig.start()).reaches(SAFE)
        await until(lambda: job.step > 20)
        assert not term.over.is_set()


@synchronous
async def test_http_shows_nothing_without_the_password():
    async with Rig() as rig:
        wrong = {"Authorization": authorization("guess")}
        for path in ("/", "/metrics", "/status", "/missing"):
            for headers in ({}, wrong):
                assert await get(rig, path, headers) == (401, "")
        assert (await get(rig, "/status"))[0] == 200
        assert (await get(rig, "/status", replica=1))[0] == 503


@synchronous
async def test_the_web_port_sheds_idle_connections_and_logs_no_garbage(caplog):
    async with Rig() as rig:
        idle = [await asyncio.open_connection(*rig.web[0]) for _ in range(MAX_CONNECTIONS + 1)]
        assert await idle[0][0].read() == b""
        reader, writer = idle[-1]
        writer.write(b"GET / HTTP/1.1\r\n\x00 not a header\r\n\r\n")
        assert b"400" in await reader.readline()
        assert (await get(rig, "/metrics"))[0] == 200
        assert not caplog.records
        for _, writer in idle:
            writer.close()


@synchronous
async def test_the_live_report_shows_names_as_text_and_each_decision(monkeypatch):
    monkeypatch.setattr("cotune.controller.live.JOBS_SHOWN", 1)
    async with Rig() as rig:
        assert (await get(rig, "/"))[0] == 200
        job = await rig.start("<img src=x>")
        await rig.start("other-job")
        await rig.operator.command(Pin(job.name, FAST))
        await job.reaches(FAST)
        _, page = await get(rig, "/?jobs=img")
    assert "&lt;img src=x&gt;" in page and "<img src=x>" not in page
    assert "an operator pinned the job at 8 bits x1" in page
    assert "other-job" not in page


@synchronous
async def test_every_metric_that_an_alert_or_the_dashboard_reads_is_served():
    deploy = Path(__file__).parents[2] / "deploy"
    rules = (deploy / "alerts.yml").read_text()
    dashboard = json.loads((deploy / "grafana.json").read_text())
    queries = [target["expr"] for panel in dashboard["panels"] for target in panel["targets"]]
    queries.append(dashboard["templating"]["list"][1]["query"])
    async with Rig() as rig:
        await rig.start('odd "name"\\', owner='a "team"\\\n')
        await until(lambda: has_current(rig))
        await until(lambda: has_usage(rig))
        _, text = await get(rig, "/metrics")
    served = set(re.findall(r"^(?:# TYPE )?(\w+)", text, re.MULTILINE))
    served |= {family.name for family in NodeMetrics(cluster=None).collect()}
    assert set(re.findall(r"\b(?:cotune|process)_\w+", rules)) <= served
    for query in queries:
        assert (names := set(re.findall(r"\b(?!label_values)[a-z]+_\w+", query))), query
        assert names <= served
    assert float(
        text.partition(r'cotune_owner_worker_seconds{owner="a \"team\"\\\n"}')[2].split()[0]
    )
    assert r'cotune_job_bits{name="odd \"name\"\\"} 32.0' in text
    assert r'cotune_job_streaming{name="odd \"name\"\\"} 0.0' in text


async def has_usage(rig):
    return (await rig.status()).usage


async def has_current(rig):
    return (await rig.status()).jobs[0].current


@synchronous
async def test_a_lead_that_says_goodbye_frees_its_share_and_reads_as_failed():
    async with Rig(cap=1e8) as rig:
        (await rig.start("first")).leave()
        following = await rig.start("next")
        await until(lambda: following.configuration.grant.ceiling == 1e8)
        assert [job.state for job in (await rig.status()).jobs] == ["failed", "running"]


@synchronous
async def test_a_lead_whose_report_is_past_a_limit_is_told_why():
    async with Rig() as rig:
        job = await rig.start()
        job.uplink.send(Report(announced=2**60))
        await until(lambda: job.stopped == "refused")


@synchronous
async def test_a_command_waits_for_a_leader_that_is_looking_in_a_slow_store(monkeypatch):
    async def survey(*_):
        await asyncio.sleep(3)
        return Findings(strays=(Manifest(1, 9, ()),))

    monkeypatch.setattr(leader.Leader, "_survey", survey)
    monkeypatch.setattr(messages, "HEARTBEAT_S", 0.3)
    monkeypatch.setattr(messages, "SILENCE_S", 1.5)
    async with Rig() as rig, asyncio.timeout(PATIENCE_S):
        found = await rig.operator._replace(patience=2).ask(FindCheckpoint("job"), Located)
    assert found.step == 9
