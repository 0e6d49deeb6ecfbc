import asyncio
import socket
import time

import numpy as np
import pytest

from cotune.codecs.ladder import spec_of
from cotune.codecs.spec import FP32
from cotune.collective.core.inbox import Inbox, Ruling
from cotune.core.configuration import Grant, Setting, Stamp
from cotune.core.labels import Kind, Label
from cotune.core.tickets import Address
from cotune.transport import mesh, tcp
from cotune.transport.sockets import dial
from tests.collective.participants import OPEN, TICKET, participants, until

SHAPES = ((200, 100), (100, 100))


class Cable:
    """Stands between rank 0 and its callers, and can hold up or damage what they send it."""

    def __init__(self):
        self.open = asyncio.Event()
        self.open.set()
        self.damage, self.most, self.pause = False, 1 << 16, 0

    async def __call__(self, address):
        async def carry(reader, writer, to_lead):
            try:
                while data := await reader.read(self.most):
                    await asyncio.sleep(self.pause)
                    await self.open.wait()
                    if self.damage and to_lead and len(data) > 1000:
                        data, self.damage = data[:-1] + bytes([data[-1] ^ 1]), False
                    writer.write(data)
            except OSError:
                pass
            finally:
                writer.close()

        async def serve(near_reader, near_writer):
            # Small buffers, so that rank 0's bytes soon stick in its socket when the cable is shut.
            far = socket.socket()
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32_768)
            far.connect(address)
            far_reader, far_writer = await asyncio.open_connection(sock=far, limit=4096)
            self.tasks += [
                asyncio.create_task(carry(near_reader, far_writer, True)),
                asyncio.create_task(carry(far_reader, near_writer, False)),
            ]

        self.tasks = []
        self.server = await asyncio.start_server(serve, "127.0.0.1")
        return Address(*self.server.sockets[0].getsockname())


def is_right(members):
    return all((member.result == members.plain_sum()).all() for member in members)


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr(mesh, "TICK_S", 0.1)


async def mixed_versions(members):
    """Rank 1 is a version behind, and its payloads have the same size as rank 0's."""
    attempts = [
        member.exchange.begin(Stamp(1, 1, 0, version), FP32)
        for member, version in zip(members, (2, 1), strict=True)
    ]
    for attempt in attempts:
        attempt.ready(len(SHAPES))
    return asyncio.gather(*(attempt.finished() for attempt in attempts))


def test_data_of_another_version_is_reported_and_never_merged():
    async def run():
        async with participants([0, 1], SHAPES) as members:
            both = await mixed_versions(members)
            await until(lambda: all(member.troubles for member in members))
            assert "version 1" in members[0].troubles[0][2]
            assert not both.done() and not members[0].result.any()

    asyncio.run(run())


def test_without_the_stamp_rule_the_report_shows_the_mixed_round(monkeypatch):
    monkeypatch.setattr(Inbox, "rule", lambda *_: Ruling.ACCEPT)

    async def run():
        async with participants([0, 1], SHAPES) as members:
            reports = await (await mixed_versions(members))
            assert reports[0].foreign_stamps == (Stamp(1, 1, 0, 1),)

    asyncio.run(run())


def test_data_waits_for_a_worker_that_has_not_begun():
    async def run():
        async with participants([0, 0, 1, 1], SHAPES) as members:
            attempts = []
            for member in reversed(members):
                attempts.append(member.exchange.begin(Stamp(1, 1, 0, 1), FP32))
                attempts[-1].ready(len(SHAPES))
                await asyncio.sleep(0.03)
            await asyncio.gather(*(attempt.finished() for attempt in attempts))
            assert is_right(members)

    asyncio.run(run())


@pytest.mark.parametrize("bits", [32.0, 1.0, 0.25])
def test_aborts_at_any_moment_leave_no_trace(bits):
    async def results(aborts):
        async with participants([0, 0, 1, 1, 2], ((900, 500), (500, 900))) as members:
            for step in (1, 2):
                for attempt in range(aborts):
                    members.begin(Stamp(1, step, attempt, 1), bits)
                    for member in members:
                        for _ in range(attempt):
                            await asyncio.sleep(0)
                        member.exchange.abort()
                await members.round(step, bits, attempt=aborts)
            assert not any(member.troubles for member in members)
            return {member.result.tobytes() for member in members}

    assert asyncio.run(results(aborts=12)) == asyncio.run(results(aborts=0))


def test_a_damaged_frame_is_not_merged_and_the_link_comes_back():
    async def run():
        cable = Cable()
        async with participants([0, 1], SHAPES, detour=cable) as members:
            cable.damage = True
            members.begin(Stamp(1, 1, 0, 1), 32.0)
            await until(lambda: members[0].troubles)
            assert "authentication" in members[0].troubles[0][2] and not members[0].result.any()
            await until(lambda: all(len(member.links) == 2 for member in members))
            await members.round(1, attempt=1)
            assert is_right(members)

    asyncio.run(run())


def test_a_record_that_takes_longer_than_the_limit_on_silence_breaks_nothing(impatient):
    async def run():
        cable = Cable()
        async with participants([0, 1], SHAPES, detour=cable) as members:
            await members.round(1)
            cable.most, cable.pause = 300, mesh.TICK_S / 4
            slow = asyncio.create_task(members.round(2))
            await asyncio.sleep(2 * mesh.SILENT_TICKS * mesh.TICK_S)
            cable.most, cable.pause = 1 << 16, 0
            assert not any(member.troubles for member in members)
            await slow

    asyncio.run(run())


def test_silence_is_reported_and_the_round_is_redone_once_it_ends(impatient):
    async def run():
        cable = Cable()
        async with participants([0, 1], SHAPES, detour=cable) as members:
            cable.open.clear()
            members.begin(Stamp(1, 1, 0, 1), 32.0)
            await until(lambda: all(member.troubles for member in members))
            assert any("silent" in member.troubles[0][2] for member in members)
            redone = asyncio.create_task(members.round(1, attempt=1))
            await asyncio.sleep(0.1)
            cable.open.set()
            await redone
            assert is_right(members)

    asyncio.run(run())


def test_neither_a_long_computation_nor_a_low_grant_nor_a_pause_is_silence(impatient):
    patience = mesh.SILENT_TICKS * mesh.TICK_S

    async def run():
        async with participants([0, 0, 1], SHAPES, grant=Grant(100_000, 0)) as members:
            attempts = [member.exchange.begin(Stamp(1, 1, 0, 1), FP32) for member in members]
            await asyncio.sleep(1.5 * patience)
            time.sleep(1.5 * patience)
            for attempt in attempts:
                attempt.ready(len(SHAPES))
            reports = await asyncio.gather(*(attempt.finished() for attempt in attempts))
            assert reports[0].transfer.capped_s > patience
            assert is_right(members) and not any(member.troubles for member in members)

    asyncio.run(run())


def test_a_cut_holds_at_once_for_data_and_uploads_and_messages_pass_the_data():
    cut = Grant(50_000, 0)

    async def upload(pacer, uploaded):
        while True:
            await pacer.spend(2000)
            uploaded.append(2000)

    async def run():
        async with participants([0, 1], ((2000, 1000),), grant=Grant(2e6, 0)) as members:
            sock = members[0].exchange._mesh.links[1].connection._socket
            attempts, uploaded = members.begin(Stamp(1, 1, 0, 1), 32.0), []
            await until(lambda: tcp.info(sock).payload_bytes > 200_000)
            for member in members:
                member.exchange.obey(cut)
            members[0].exchange.send(1, b"vote")
            await until(lambda: members[1].messages == [(0, b"vote")])
            uploading = asyncio.create_task(upload(members[0].exchange.pacer, uploaded))
            before, began = tcp.info(sock), time.monotonic()
            await asyncio.sleep(1)
            after, seconds = tcp.info(sock), time.monotonic() - began
            headers = (after.packets - before.packets) * tcp.PACKET_HEADER_BYTES
            sent = after.payload_bytes - before.payload_bytes
            assert sent and uploaded
            assert sent + headers + sum(uploaded) <= cut.ceiling * (seconds + 0.25)
            uploading.cancel()
            for member in members:
                member.exchange.obey(OPEN)
            await asyncio.gather(*(attempt.finished() for attempt in attempts))
            assert is_right(members)

    asyncio.run(run())


def test_strangers_and_floods_do_not_stop_a_job(monkeypatch):
    monkeypatch.setattr("cotune.transport.sockets.MAX_STRANGERS", 20)

    async def hung_up_on(sock):
        sock.setblocking(False)
        try:
            while await asyncio.get_running_loop().sock_recv(sock, 100):
                pass
        except ConnectionResetError:
            pass

    async def run():
        async with participants([0, 0, 1], SHAPES) as members:
            address = members[0].exchange.address
            idle = [socket.create_connection(address) for _ in range(100)]
            babbler = socket.create_connection(address)
            babbler.send(np.random.default_rng(0).bytes(4000))
            stale = await dial(address, "generation 0, rank 1 to 0", TICKET.key, 30)
            async with asyncio.timeout(8):
                for sock in babbler, stale.socket, *idle[:70]:
                    await hung_up_on(sock)
            await members.round(1)
            assert is_right(members) and not any(member.troubles for member in members)
            for sock in babbler, stale.socket, *idle:
                sock.close()

    asyncio.run(run())


@pytest.mark.parametrize(
    ("label", "size", "why"),
    [
        (Label(Kind.ENCODED, 1, 0), 1 << 23, "the limit is"),
        (Label(Kind.RESULT, 1, 2), 8, "not in this job's plan"),
        (Label(Kind.ENCODED, 1, 0, chunk=77), 8, "not in this job's plan"),
        (Label(Kind.ENCODED, 1, target=77), 8, "not in this job's plan"),
    ],
)
def test_a_frame_that_fits_no_plan_is_refused_before_its_payload_is_read(label, size, why):
    async def run():
        async with participants([0, 1], SHAPES) as members:
            attempts = [member.exchange.begin(Stamp(1, 1, 0, 1), FP32) for member in members]
            attempts[1].post.broadcast(label, bytes(size), [0])
            await until(lambda: members[0].troubles)
            assert why in members[0].troubles[0][2]

    asyncio.run(run())


@pytest.mark.parametrize("bits", [32.0, 4.0, 0.25])
def test_a_result_of_the_wrong_size_fails_its_round_and_is_not_written(bits):
    async def run():
        async with participants([0, 0], SHAPES) as members:
            owner, other = (
                member.exchange.begin(Stamp(1, 1, 0, 1), spec_of(Setting(bits, 1)))
                for member in members
            )
            owner.post.broadcast(Label(Kind.RESULT, 0, 0), b"8 bytes!", [1])
            other.ready(len(SHAPES))
            with pytest.raises(ValueError, match="has 8 bytes"):
                await other.finished()
            assert not members[1].result.any()

    asyncio.run(run())


def test_bytes_stuck_in_a_socket_are_dropped_after_a_cut_and_never_burst_out():
    async def run():
        cable = Cable()
        async with participants([0, 1], ((2000, 2000), (2000, 2000)), detour=cable) as members:
            sock = members[0].exchange._mesh.links[1].connection._socket
            cable.open.clear()
            members.begin(Stamp(1, 1, 0, 1), 32.0)
            # Bytes that are merely on their way do not count.
            before, stuck = None, 0
            while stuck != before or not stuck:
                await asyncio.sleep(0.5)
                before, stuck = stuck, tcp.unacknowledged(sock)
            # They are a whole interval's worth of the new grant.
            members[0].exchange.obey(Grant(stuck / members[0].exchange.pacer.interval, 0))
            await until(lambda: members[0].troubles)
            assert "new grant" in members[0].troubles[0][2] and sock.fileno() < 0

    asyncio.run(run())


def test_a_trickle_too_thin_to_wake_a_large_jobs_reader_is_not_silence(impatient, monkeypatch):
    monkeypatch.setattr("cotune.collective.cores.help_with", lambda _: True)

    async def trickle(cable):
        """One read of the cable's for each tick, until that would have been silence twice."""
        for _ in range(2 * mesh.SILENT_TICKS):
            cable.open.set()
            cable.open.clear()
            await asyncio.sleep(mesh.TICK_S)
        cable.open.set()

    async def run():
        cable = Cable()
        cable.most = 2000
        async with participants([0, 0], ((1000, 1000),), detour=cable) as members:
            await asyncio.gather(trickle(cable), members.round(1))
            assert not members[0].troubles
            assert np.array_equal(members[0].result, members.plain_sum())

    asyncio.run(asyncio.wait_for(run(), 60))
