"""What keeps a cluster in service: a leader within reach, the reasons for a standstill, weights."""

import asyncio
import time
from types import SimpleNamespace

import msgspec
import pytest

from cotune.cli.operate_views import show_explanation
from cotune.controller import challenger
from cotune.controller.core.appeal import Appeals, reaches_more
from cotune.controller.core.status import Explanation
from cotune.controller.core.work import Weigh
from cotune.controller.requests import Explain
from cotune.controller.switchboard import Switchboard
from cotune.core.errors import InputError
from cotune.core.messages import Standstill
from cotune.storage.ledger.seat import Seat
from cotune.torch.launch import Launch
from cotune.transport.uplink import locate
from cotune.tuning.fixed import FixedPolicy
from tests.controller.rig import Rig, synchronous, until
from tests.controller.test_replica import metric


@pytest.mark.parametrize(
    ("own", "unled", "leaders", "takes_over"),
    [
        ("abc", "abc", "", True),
        ("abcde", "ab", "cde", True),
        ("a", "a", "", True),
        ("abc", "a", "bc", False),
        ("abc", "ab", "abc", False),
        ("ab", "ab", "cd", False),
    ],
)
def test_a_standby_takes_over_only_for_more_jobs_and_never_for_one_among_others(
    own, unled, leaders, takes_over
):
    assert reaches_more({*own}, {*unled}, {*leaders}) == takes_over


@pytest.mark.parametrize(
    ("unled", "is_swamped", "objects"),
    [("xy", False, True), ("xy", True, False), ("x", False, False), ("ab", False, False)],
)
@synchronous
async def test_a_standby_hears_the_leader_out_first(monkeypatch, unled, is_swamped, objects):
    monkeypatch.setattr(challenger, "CUT_OFF_S", 0)
    monkeypatch.setattr(challenger, "_ANSWER_S", 30)
    monkeypatch.setattr(Switchboard, "_is_swamped", is_swamped)
    async with Rig() as rig:
        await asyncio.gather(rig.start("a"), rig.start("b"))
        callers = SimpleNamespace(in_touch=lambda: {*"abxy"}, unled=lambda: {*unled})
        standby = challenger.Challenger(callers, rig.replicas, rig.operator.key)
        seat = Seat(2, 0, "token", 1)
        assert not standby.objects_to(seat)
        await standby._verdict
        assert standby.objects_to(seat) == objects


def test_jobs_that_keep_complaining_move_the_leader_ever_more_seldom():
    appeals, wins = Appeals(), []
    for now in range(3600):
        if appeals.is_open(now):
            appeals.won(now)
            wins.append(now)
    assert wins[:4] == [0, 10, 30, 70] and wins[-1] - wins[-2] == 600


@pytest.mark.parametrize(("cause", "state"), [("cut", "stalled"), ("script", "running")])
@synchronous
async def test_a_standstill_shows_in_status_explain_and_metrics_until_the_next_step(
    capsys, cause, state
):
    async def shown(is_so=True):
        return bool((await rig.status()).jobs[0].standstill) == is_so

    async with Rig() as rig:
        job = await rig.start()
        tick, standstill = job.lead.tick, Standstill(cause, "ranks [1] are the reason", 12.0)
        job.commit, job.lead.tick = list, lambda now: tick(now, True, standstill)
        job.lead.tick(0)
        job.do(job.lead.connected(time.monotonic()))
        await until(shown)
        show_explanation(await rig.operator.ask(Explain("job"), Explanation))
        out = capsys.readouterr().out
        assert f"job: {state} at" in out and "holds it back: ranks [1] are the reason" in out
        assert (
            await metric(rig, f'cotune_job_standstill_seconds{{cause="{cause}",name="job"}}') > 12
        )
        del job.commit, job.lead.tick
        await until(lambda: shown(False))


@synchronous
async def test_the_operator_bounds_and_changes_a_weight_and_a_failover_keeps_it(monkeypatch):
    def admit(policy, now, spec, memory, admit=FixedPolicy.admit):
        given.append(spec.weight)
        admit(policy, now, spec, memory)

    async def weight():
        assert (await rig.status()).jobs[0].weight == given[-1]
        return given[-1]

    monkeypatch.setattr(FixedPolicy, "admit", admit)
    rig, given = Rig(), []
    rig.fleet = msgspec.structs.replace(rig.fleet, max_weight=0.5)
    async with rig:
        await rig.start()
        assert await weight() == 0.5
        await rig.operator.command(Weigh("job", 8))
        assert await weight() == 8
        for wrong in (0, -1, 1e4, float("nan")):
            with pytest.raises(InputError, match="weight is from"):
                await rig.operator.command(Weigh("job", wrong))
        rig.ledger.elect(1)
        assert await weight() == 8
        await rig.operator.command(Weigh("job", None))
        assert await weight() == 0.5


@synchronous
async def test_a_host_that_is_newer_than_a_ticket_finds_its_pod(tmp_path, monkeypatch):
    def pod_of(host, pods=2):
        ticket = msgspec.structs.replace(rig.ticket("job"), pods=pods, host_pods={"old-host": 0})
        (path := tmp_path / "ticket").write_bytes(msgspec.json.encode(ticket))
        monkeypatch.setattr("socket.gethostname", lambda: host)
        ranks = {"RANK": "0", "WORLD_SIZE": "2", "LOCAL_WORLD_SIZE": "1"}
        return Launch.read(ranks | {"COTUNE_TICKET": str(path)}).placement(600).pod

    async with Rig() as rig:
        job = await rig.start()
        assert await asyncio.to_thread(pod_of, "new-host.example") == 1
        with pytest.raises(InputError, match="gives host stranger no pod"):
            await asyncio.to_thread(pod_of, "stranger")
        with pytest.raises(InputError, match="issue it again"):
            await asyncio.to_thread(pod_of, "new-host", pods=1)
        crowd = (locate(rig.ticket("job"), ("new-host",)) for _ in range(512))
        assert await asyncio.gather(*crowd) == [1] * 512 and not job.stopped


class Novelty(msgspec.Struct, tag=True):
    size: int = 1


@synchronous
async def test_a_message_of_a_later_release_ends_no_job_and_such_a_command_is_refused():
    async with Rig() as rig:
        job = await rig.start()
        job.uplink.send(Novelty())
        with pytest.raises(InputError, match="earlier release"):
            await rig.operator.command(Novelty())
        await asyncio.sleep(0.2)
        assert not job.stopped and await metric(rig, 'cotune_errors_total{where="message"}') == 0


@synchronous
async def test_a_command_passes_over_a_message_of_a_later_replica(monkeypatch):
    def handle(board, channel, handle=Switchboard.handle):
        channel.send(msgspec.msgpack.encode(Novelty()))
        return handle(board, channel)

    monkeypatch.setattr(Switchboard, "handle", handle)
    async with Rig() as rig:
        await rig.start()
        assert (await rig.status()).jobs[0].name == "job"
