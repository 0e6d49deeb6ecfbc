"""Real training through lost workers and pre-emptions: no step again, and each sample once."""

import asyncio
import json
import math
import os
import signal
import time
from collections import defaultdict

import numpy as np
import psutil
import pytest
import torch
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset

from cotune.core.errors import CotuneError
from cotune.core.harm import Doubt
from cotune.core.jobs import JobSpec
from cotune.core.terms import Limits
from cotune.history.check import check
from cotune.history.events import CheckpointAcknowledged, GenerationEntered, Regrouped, RoundApplied
from cotune.history.files import read_history
from cotune.history.results.regroups import regroups
from cotune.storage.checkpoints import Store
from cotune.torch import Job
from cotune.torch.engines.posting import Call
from cotune.torch.engines.tuned import Tuned
from cotune.torch.streaming.streamed import Streamed
from cotune.worker.core import rollback_schedule
from cotune.worker.parcels import Parcels
from rigs.ports import free_port
from tests.pytorch.launching import Launcher
from tests.pytorch.test_on_cluster import await_steps, launcher
from tests.pytorch.toys import Line, classifier, points, weights

SAMPLES, EPOCHS = 96, 6
INPUTS, LABELS = points(SAMPLES).dataset.tensors


class Stream(IterableDataset):
    def __init__(self, rank, workers):
        self.mine = torch.arange(rank, SAMPLES, workers)

    def __iter__(self):
        return iter(self.mine[torch.randperm(len(self.mine))].tolist())


def loader_of(kind, rank, workers):
    if kind == "stream":
        torch.manual_seed(rank)
        return DataLoader(Stream(rank, workers), 2)
    if kind == "loaded":
        return DataLoader(range(SAMPLES), 2, True, num_workers=1, multiprocessing_context="fork")
    if kind == "dealt":
        return DataLoader(range(SAMPLES), 2, shuffle=True)
    return DataLoader(range(SAMPLES), 2, sampler=DistributedSampler(range(SAMPLES), workers, rank))


def script(folder, kind, options, after_step=None):
    rank, workers = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
    model = classifier()
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)
    loader = loader_of(kind, rank, workers)
    may_shrink = options.pop("may_shrink", False)
    job = Job(model, optimizer, loader, epochs=EPOCHS, scheduler=scheduler, **options)
    if may_shrink:  # As if it had its owner's word, and ended by a target.
        JobSpec.keeps_batch = False
    for step in job.steps():
        taken = []
        for batch in step:
            taken += batch.tolist()
            loss = cross_entropy(model(INPUTS[batch]), LABELS[batch], reduction="sum")
            step.backward(loss, count=len(batch))
        if (result := step.commit()).applied:
            with (folder / f"{rank}.notes").open("a") as notes:
                print(json.dumps([result.step, result.epoch, taken, result.lr_factor]), file=notes)
            if after_step:
                after_step(folder, job, model, result.step)
    return weights(model), scheduler.last_epoch


def once(folder, name):
    is_first = not (folder / name).exists()
    (folder / name).touch()
    return is_first


class Dies:
    """After step 8. The others then dawdle from step 20 until the replacement is there."""

    def __init__(self, rank):
        self.rank = rank

    def __call__(self, folder, job, model, step):
        if job.rank == self.rank and step == 8 and once(folder, "died"):
            os.kill(os.getpid(), signal.SIGKILL)
        if job.rank == self.rank and step > 8:
            (folder / "back").touch()
        if step >= 20 and not (folder / "back").exists():
            time.sleep(0.5)


def notes_of(folder):
    lines = (line for path in folder.glob("*.notes") for line in path.read_text().splitlines())
    return list(map(json.loads, lines))


def assert_each_sample_once(folder):
    epochs = defaultdict(list)
    for _, epoch, taken, _ in notes_of(folder):
        epochs[epoch] += taken
    assert [sorted(epochs[epoch]) for epoch in range(EPOCHS)] == [list(range(SAMPLES))] * EPOCHS


def await_step(folder, step):
    deadline = time.monotonic() + 90
    while not any(note[0] >= step for note in notes_of(folder)):
        assert time.monotonic() < deadline
        time.sleep(0.05)


def through_a_loss(launch, folder, kind, options, lost, replaced_at, script=script):
    arguments = folder, kind, options, Dies(lost)
    workers = [launch.start(rank, script, *arguments) for rank in range(launch.workers)]
    try:
        workers[lost].process.join(90)
        await_step(folder, replaced_at)
        workers[lost] = launch.start(lost, script, *arguments)
        results = [worker.result() for worker in workers]
    finally:
        for worker in workers:
            worker.kill()
    assert all((each == results[0][0]).all() for each, _ in results)
    history = read_history(folder / "history")
    assert check(history).violations == []
    return results[0], regroups(history)


@pytest.mark.parametrize(("kind", "lost"), [("dealt", 0), ("strided", 1)])
def test_a_pinned_job_ends_as_if_no_worker_had_been_lost(tmp_path, kind, lost):
    options = {"accumulation": 2, "pin": (32, 2)}
    (tmp_path / "calm").mkdir()
    calm = Launcher(tmp_path / "calm", "cotune", 3).run(script, tmp_path / "calm", kind, options)
    launch = Launcher(tmp_path, "cotune", 3)
    (final, schedule), (gone, back) = through_a_loss(launch, tmp_path, kind, options, lost, 20)
    assert (gone.absent, back.absent, back.causes) == ((lost,), (), ("rejoined",))
    assert gone.steps_done_again == back.steps_done_again == 0
    assert_each_sample_once(tmp_path)
    np.testing.assert_allclose(final, calm[0][0], atol=1e-4)
    assert schedule == calm[0][1]


@pytest.mark.parametrize("may_shrink", [False, True])
def test_a_batch_too_small_to_share_out_stays_whole_unless_it_may_shrink(tmp_path, may_shrink):
    launch, options = Launcher(tmp_path, "cotune", 3), {"may_shrink": may_shrink}
    (_, schedule), _ = through_a_loss(launch, tmp_path, "strided", options, 2, 20)
    assert_each_sample_once(tmp_path)
    assert schedule == EPOCHS * SAMPLES // 6
    least = round(math.sqrt(2 / 3), 6) if may_shrink else 1
    assert {round(note[3], 6) for note in notes_of(tmp_path)} == {1, least}


def test_a_job_waits_for_a_rank_whose_stream_no_other_can_read_and_loses_no_step(tmp_path):
    launch = Launcher(tmp_path, "cotune", 3)
    _, (back,) = through_a_loss(launch, tmp_path, "stream", {}, 0, 8)
    assert (back.absent, back.steps_done_again) == ((), 0)
    assert_each_sample_once(tmp_path)


@pytest.mark.parametrize("is_its_pods_last", [False, True])
def test_while_streaming_only_a_pods_last_worker_costs_any_step(tmp_path, is_its_pods_last):
    launch = Launcher(tmp_path, "cotune", 3)
    launch._pods = 3 if is_its_pods_last else 2
    (_, schedule), found = through_a_loss(launch, tmp_path, "dealt", {"pin": (32, 1, 2)}, 2, 20)
    assert [each.absent for each in found] == [(2,), ()]
    assert [each.steps_done_again for each in found] == [8 * is_its_pods_last, 0]
    assert schedule == pytest.approx(EPOCHS * SAMPLES // 6, abs=1)


def shrinking_script(folder, *arguments):
    """It notes each landing's shares, whether the pods' counts seem to lean, and each settling."""
    land, settle, JobSpec.keeps_batch = Streamed.land, Streamed.settle, False

    def note(*what):
        with (folder / "landings").open("a") as file:
            file.write(f"{json.dumps(what)}\n")

    def noting_land(self, arrivals, setting):
        shares = arrivals.shares[0], round(arrivals.batch_shares[0], 2)
        note(*shares, bool(self._counters.counts.leanings))
        return land(self, arrivals, setting)

    def noting_settle(self, arrivals):
        note("at the end" if self._learner.has_ended else "early")
        return settle(self, arrivals)

    Streamed.land, Streamed.settle = noting_land, noting_settle
    return script(folder, *arguments)


def test_pods_of_four_need_not_settle_when_one_of_them_is_lost_or_replaced(tmp_path):
    launch, options = Launcher(tmp_path, "cotune", 8), {"pin": (0.5, 1, "split")}
    launch._pods = 2
    _, found = through_a_loss(launch, tmp_path, "dealt", options, 2, 20, shrinking_script)
    assert [(each.absent, each.steps_done_again) for each in found] == [((2,), 0), ((), 0)]
    assert_each_sample_once(tmp_path)
    noted = {tuple(json.loads(line)) for line in (tmp_path / "landings").read_text().splitlines()}
    assert noted == {(0.5, 0.5, False), (0.5, 0.43, False), ("at the end",)}


def evaluate_for_ever(folder, job, model, step):
    """Rank 1 has a handler of its own, set in the loop. Rank 0 is busy, and rank 2 in a step."""
    if job.rank == 1:
        signal.signal(signal.SIGTERM, lambda *_: (once(folder, "handled"), os._exit(3)))
    if job.rank == 0 and step == 11:
        time.sleep(600)


@pytest.mark.parametrize("options", [{"mode": "rate-only"}, {"pin": (0.5, 1, "split")}])
def test_a_signal_saves_the_last_step_and_the_job_resumes_at_another_size(
    cotune, tmp_path, options
):
    launch = launcher(cotune, tmp_path, f"pre-empted-{min(options)}", 3)
    arguments = tmp_path, "strided", options
    workers = [launch.start(rank, script, *arguments, evaluate_for_ever) for rank in range(3)]
    try:
        while sum(note[0] == 11 for note in notes_of(tmp_path)) < 3:
            await_step(tmp_path, 11)
        for worker, number in zip(workers, ("SIGTERM", "SIGTERM", "SIGINT"), strict=True):
            os.kill(worker.process.pid, signal.Signals[number])
        for worker in workers:
            worker.process.join(60)
        assert [worker.process.exitcode for worker in workers] == [-signal.SIGTERM, 3, 1]
    finally:
        for worker in workers:
            worker.kill()
    history = read_history(tmp_path / "history")
    assert [event.step for event in history if isinstance(event, CheckpointAcknowledged)] == [11]
    assert (tmp_path / "handled").exists()

    launch.workers = launch.environment["WORLD_SIZE"] = 2
    launch.run(script, *arguments)
    assert_each_sample_once(tmp_path)
    assert check(read_history(tmp_path / "history")).violations == []


def dawdle(*_):
    time.sleep(0.1)


def hear_of_a_dead_loader_at_the_worst_moment(folder, job, model, step):
    """PyTorch raises on SIGCHLD, which Python may handle only when a request wakes the thread."""

    def complain(*_):
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        raise RuntimeError("DataLoader worker is killed by signal")

    def late(engine, take=Tuned._next_request):
        request = take(engine)
        if isinstance(request, Call):
            signal.raise_signal(signal.SIGCHLD)
        return request

    if step == 5:
        signal.signal(signal.SIGCHLD, complain)
        Tuned._next_request = late
        signal.raise_signal(signal.SIGTERM)


def test_a_loaders_death_that_is_heard_of_late_does_not_stop_the_save(cotune, tmp_path):
    launch = launcher(cotune, tmp_path, "heard-late")
    arguments = (
        tmp_path,
        "strided",
        {"mode": "rate-only"},
        hear_of_a_dead_loader_at_the_worst_moment,
    )
    workers = [launch.start(rank, script, *arguments) for rank in (0, 1)]
    for worker in workers:
        worker.process.join(60)
    for worker in workers:
        worker.kill()
    history = read_history(tmp_path / "history")
    (saved,) = (event.step for event in history if isinstance(event, CheckpointAcknowledged))
    assert saved == max(note[0] for note in notes_of(tmp_path))
    assert [worker.process.exitcode for worker in workers] == [-signal.SIGTERM] * 2


def test_a_signal_that_ends_the_loaders_processes_too_still_saves(cotune, tmp_path):
    launch = launcher(cotune, tmp_path, "with-loaders")
    arguments = tmp_path, "loaded", {"mode": "rate-only"}
    workers = [launch.start(rank, script, *arguments, dawdle) for rank in (0, 1)]
    try:
        await_step(tmp_path, 5)
        ranks = [psutil.Process(worker.process.pid) for worker in workers]
        for process in (*(loader for rank in ranks for loader in rank.children()), *ranks):
            process.terminate()
        for worker in workers:
            worker.process.join(60)
    finally:
        for worker in workers:
            worker.kill()
    launch.run(script, *arguments)
    (back,) = regroups(read_history(tmp_path / "history"))
    assert back.steps_done_again == 0
    assert_each_sample_once(tmp_path)


def stop_on_a_signal(folder):
    model = Line()
    job = Job(model, torch.optim.SGD(model.parameters()), [1] * 1000, epochs=1)
    signal.signal(signal.SIGTERM, lambda *_: job.stop())
    for step in job.steps():
        for value in step:
            step.backward(model(value), count=1)
        if (result := step.commit()).step == 5 and job.rank == 1 and once(folder, "signalled"):
            signal.raise_signal(signal.SIGTERM)
        time.sleep(0.02)
    return result.step


def test_a_job_trains_on_if_the_scripts_own_handler_returns(cotune, tmp_path):
    first, second = launcher(cotune, tmp_path, "handled").run(stop_on_a_signal, tmp_path)
    history = read_history(tmp_path / "history")
    saved = [event.step for event in history if isinstance(event, CheckpointAcknowledged)]
    assert saved == [first - 1, first] == [second - 1, second]


def diverge_once_coded(folder, bits):
    rollback_schedule.COPY_EVERY_S = 0.2
    Limits.heeded = frozenset({Doubt.EDITS})  # Its drift could add a generation.
    model = Line(4096)
    job = Job(model, torch.optim.SGD(model.parameters(), 1e-6), [1] * 5000, min_bits=bits, epochs=1)
    coded, spoiled, last = 0, False, 0
    for step in job.steps():
        for value in step:
            step.backward(model(value) * (math.nan if spoiled else 1), count=1)
        result = step.commit()
        if spoiled and result.step <= last:
            spoiled = False
            job.stop()
        last = result.step
        coded += step.setting.bits == bits and step.setting.streams == (bits < 8)
        spoiled |= coded == 40 and result.applied and once(folder, f"spoiled {job.rank}")
        time.sleep(0.02)


@pytest.mark.parametrize("pin", [(8,), (0.5, "--landing", "split")])
def test_a_divergence_goes_back_to_the_workers_copy_with_no_checkpoint(cotune, tmp_path, pin):
    launch = launcher(cotune, tmp_path, job := f"diverging-{len(pin)}")
    workers = [launch.start(rank, diverge_once_coded, tmp_path, pin[0]) for rank in (0, 1)]
    try:
        await_steps(tmp_path, lambda m: True, 1)
        cotune("pin", job, "--accumulation", 1, "--bits", *pin)
        for worker in workers:
            worker.result()
    finally:
        for worker in workers:
            worker.kill()
    history = read_history(tmp_path / "history")
    (back,) = regroups(history)
    entered = [event for event in history if isinstance(event, GenerationEntered)]
    # Streaming pods each go back, and then unite for a summed setting.
    unites = len(pin) > 1
    assert back.causes == ("diverged", *["rejoined"] * unites) and 0 < back.steps_done_again < 40
    assert [event.carried_from for event in entered] == [0, 0, 1, 1, *[2, 2] * unites]
    assert check(history).violations == []


def end_on_a_bad_step(bad_ranks, spoils_weights):
    model = Line(4096)
    job = Job(model, torch.optim.SGD(model.parameters(), 1e-6), [1] * 5, epochs=1)
    try:
        for number, step in enumerate(job.steps(), 1):
            is_bad = number == 5 and job.rank in bad_ranks
            for value in step:
                step.backward(model(value) * (math.nan if is_bad else 1), count=1)
            if number == 5 and spoils_weights:
                next(model.parameters()).data[0] = math.inf
            step.commit()
    except CotuneError as error:
        return str(error)


@pytest.mark.parametrize(
    ("bad_ranks", "spoils_weights", "saved"),
    [((1,), False, True), ((0, 1), False, False), ((1,), True, False)],
)
def test_a_bad_last_step_is_saved_only_if_a_batch_is_to_blame(
    cotune, tmp_path, bad_ranks, spoils_weights, saved
):
    launch = launcher(cotune, tmp_path, f"bad-end-{len(bad_ranks)}-{int(saved)}")
    errors = launch.run(end_on_a_bad_step, bad_ranks, spoils_weights)
    history = read_history(tmp_path / "history")
    steps = [event.step for event in history if isinstance(event, CheckpointAcknowledged)]
    assert steps == [5] * saved
    assert errors == [None, None] if saved else "loss was not finite" in errors[0]


def hang_up_with_the_store_away(folder, job, model, step):
    async def never(*_):
        await asyncio.Event().wait()

    if step == 7:
        Store.put = never
        signal.raise_signal(signal.SIGHUP if job.rank else signal.SIGQUIT)


@pytest.mark.parametrize("pin", [(32, 1), (0.5, 1, "split")])
def test_a_save_that_misses_its_grace_waits_on_the_machines_disk(cotune, tmp_path, pin):
    launch = launcher(cotune, tmp_path, f"stashed-{len(pin)}")
    launch.environment["COTUNE_GRACE"] = 5
    arguments = tmp_path, "strided", {"pin": pin}
    workers = [
        launch.start(rank, script, *arguments, hang_up_with_the_store_away) for rank in (0, 1)
    ]
    for worker in workers:
        worker.process.join(60)
    for worker in workers:
        worker.kill()
    assert [worker.process.exitcode for worker in workers] == [-signal.SIGQUIT, -signal.SIGHUP]
    assert not any(
        isinstance(e, CheckpointAcknowledged) for e in read_history(tmp_path / "history")
    )

    launch.run(script, *arguments)
    history = read_history(tmp_path / "history")
    assert [each.steps_done_again for each in regroups(history)] == [0]
    assert_each_sample_once(tmp_path)
    assert check(history).violations == []
    assert not any((tmp_path / "stash").iterdir())


def die_in_mid_crossing(folder, job, model, step):
    """Rank 1, a gateway, sends its pod's pieces of step 6, and hands on none of the other's."""
    if job.rank == 1 and step == 5 and once(folder, "died"):
        send = Parcels._send
        Parcels._send = lambda self, post: send(
            self, [it for it in post if it[1].label.origin == 1]
        )
        Streamed.land = lambda *_: (time.sleep(0.5), os.kill(os.getpid(), signal.SIGKILL))
    if job.rank == 3:
        Streamed.load = None


def test_a_pod_that_is_one_landing_behind_takes_only_its_pieces(tmp_path):
    launch, options = Launcher(tmp_path, "cotune", 4), {"pin": (0.5, 1, "split")}
    launch._pods, arguments = 2, (tmp_path, "dealt", options, die_in_mid_crossing)
    workers = [launch.start(rank, script, *arguments) for rank in range(4)]
    try:
        ends = [workers[rank].result()[0] for rank in (0, 2, 3)]
    finally:
        for worker in workers:
            worker.kill()
    assert all((each == ends[0]).all() for each in ends)
    history = read_history(tmp_path / "history")
    (regrouped,) = (event for event in history if isinstance(event, Regrouped))
    applied = (event for event in history if isinstance(event, RoundApplied))
    late = [
        (e.rank, e.stamp.step) for e in applied if e.stamp.generation == 1 and e.at > regrouped.at
    ]
    assert late == [(3, 6)]
    assert check(history).violations == []


def test_a_second_launch_has_the_first_save_its_last_step(cotune, tmp_path):
    launch = launcher(cotune, tmp_path, "launched-twice")
    arguments = tmp_path, "strided", {"pin": (0.5, 1, "split")}
    first = [launch.start(rank, script, *arguments, dawdle) for rank in (0, 1)]
    try:
        await_step(tmp_path, 5)
        launch.environment["COTUNE_PORT"] = free_port()
        launch.run(script, *arguments)
        with pytest.raises(RuntimeError, match="takes its place"):
            first[0].result()
    finally:
        for worker in first:
            worker.kill()
    history = read_history(tmp_path / "history")
    assert [each.steps_done_again for each in regroups(history)] == [0]
    assert_each_sample_once(tmp_path)
    assert check(history).violations == []
