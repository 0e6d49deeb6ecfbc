"""Jobs with no controller and no store, over real sockets."""

import asyncio

import pytest
from msgspec.structs import replace

from cotune.collective import TreeExchange
from cotune.core.errors import CotuneError, InputError
from cotune.core.tickets import Address, Ticket
from cotune.history.check import check
from cotune.history.events import GenerationEntered, StepMeasured
from cotune.history.files import read_history
from cotune.transport import connect
from cotune.worker import run_worker
from cotune.worker.placement import Placement
from rigs.ports import free_port
from rigs.toy import JOB, Toy, toy_spec

TICKET = Ticket(job=JOB, key=b"the job's key", control_interval=0.05)


def places(pods, **options):
    lead = Address("127.0.0.1", free_port())
    return [
        Placement(
            ticket=TICKET,
            rank=rank,
            workers=len(pods),
            pod=pod,
            lead=lead,
            host=lead.host,
            **options,
        )
        for rank, pod in enumerate(pods)
    ]


def launch(placement, trainer):
    return asyncio.create_task(run_worker(placement, toy_spec(), trainer))


def run_all(placements, trainers):
    async def main():
        return await asyncio.gather(*map(launch, placements, trainers), return_exceptions=True)

    return asyncio.run(main())


class Held(Toy):
    """Waits in step 3 until it is let go."""

    def __init__(self, *args):
        super().__init__(*args)
        self.arrived, self.go = asyncio.Event(), asyncio.Event()

    async def compute(self, step):
        if step == 3:
            self.arrived.set()
            await self.go.wait()


@pytest.mark.parametrize("pods", [[0], [0, 0], [0, 1], [2, 0, 1, 0, 2], [0] * 18 + [1] * 3])
def test_a_job_trains_on_its_default_setting(pods, tmp_path):
    trainers = [Toy(rank, len(pods), 6) for rank in range(len(pods))]
    assert run_all(places(pods, history=tmp_path), trainers) == [None] * len(pods)
    assert all(each.accumulated == [1, 2, 3, 4, 5, 6] and not each.wrong for each in trainers)
    events = read_history(tmp_path)
    assert check(events).violations == []
    last = [event.measurement for event in events if isinstance(event, StepMeasured)][-1]
    assert (last.step, last.setting) == (6, toy_spec().default)
    crossing = sorted(set(pods)) if len(set(pods)) > 1 else []
    assert [transfer.pod for transfer in last.transfers] == crossing


def test_all_skip_a_step_and_name_the_worker_whose_gradient_was_not_finite():
    trainers = [Toy(rank, 4, 3) for rank in range(4)]
    trainers[3].is_finite = lambda step: step != 2
    assert run_all(places([0, 0, 1, 1]), trainers) == [None] * 4
    for trainer in trainers:
        assert [commit.non_finite_ranks for commit in trainer.commits] == [(), (3,), (), ()]
        assert not trainer.wrong


def test_workers_that_begin_with_other_weights_take_those_of_rank_0():
    trainers = [Toy(rank, 3, 2, weights=7 + rank) for rank in range(3)]
    alike = [Toy(rank, 3, 2, weights=7) for rank in range(3)]
    assert run_all(places([0, 0, 1]), trainers) == run_all(places([0, 0, 1]), alike) == [None] * 3
    assert {each.state.weights for each in trainers} == {alike[0].state.weights}


def test_a_job_stops_if_its_replicas_drift_apart():
    class Drifting(Toy):
        async def compute(self, step):
            self.state.weights ^= step == 2

    errors = run_all(places([0, 0]), [Toy(0, 2, 5), Drifting(1, 2, 5)])
    assert all("weights differ after step 2" in str(error) for error in errors)


def test_an_error_on_one_rank_ends_the_others_and_is_named():
    trainers = [Toy(rank, 3, 5) for rank in range(3)]
    trainers[2].is_finite = lambda step: 1 / (3 - step)
    *others, own = run_all(places([0, 0, 0]), trainers)
    assert isinstance(own, ZeroDivisionError)
    assert all("rank 2 failed: ZeroDivisionError" in str(error) for error in others)


def test_one_ranks_refusal_is_an_input_error_on_all():
    class Refusing(Toy):
        async def compute(self, step):
            raise InputError("no such epoch")

    errors = run_all(places([0, 0]), [Toy(0, 2, 5), Refusing(1, 2, 5)])
    assert all(isinstance(error, InputError) and "no such epoch" in str(error) for error in errors)


def test_divergence_is_an_error_where_no_controller_could_change_anything():
    trainers = [Toy(rank, 2, 50) for rank in range(2)]
    for trainer in trainers:
        trainer.doom = lambda step: 3
    assert all("diverged by step 6" in str(error) for error in run_all(places([0, 0]), trainers))


@pytest.mark.parametrize("lost", [0, 2])
def test_a_restarted_process_brings_all_into_one_new_generation(lost, tmp_path):
    async def main():
        placements = places([0, 0, 1], history=tmp_path)
        trainers = [(Held if rank == lost else Toy)(rank, 3, 5) for rank in range(3)]
        tasks = list(map(launch, placements, trainers))
        await trainers[lost].arrived.wait()
        tasks[lost].cancel()
        await asyncio.wait([tasks[lost]])
        tasks[lost] = launch(placements[lost], Toy(lost, 3, 5))
        await asyncio.gather(*tasks)

    asyncio.run(main())
    events = read_history(tmp_path)
    entered = [event.generation for event in events if isinstance(event, GenerationEntered)]
    assert entered == [1, 1, 1, 2, 2, 2]
    assert check(events).violations == []


def test_a_peer_of_the_old_generation_is_refused_by_the_new(monkeypatch):
    addresses = []
    join = TreeExchange.join

    def note_address(exchange, generation, plan, peers):
        addresses.extend(peers.values())
        join(exchange, generation, plan, peers)

    monkeypatch.setattr(TreeExchange, "join", note_address)

    async def main():
        placements, trainers = places([0, 0]), [Toy(0, 2, 5), Held(1, 2, 5)]
        lead, lost = map(launch, placements, trainers)
        await trainers[1].arrived.wait()
        lost.cancel()
        successor = Held(1, 2, 5)
        job = asyncio.gather(lead, launch(placements[1], successor))
        await successor.arrived.wait()
        with pytest.raises(ConnectionRefusedError):
            await connect(addresses[0], "generation 1, rank 1 to 0", TICKET.key)
        old_peer = await connect(addresses[1], "generation 1, rank 1 to 0", TICKET.key)
        with pytest.raises(ConnectionError, match="hung up"):
            await old_peer.receive()
        successor.go.set()
        await job
        assert not trainers[0].wrong

    asyncio.run(main())


def test_strangers_are_turned_away_and_the_job_goes_on():
    async def main():
        placements, trainers = places([0, 0]), [Held(0, 2, 5), Toy(1, 2, 5)]
        job = asyncio.gather(*map(launch, placements, trainers))
        await trainers[0].arrived.wait()
        for placement, trainer, message in [
            (
                replace(placements[1], ticket=replace(TICKET, key=b"other")),
                Toy(1, 2, 5),
                "credentials",
            ),
            (replace(placements[1], workers=3), Toy(1, 3, 5), "counts 2 workers"),
            (placements[1], Toy(1, 2, 5, values=10), "another model"),
        ]:
            with pytest.raises(CotuneError, match=message):
                await launch(placement, trainer)
        channel = await connect(placements[0].lead, JOB, TICKET.key)
        channel.send(b"not a hello")
        with pytest.raises(ConnectionError):
            await channel.receive()
        trainers[0].go.set()
        await job
        assert trainers[1].accumulated == [1, 2, 3, 4, 5]

    asyncio.run(main())


def test_a_job_launched_twice_keeps_its_running_workers(tmp_path, caplog):
    async def main():
        placements, trainers = places([0, 0], history=tmp_path), [Held(0, 2, 5), Toy(1, 2, 5)]
        job = asyncio.gather(*map(launch, placements, trainers))
        await trainers[0].arrived.wait()
        second = launch(placements[1], Toy(1, 2, 5))
        while "launched twice" not in caplog.text and not job.done():
            await asyncio.sleep(0.01)
        second.cancel()
        trainers[0].go.set()
        await job
        assert trainers[1].accumulated == [1, 2, 3, 4, 5]

    asyncio.run(main())


def test_waiting_for_an_absent_worker_ends_with_its_name():
    (error,) = run_all(places([0, 0, 0], patience=1.0)[:1], [Toy(0, 3, 1)])
    assert "ranks [1, 2] have been out of reach" in str(error)
    (error,) = run_all(places([0, 0], patience=0.1)[1:], [Toy(1, 2, 1)])
    assert "lead at 127.0.0.1" in str(error)


def test_a_rank_outside_the_job_is_refused():
    (error,) = run_all([replace(places([0])[0], rank=1)], [Toy(0, 1, 1)])
    assert isinstance(error, InputError)
