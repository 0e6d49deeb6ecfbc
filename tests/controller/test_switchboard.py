import asyncio
from unittest import mock

import msgspec
import pytest

from cotune.controller import slices, switchboard
from cotune.controller.core.work import Pin
from cotune.controller.switchboard import Switchboard
from cotune.core.configuration import Setting
from cotune.core.entries import Manifest
from cotune.core.measurements import Measurement, Signals
from cotune.core.messages import JOB, OPERATOR, GenerationRequest, Presence, Report, Update, encode
from cotune.core.releases import RELEASE, UNNAMED
from cotune.transport import ChannelClosed
from tests.controller.core.world import fleet_of, spec_of
from tests.controller.rig import synchronous, until


async def turns_and_reports(report_s):
    """Twenty leads send three reports each, which take this long to hear."""
    order, board = [], Switchboard(fleet_of(), int)
    board.leader = mock.Mock(term=mock.Mock(number=1), report=lambda *_: order.append("report"))

    def lead(number):
        receive = mock.AsyncMock(side_effect=[*[encode(Report())] * 3, ChannelClosed()])
        return board.handle(mock.Mock(identity=f"{JOB}{number}", receive=receive))

    with mock.patch.object(slices, "time", thread_time=float) as clock:
        clock.monotonic = lambda: report_s * order.count("report")
        leads = asyncio.gather(*map(lead, range(20)))
        while not leads.done():
            order.append("turn")
            await asyncio.sleep(0)
    assert order.count("report") == 60
    return order


@pytest.mark.parametrize("report_s, most", [(0.011, 1), (0.004, 3)])
@synchronous
async def test_a_new_leader_can_keep_its_seat_after_every_10_ms_of_reports(report_s, most):
    assert "report " * most + "report" not in " ".join(await turns_and_reports(report_s))


@synchronous
async def test_short_reports_do_not_each_wait_for_a_turn_that_other_work_may_make_slow():
    assert (await turns_and_reports(0.0001)).count("turn") < 20


@synchronous
async def test_after_a_failover_a_job_that_waits_is_heard_before_others_backlogs():
    heard, board = [], Switchboard(fleet_of(), int)
    board.leader = mock.Mock(term=mock.Mock(number=1), report=lambda job, _: heard.append(job))
    board.leader.answer = mock.AsyncMock(return_value=None)

    def call(identity, message):
        receive = mock.AsyncMock(side_effect=[encode(message), ChannelClosed()])
        return board.handle(mock.Mock(identity=identity, receive=receive))

    def lead(job, **asks):
        step = Measurement(job, 1, 1, 1, Setting(32, 1), 1.0, 0.5, 0.0, (), Signals(1.0))
        return call(JOB + job, Report(generation=1, measurements=(step,), **asks))

    leads = lead("a"), lead("b"), lead("saves", checkpoint=Manifest(1, 1, ())), lead("pinned")
    await asyncio.gather(*leads, call(OPERATOR, Pin("pinned", None)))
    assert heard == ["pinned", "saves", "a", "b"]


def calling(*messages):
    receive = mock.AsyncMock(side_effect=[*messages, ChannelClosed()])
    return mock.Mock(identity=f"{JOB}job", receive=receive)


@synchronous
async def test_a_pause_of_the_leader_is_not_charged_to_the_job_that_it_was_hearing():
    clock, board = [0.0], Switchboard(fleet_of(), int)
    board.leader = mock.Mock(term=mock.Mock(number=1), report=lambda *_: clock.append(95.0))
    with (
        mock.patch.object(switchboard, "now", lambda: clock[-1]),
        mock.patch.object(asyncio, "sleep") as sleep,
    ):
        await board.handle(calling(encode(Report())))
    sleep.assert_not_called()


@synchronous
async def test_a_lead_is_told_which_field_of_its_report_cannot_be_read():
    channel = calling(encode(Report(generation="first")))
    await Switchboard(fleet_of(), int).handle(channel)
    answer = msgspec.msgpack.decode(channel.send.call_args.args[0], type=Update)
    assert "generation" in answer.refusal.text


@synchronous
async def test_a_complaint_counts_only_from_a_lead_that_answers_heartbeats():
    board, complaint = Switchboard(fleet_of(), int), Presence(is_unled=True, is_answer=False)

    def lead(job, *messages):
        queue = asyncio.Queue()
        for message in messages:
            queue.put_nowait(encode(message))
        return asyncio.create_task(board.handle(mock.Mock(identity=JOB + job, receive=queue.get)))

    leads = lead("deaf", complaint), lead("answers", Presence(), complaint)
    await until(board.unled)
    assert board.unled() == board.in_touch() == {"answers"}
    for task in leads:
        task.cancel()


@pytest.mark.parametrize("sends", ["request", "measurements"])
@pytest.mark.parametrize("release", ["0.5.0", "0.5.1", "this one"])
@synchronous
async def test_a_lead_from_before_the_last_release_is_refused_by_name(release, sends):
    request = msgspec.to_builtins(GenerationRequest(0, 1, spec_of("job"), "first"))
    request["spec"] |= {"names_its_pod": True} if release == "0.5.1" else {}
    signals = msgspec.to_builtins(Signals(None))[: 14 if release == "0.5.0" else 15]
    step = "job", 1, 1, 1, Setting(32, 1), 1.0, 1.0, 0.0, (), signals
    fields = {"request": request, "measurements": [step]}
    channel = calling(encode({"type": "Report", "generation": 1, sends: fields[sends]}))
    channel.release = RELEASE if release == "this one" else UNNAMED
    board = Switchboard(fleet_of(), int)
    board.leader = mock.Mock(term=mock.Mock(number=1))
    await board.handle(channel)
    assert (b"cotune 0.5.0," in channel.send.call_args.args[0]) == (release == "0.5.0")
    assert board.leader.report.called == (release != "0.5.0")
