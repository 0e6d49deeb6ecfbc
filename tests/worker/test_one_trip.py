"""Summed steps over real sockets, with the spine in the test's hands."""

import asyncio
import random
from functools import partial

import pytest

from cotune.collective.arrivals import Arrivals
from cotune.collective.core import plan
from cotune.core.labels import Kind
from cotune.history.check import check
from cotune.history.events import GenerationEntered, RoundAborted, StepMeasured
from cotune.history.files import read_history
from cotune.transport import mesh
from cotune.worker import rounds, run_worker
from rigs.toy import Toy, toy_spec
from tests.worker.test_alone import places


async def train(pods, trainers, bits=32, **options):
    spec = toy_spec([bits], trainers[0].gradient.size)
    await asyncio.gather(*map(run_worker, places(pods, **options), [spec] * len(pods), trainers))


class Spine:
    """Holds all that is sent between pods, and lets it across once nothing else can happen."""

    def __init__(self, monkeypatch):
        self.trips, self._held, self._on_the_way = 0, [], 0
        for name in "send_frame", "send_message":
            monkeypatch.setattr(mesh.Link, name, self._holding(getattr(mesh.Link, name)))
        monkeypatch.setattr(Arrivals, "place", self._counting(Arrivals.place))
        monkeypatch.setattr(rounds, "_decode", self._counting(rounds._decode))

    def _holding(self, send):
        def hold(link, item, _can_wait=False):
            call = partial(self._send, send, link, item)
            self._held.append(call) if link.pacer else call()

        return hold

    def _send(self, send, link, item):
        self._on_the_way += bool(link.connection) or not isinstance(item, bytes)
        send(link, item)

    def _counting(self, receive):
        def count(*arguments):
            self._on_the_way -= 1
            return receive(*arguments)

        return count

    async def run(self):
        while True:
            still = 0
            while still < 50:
                await asyncio.sleep(0)
                still = 0 if self._on_the_way else still + 1
            held, self._held = self._held, []
            self.trips += bool(held)
            for send in held:
                send()


@pytest.mark.parametrize(
    ("pods", "keeps", "trips"),
    [
        ([0, 1], True, 1),
        ([0, 0, 0, 1, 1], True, 1),
        ([0, 1], False, 2),
        # One pod adds all the payloads, and sends their sum back.
        ([0, 1, 1, 2, 3], True, 2),
        ([0, 1, 1, 2, 3], False, 4),
    ],
)
def test_serial_trips_between_two_steps(monkeypatch, pods, keeps, trips):
    if not keeps:
        monkeypatch.setattr(plan, "MOST_KEPT_BYTES", 0)
    spine, began_at = Spine(monkeypatch), {}

    class Counting(Toy):
        async def compute(self, step):
            began_at[step] = spine.trips

    async def main():
        crossing = asyncio.create_task(spine.run())
        await train(pods, [Counting(rank, len(pods), 14) for rank in range(len(pods))])
        crossing.cancel()

    asyncio.run(main())
    assert began_at[14] - began_at[4] == 10 * trips


class Alternating(Toy):
    alternates = True

    async def apply(self, commit):
        applied = await super().apply(commit)
        self.gradient, self.result = self.result, self.gradient
        return applied


@pytest.mark.parametrize(("bits", "kind"), [(32, Toy), (32, Alternating), (2, Toy)])
@pytest.mark.parametrize("pods", [[0, 1], [0, 0, 1, 1, 1], [0, 0, 1, 2]])
def test_links_that_break_and_lose_frames_change_no_weight(monkeypatch, tmp_path, pods, bits, kind):
    """A pod that has committed has computed its next gradient by the time that it sends again."""

    def run(**options):
        trainers = [kind(n, len(pods), 12, values=300_000, tolerance=1) for n in range(len(pods))]
        asyncio.run(train(pods, trainers, bits, **options))
        return {each.state.weights for each in trainers}

    def unreliable(arrivals, peer, stamp, label, payload):
        key = arrivals._seat.rank, stamp.step, label
        if key in lost or random.Random(repr(key)).random() > 0.4 / len(pods):
            return on_frame(arrivals, peer, stamp, label, payload)
        lost.add(key)
        arrivals._seat.mesh.links[peer].connection._fail("the test says so")

    calm, on_frame, lost = run(), Arrivals.on_frame, set()
    monkeypatch.setattr(Arrivals, "on_frame", unreliable)
    monkeypatch.setattr(mesh, "_LAST_REDIAL_S", 0.02)
    assert run(history=tmp_path) == calm and len(calm) == 1
    assert {Kind.POD_SUM, Kind.VOTE} <= {label.kind for *_, label in lost}
    events = read_history(tmp_path)
    assert check(events).violations == []
    assert {each.generation for each in events if isinstance(each, GenerationEntered)} == {1}
    assert any(isinstance(each, RoundAborted) for each in events) == (len(pods) > 2)
    assert any(each.measurement.attempts > 1 for each in events if isinstance(each, StepMeasured))
