"""Real training on a real cluster: restarts, switches, long pauses and exports."""

import asyncio
import json
import os
import signal
import subprocess
import sys
import time
from collections import Counter

import numpy as np
import pytest
import safetensors.torch
import torch
from torch.utils.data import DataLoader

from cotune.cluster import find_cluster
from cotune.cluster.jobs import operator, overview
from cotune.controller.requests import FindCheckpoint
from cotune.core.configuration import LANDINGS, Setting
from cotune.core.entries import Manifest
from cotune.core.tickets import read_ticket
from cotune.history.check import check
from cotune.history.events import (
    CheckpointAcknowledged,
    GenerationEntered,
    RoundAborted,
    StepMeasured,
)
from cotune.history.files import read_history
from cotune.storage.checkpoints.failures import StoreError
from cotune.storage.checkpoints.store import Store
from cotune.torch import Job
from tests.pytorch import restarting
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import Line, classifier, line_job, plain_pytorch, points, weights


def launcher(cotune, folder, job, workers=2):
    cotune("ticket", job, "--out", folder / "issued")
    return Launcher(folder, "cotune", workers, ticket=read_ticket(folder / "issued"))


def resume_export(folder):
    model = classifier(seed=5)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    job = Job(model, optimizer, points(), epochs=1, resume=folder)
    return list(job.steps()), weights(model)


def test_32_bits_match_one_process_across_a_torchrun_restart(cotune, cluster_folder, tmp_path):
    variables = launcher(cotune, tmp_path, "restarted").environment
    environment = {name: str(value) for name, value in variables.items() if "COTUNE" in name}
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--max-restarts=1"]
    torchrun += ["--nproc-per-node=2", "--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0"]
    torchrun += ["--local-addr=127.0.0.1", "-m", restarting.__name__, str(tmp_path)]
    subprocess.run(torchrun, env={**os.environ, **environment}, check=True)

    model = classifier()
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    first, second = (np.load(tmp_path / f"{rank}.npz") for rank in (0, 1))
    assert first["first_step"] > int((tmp_path / "died").read_text())
    assert (first["weights"] == second["weights"]).all()
    expected = plain_pytorch(model, optimizer, restarting.EPOCHS)
    np.testing.assert_allclose(first["weights"], expected, atol=1e-4)
    assert check(read_history(tmp_path / "history")).violations == []

    cotune("export", "restarted", tmp_path / "export")
    steps_left, exported = resume_export(tmp_path / "export")
    assert steps_left == []
    assert (exported == first["weights"]).all()
    model.load_state_dict(safetensors.torch.load_file(tmp_path / "export" / "model.safetensors"))
    assert (weights(model) == exported).all()

    store = Store(find_cluster(cluster_folder).store_access("restarted"), patience=0)
    [shard, *_] = asyncio.run(
        operator(find_cluster(cluster_folder)).ask(FindCheckpoint("restarted"), Manifest)
    ).shards
    assert asyncio.run(store.get(shard))
    cotune("delete", "restarted")
    with pytest.raises(StoreError):
        for _ in range(300):
            asyncio.run(store.get(shard))
            time.sleep(0.1)
    with pytest.raises(subprocess.CalledProcessError):
        cotune("export", "restarted", tmp_path / "gone")


SAMPLES = 200


def note_samples(folder):
    model = Line(4096)
    loader = DataLoader(range(SAMPLES), 4, shuffle=True, collate_fn=list)
    optimizer = torch.optim.SGD(model.parameters(), lr=1e-6)
    job = Job(model, optimizer, loader, max_accumulation=4, checkpoint_every=0.3)
    outcomes = Counter()
    for step in job.steps():
        taken = []
        for batch in step:
            taken += batch
            step.backward(model(batch), count=len(batch))
        result = step.commit()
        outcomes[result.outcome] += 1
        if result.applied:
            with (folder / f"{job.rank}.notes").open("a") as notes:
                print(json.dumps([result.step, result.epoch, taken]), file=notes)
        if job.rank == 1 and result.applied and (folder / "die").exists():
            # Not from outside, which might come between a step's commit and its note.
            (folder / "die").unlink()
            os.kill(os.getpid(), signal.SIGKILL)
        if (folder / "stop").exists():
            job.stop()
        time.sleep(0.02)
    return outcomes


def measurements(folder):
    if not any(folder.glob("history/*.jsonl")):
        return []
    return [e.measurement for e in read_history(folder / "history") if isinstance(e, StepMeasured)]


def await_steps(folder, where, count=15):
    deadline = time.monotonic() + 90
    while len(found := [m for m in measurements(folder) if where(m)]) < count:
        assert time.monotonic() < deadline
        time.sleep(0.1)
    return found


def test_every_worker_of_a_revoked_job_stops_and_says_why(cotune, tmp_path):
    pair = launcher(cotune, tmp_path, "leaked")
    workers = [pair.start(rank, note_samples, tmp_path) for rank in (0, 1)]
    try:
        await_steps(tmp_path, lambda m: True)
        cotune("revoke", "leaked")
        for worker in workers:
            with pytest.raises(RuntimeError, match="revoked the ticket of job 'leaked'"):
                worker.result()
    finally:
        for worker in workers:
            worker.kill()


def test_no_sample_is_lost_or_repeated_across_switches_and_a_lost_worker(cotune, tmp_path):
    pair = launcher(cotune, tmp_path, "switched")
    workers = [pair.start(rank, note_samples, tmp_path) for rank in (0, 1)]
    try:
        await_steps(tmp_path, lambda m: True)
        sent = {}
        for setting in [(32, 1), (2, 4), (32, 4)]:
            cotune("pin", "switched", "--bits", setting[0], "--accumulation", setting[1])
            steps = await_steps(
                tmp_path, lambda m, s=setting: (m.setting.bits, m.setting.accumulation) == s
            )
            sent[setting] = np.median([step.transfers[0].sent_bytes for step in steps])
        # On a busy machine it has streamed first, and uniting took a generation.
        before = max(m.generation for m in measurements(tmp_path))
        (tmp_path / "die").touch()
        workers[1].process.join()
        workers[1] = pair.start(1, note_samples, tmp_path)
        await_steps(tmp_path, lambda m: m.generation > before and len(m.transfers) == 2)
        (tmp_path / "stop").touch()
        survivor, _ = (worker.result() for worker in workers)
    finally:
        for worker in workers:
            worker.kill()

    assert survivor["aborted"] <= 1
    assert sent[32, 4] == pytest.approx(sent[32, 1], rel=0.05)
    assert sent[2, 4] < sent[32, 4] / 4
    epochs = {}
    for rank in (0, 1):
        notes = [json.loads(line) for line in (tmp_path / f"{rank}.notes").read_text().splitlines()]
        kept = []
        for step, epoch, taken in notes:
            # A restart replaces all that came after its checkpoint.
            kept = [note for note in kept if note[0] < step] + [(step, epoch, taken)]
        for _, epoch, taken in kept:
            epochs.setdefault(epoch, []).extend(taken)
    whole = [sorted(taken) for epoch, taken in epochs.items() if epoch < max(epochs)]
    assert len(whole) > 3
    assert all(taken == list(range(SAMPLES)) for taken in whole)
    assert check(read_history(tmp_path / "history")).violations == []


def evaluate_on_rank_0(seconds):
    model = Line()
    job = Job(model, torch.optim.SGD(model.parameters()), [1] * 3, epochs=1, checkpoint_every=0.1)
    outcomes = []
    for step in job.steps():
        for value in step:
            step.backward(model(value), count=1)
        outcomes.append(step.commit().outcome)
        deadline = time.monotonic() + seconds
        while job.rank == 0 and len(outcomes) == 1 and time.monotonic() < deadline:
            pass  # Busy, so that it also competes for the interpreter.
    return outcomes


def test_a_long_evaluation_on_rank_0_aborts_nothing(cotune, tmp_path):
    pair = launcher(cotune, tmp_path, "evaluating")
    assert pair.run(evaluate_on_rank_0, 7) == [["applied"] * 3] * 2
    assert not any(isinstance(event, RoundAborted) for event in read_history(tmp_path / "history"))


def samples_by_step(epochs):
    _, job = line_job([[1], [2], [3], [4]], epochs=epochs, pin=(32, 1))
    taken = []
    for step in job.steps():
        taken.append(list(step))
        step.commit()
    return taken


def test_launching_a_finished_job_again_offers_no_step_and_passes_no_data(cotune, tmp_path):
    pair = launcher(cotune, tmp_path, "again")
    one_epoch = [[[[1]], [[3]]], [[[2]], [[4]]]]
    assert [pair.run(samples_by_step, epochs) for epochs in (1, 1, 2)] == [
        one_epoch,
        [[], []],
        one_epoch,
    ]


class Counts(torch.nn.Module):
    """Each sample has a weight of its own, which falls by 1 each time that the sample counts."""

    def __init__(self):
        super().__init__()
        self.counts = torch.nn.Parameter(torch.zeros(SAMPLES))
        # Its optimizer has state, which streaming makes differ by pod.
        self.other = torch.nn.Parameter(torch.zeros(SAMPLES))

    def forward(self, numbers):
        return self.counts[numbers].sum() + (self.other[numbers] - 1).square().sum()


def count_samples(folder):
    os.environ["COTUNE_POD"] = str(int(os.environ["RANK"]) // 2)
    model = Counts()
    groups = [{"params": [model.counts]}, {"params": [model.other], "momentum": 0.9, "lr": 0.1}]
    loader = DataLoader(range(SAMPLES), 2, shuffle=True, collate_fn=list)
    options = {"mode": "rate-only", "checkpoint_every": 0.3}
    job = Job(model, torch.optim.SGD(groups, lr=8), loader, **options)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=len(batch))
        if step.commit().step % 5 == 0 and (folder / "stop").exists():
            job.stop()
        time.sleep(0.005)
    return -model.counts.detach().numpy(), weights(model), job.progress


def await_checkpoint(folder, after):
    def is_saved():
        events = read_history(folder / "history")
        return any(isinstance(e, CheckpointAcknowledged) and e.step > after for e in events)

    deadline = time.monotonic() + 90
    while not is_saved():
        assert time.monotonic() < deadline
        time.sleep(0.1)


@pytest.mark.parametrize("landing", LANDINGS)
def test_each_sample_counts_once_through_switches_and_lost_workers(cotune, tmp_path, landing):
    four = launcher(cotune, tmp_path, job := f"counted-{landing}", workers=4)
    workers = [four.start(rank, count_samples, tmp_path) for rank in range(4)]

    def run_at(landing):
        options = ["--landing", landing] if landing else []
        cotune("pin", job, "--bits", 32, "--accumulation", 1, *options)
        since = max(m.step for m in measurements(tmp_path))
        await_steps(tmp_path, lambda m: m.step > since and m.setting.landing == landing)

    def lose(*ranks, signalled=()):
        generation = max(m.generation for m in measurements(tmp_path))
        for rank in ranks:
            workers[rank].kill()
        if signalled:  # As torchrun does, once the other pod has updated for a step in vain.
            time.sleep(0.2)
            for rank in signalled:
                workers[rank].process.terminate()
            for rank in signalled:
                workers[rank].process.join()
        elif len(ranks) == 1:  # The others share out its micro-batches meanwhile.
            steps = await_steps(tmp_path, lambda m: m.generation > generation)
            generation = max(m.generation for m in steps)
        for rank in (*ranks, *signalled):
            workers[rank] = four.start(rank, count_samples, tmp_path)
        await_steps(tmp_path, lambda m: m.generation > generation)

    try:
        await_steps(tmp_path, lambda m: True)
        if landing == "split":
            run_at(landing)
            lose(3)
            run_at("")
        run_at(landing)
        lose(0)
        lose(3, signalled=(0, 1, 2))
        await_checkpoint(tmp_path, max(m.step for m in measurements(tmp_path)))
        last_whole = max(m.generation for m in measurements(tmp_path))
        lose(0, 1, 2, 3)
        run_at("")
        (tmp_path / "stop").touch()
        ends = [worker.result() for worker in workers]
    finally:
        for worker in workers:
            worker.kill()

    assert len({each.tobytes() for _, each, _ in ends}) == 1
    counts, _, progress = ends[0]
    np.testing.assert_allclose(counts, counts.round(), atol=0.01)
    assert set(counts.round()) <= {progress.epoch, progress.epoch + 1} and progress.epoch > 3
    assert counts.round().sum() == progress.samples
    history = read_history(tmp_path / "history")
    assert check(history).violations == []
    # Only the loss of all workers went back past the last round.
    entered = {e.generation: e.after_step for e in history if isinstance(e, GenerationEntered)}
    for generation in (each for each in entered if 1 < each <= last_whole):
        before = [m.step for m in measurements(tmp_path) if m.generation < generation]
        assert entered[generation] >= max(before)


def count_under_terms(folder):
    model = Counts()
    model.matrix = torch.nn.Parameter(torch.zeros(16, 16))
    loader = DataLoader(range(SAMPLES), 2, shuffle=True, collate_fn=list)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    job = Job(model, optimizer, loader, max_steps=10**6, max_accumulation=4)
    outcomes = Counter()
    for step in job.steps():
        for batch in step:
            step.backward(model(batch) + model.matrix.sum(), count=len(batch))
        outcomes[step.commit().outcome] += 1
        if (folder / "stop").exists():
            job.stop()
        time.sleep(0.005)
    return weights(model), outcomes


def test_terms_reach_every_worker_of_a_running_job_and_lose_no_step(
    cotune, cluster_folder, tmp_path
):
    def await_next(where):
        since = max(m.step for m in measurements(tmp_path))
        await_steps(tmp_path, lambda m: m.step > since and where(m), count=5)

    options = "--owner", "vision", "--default", "min_bits=16"
    cotune("ticket", "termed", "--out", tmp_path / "issued", *options)
    pair = Launcher(tmp_path, "cotune", ticket=read_ticket(tmp_path / "issued"))
    workers = [pair.start(rank, count_under_terms, tmp_path) for rank in (0, 1)]
    streamed = "--bits", 0.5, "--accumulation", 1, "--landing", "split"
    try:
        steps = await_steps(tmp_path, lambda m: True, count=40)
        assert all(m.signals.cleared_pods is None for m in steps)
        for refused in ("pin", "termed", *streamed), ("terms", "termed", "max_accumulation=8"):
            with pytest.raises(subprocess.CalledProcessError):
                cotune(*refused)
        cotune("terms", "termed", "tolerance=0.05", "min_bits=0.5")
        await_next(lambda m: m.signals.cleared_pods is not None)
        cotune("pin", "termed", *streamed)
        await_next(lambda m: m.setting.kind.pods_differ)
        cotune("terms", "termed", "tolerance=0", "min_bits=32", "max_accumulation=1")
        await_next(lambda m: m.setting == Setting(32, 1))
        (tmp_path / "stop").touch()
        (first, outcomes), (second, _) = (worker.result() for worker in workers)
    finally:
        for worker in workers:
            worker.kill()
    assert (first == second).all()
    assert not outcomes["aborted"]
    assert check(read_history(tmp_path / "history")).violations == []
    usage = asyncio.run(overview(find_cluster(cluster_folder))).fleet.usage["vision"]
    steps = measurements(tmp_path)
    assert usage.worker_s >= 2 * sum(m.step_s for m in steps) - 1e-6
    assert usage.spine_bytes == sum(it.sent_bytes for m in steps for it in m.transfers)
