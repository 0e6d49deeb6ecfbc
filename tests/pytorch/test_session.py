"""A plain loop on a `Session`: its own backward pass, clipping, optimizers, schedule and data."""

import inspect
import os
import re
import signal
import time
from itertools import islice
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.nn.functional import cross_entropy
from torch.optim.lr_scheduler import CosineAnnealingLR

from cotune.core.errors import CotuneError, InputError
from cotune.torch import Job, Resumable, Session, SessionStep, adapter, paced_group
from cotune.torch.rate_limiter import RateLimiter
from tests.pytorch.killing import (
    be_impatient,
    killed_and_relaunched,
    on_cluster,
    wait_for_all,
    wait_until_saved,
)
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import classifier, points, train, weights

STEPS, EXACT = 24, {"pin": (32, 2), "accumulation": 2}


def recipe():
    model = classifier()
    matrices, others = ([p for p in model.parameters() if (p.ndim == 2) == it] for it in (1, 0))
    optimizers = [torch.optim.SGD(matrices, 0.1, momentum=0.9), torch.optim.AdamW(others, 0.01)]
    return model, optimizers, [CosineAnnealingLR(each, STEPS) for each in optimizers]


def stock(workers=2):
    model, optimizers, schedulers = recipe()
    inputs, labels = (it.split(8 * workers) for it in points(96).dataset.tensors)
    for batch, answers in islice(STEPS * list(zip(inputs, labels, strict=True)), STEPS):
        model.zero_grad()
        cross_entropy(model(batch), answers).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 0.3)
        for each in *optimizers, *schedulers:
            each.step()
    return weights(model)


class Cursor:
    """As pre-training scripts read their tokens."""

    def __init__(self):
        self._rank, self._workers = int(os.getenv("RANK", "0")), int(os.getenv("WORLD_SIZE", "1"))
        self._batches, self._read = list(points(96)), 0

    def next_batch(self):
        self._read += 1
        return self._batches[((self._read - 1) * self._workers + self._rank) % len(self._batches)]

    def state_dict(self):
        return {"read": self._read}

    def load_state_dict(self, state):
        self._read = state["read"]


def loop(kind, in_step=int, options=EXACT):
    model, optimizers, schedulers = recipe()
    data = Cursor() if kind == "cursor" else Resumable(points(96))
    shared = {f"schedule {number}": each for number, each in enumerate(schedulers)}
    session = Session(
        model, optimizers, data, max_steps=STEPS, shared=shared, checkpoint_every=0.01, **options
    )
    steps = []
    for step in session.steps():
        for batch in step:
            inputs, labels = batch or data.next_batch()
            loss = cross_entropy(model(inputs), labels)
            loss.backward()
            step.record(loss)
            in_step(session.progress.step)
        with step.update() as has_gradients:
            if has_gradients:
                nn.utils.clip_grad_norm_(model.parameters(), 0.3)
                for optimizer in optimizers:
                    optimizer.step()
        for scheduler in schedulers * step.schedule_steps:
            scheduler.step()
        steps.append(step.result)
    return weights(model), steps, schedulers[0].last_epoch


def as_job(_, in_step=int):
    model, optimizers, schedulers = recipe()
    options = {"scheduler": schedulers, "max_grad_norm": 0.3, "checkpoint_every": 0.01}
    job = Job(model, optimizers, points(96), max_steps=STEPS, **options, **EXACT)
    steps = train(job, model, lambda result: in_step(result.step))
    return weights(model), steps, schedulers[0].last_epoch


WAYS = [(loop, "cursor"), (loop, "loader"), (as_job, "loader")]


@pytest.mark.parametrize(("way", "kind"), WAYS)
def test_alone_it_equals_plain_pytorch(way, kind):
    np.testing.assert_allclose(way(kind)[0], stock(workers=1), atol=2e-6)


@pytest.mark.parametrize("engine", ["ddp", "cotune"])
@pytest.mark.parametrize(("way", "kind"), WAYS)
def test_two_workers_equal_plain_pytorch(tmp_path, engine, way, kind):
    first, second = Launcher(tmp_path, engine).run(way, kind)
    np.testing.assert_array_equal(first[0], second[0])
    np.testing.assert_allclose(first[0], stock(), atol=2e-6)


@pytest.mark.parametrize(("way", "kind"), WAYS)
def test_it_equals_plain_pytorch_through_a_kill(issue_ticket, tmp_path, way, kind):
    launcher = on_cluster(issue_ticket, tmp_path)
    for found, steps, _ in killed_and_relaunched(launcher, way, kind):
        assert steps[0].step > 1
        np.testing.assert_allclose(found, stock(), atol=2e-6)


def signal_inside_a_step(done):
    if done == 9:
        wait_for_all()  # Or one's signal may end the step before the other has begun it.
        os.kill(os.getpid(), signal.SIGTERM)
        time.sleep(60)


def signal_in_a_race(done):
    """Rank 1 is signalled with rank 0, wherever it then is."""
    path = Path(os.environ["COTUNE_HISTORY"]).with_name("rank 1")
    if done == 1 and os.environ["RANK"] == "1":
        path.write_text(str(os.getpid()))
    if done == 9 and os.environ["RANK"] == "0":
        os.kill(int(path.read_text()), signal.SIGTERM)
    signal_only_rank_0(done)


def signal_only_rank_0(done):
    be_impatient()
    if done == 9 and os.environ["RANK"] == "0":
        os.kill(os.getpid(), signal.SIGTERM)
        time.sleep(60)


@pytest.mark.parametrize(
    ("ended", "inside"), [(2, signal_inside_a_step), (2, signal_in_a_race), (1, signal_only_rank_0)]
)
def test_a_save_from_inside_a_step_has_the_reader_as_it_was_before(
    issue_ticket, tmp_path, ended, inside
):
    launcher = on_cluster(issue_ticket, tmp_path)
    workers = [launcher.start(rank, loop, "cursor", inside) for rank in (0, 1)]
    for worker in workers[:ended]:
        worker.process.join()
    workers[1].kill()
    for found, steps, _ in launcher.run(loop, "cursor"):
        assert steps[0].step == 10
        np.testing.assert_allclose(found, stock(), atol=2e-6)


def die_alone(done):
    if done == 12:
        wait_until_saved()
        os.kill(os.getpid(), signal.SIGKILL)


def test_a_replaced_rank_loses_none_of_its_own_data(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path)
    survivor = launcher.start(0, loop, "cursor")
    launcher.start(1, loop, "cursor", die_alone).process.join()
    replacement = launcher.start(1, loop, "cursor")
    for worker in survivor, replacement:
        np.testing.assert_allclose(worker.result()[0], stock(), atol=2e-6)


def test_a_larger_batch_takes_several_steps_of_the_schedule(tmp_path):
    options = {"accumulation": 2, "pin": (8, 6)}
    (_, steps, scheduled), _ = Launcher(tmp_path, "cotune").run(loop, "cursor", int, options)
    assert (len(steps), scheduled) == (STEPS // 3, STEPS)
    assert steps[0].lr_factor == pytest.approx(3**0.5) and steps[-1].loss < steps[0].loss


def test_it_streams(tmp_path):
    options = {"accumulation": 2, "pin": (2, 2, "split")}
    first, second = Launcher(tmp_path, "cotune").run(loop, "cursor", int, options)
    np.testing.assert_array_equal(first[0], second[0])
    assert all(step.setting.streams and step.applied for step in first[1])
    assert first[1][-1].loss < 0.8 * first[1][0].loss and first[2] == STEPS


def random_windows(in_step=int):
    model = classifier(dropout=0.3)
    torch.manual_seed(int(os.environ["RANK"]))
    optimizer = torch.optim.Adam(model.parameters(), 0.01)
    session = Session(model, optimizer, max_steps=STEPS, checkpoint_every=0.01, **EXACT)
    for step in session.steps():
        optimizer.param_groups[0]["lr"] = 0.01 * (1 - session.own_steps / STEPS)
        for _ in step:
            inputs = torch.randn(4, 8)
            loss = cross_entropy(model(inputs), inputs[:, :3].argmax(1))
            loss.backward()
            step.record(loss)
        with step.update():
            optimizer.step()
        in_step(step.result.step)
    return weights(model)


def test_batches_drawn_at_random_resume_to_the_bit(issue_ticket, tmp_path):
    unbroken, _ = Launcher(tmp_path, "cotune").run(random_windows)
    resumed, _ = killed_and_relaunched(on_cluster(issue_ticket, tmp_path), random_windows)
    np.testing.assert_array_equal(resumed, unbroken)


def clip_too_soon(step, loss_of, model):
    for _ in step:
        (loss := loss_of()).backward()
        step.record(loss)
    nn.utils.clip_grad_norm_(model.parameters(), 1)


def two_passes(step, loss_of, model):
    for _ in step:
        loss_of().backward()
        model.zero_grad()
        (loss := loss_of()).backward()
        step.record(loss)


def unrecorded(step, loss_of, _):
    for _ in step:
        loss_of().backward()


def update_inside(step, loss_of, _):
    for _ in step:
        (loss := loss_of()).backward()
        step.record(loss)
        with step.update():
            pass


@pytest.mark.parametrize(
    ("mistake", "advice"),
    [
        (clip_too_soon, "not been exchanged yet"),
        (two_passes, "two gradients in one micro-batch"),
        (unrecorded, "step.record"),
        (update_inside, "not inside"),
        (lambda _, loss_of, __: loss_of().backward(), "inside the loop"),
        (lambda *_: None, "without step.update"),
    ],
)
def test_a_mistake_in_the_loop_is_named(mistake, advice):
    model = classifier()
    session = Session(model, torch.optim.SGD(model.parameters(), 0.1), max_steps=2)
    with pytest.raises(CotuneError, match=advice):
        for step in session.steps():
            mistake(step, lambda: model(torch.ones(8)).sum(), model)


@pytest.mark.parametrize(
    ("data", "options", "advice"),
    [(points(), {}, r"Resumable\(loader\)"), (None, {"epochs": 2}, "use max_steps")],
)
def test_data_that_cannot_be_resumed_or_counted_is_refused(data, options, advice):
    model = classifier()
    with pytest.raises(InputError, match=advice):
        Session(model, torch.optim.SGD(model.parameters(), 0.1), data, **options)


def own_collectives(make_group):
    dist.init_process_group("gloo")
    model, group, paid = classifier(), make_group(), []
    session = Session(model, torch.optim.SGD(model.parameters(), 0.1), max_steps=1)
    for step in session.steps():
        with patch.object(RateLimiter, "pay", lambda _, size: paid.append(size)):
            dist.all_reduce(total := torch.ones(10_000), group=group)
            dist.all_gather_object(ranks := [None] * 2, session.rank, group)
        for _ in step:
            (loss := model(torch.ones(8)).sum()).backward()
            step.record(loss)
        with step.update():
            pass
    return total.sum().item(), ranks, sum(paid)


@pytest.mark.parametrize("make_group", [type(None), dist.new_group, paced_group])
def test_its_own_collectives_are_paced(tmp_path, make_group):
    for total, ranks, paid in Launcher(tmp_path, "cotune").run(own_collectives, make_group):
        assert (total, ranks) == (20_000, [0, 1]) and paid > 40_000


def test_an_unknown_option_is_refused_with_the_nearest():
    model = classifier()
    with pytest.raises(InputError, match="no option 'max_step'; did you mean 'max_steps'"):
        Session(model, torch.optim.SGD(model.parameters(), 0.1), max_step=3)


def test_what_is_built_on_a_session_uses_only_its_public_names():
    def private_names(*modules):
        return set(re.findall(r"\.(_[a-z]\w*)", "".join(map(inspect.getsource, modules))))

    core = private_names(inspect.getmodule(Session), inspect.getmodule(SessionStep))
    assert "_learner" in core and not core & private_names(inspect.getmodule(Job), adapter)


def test_it_drives_a_scaler():
    def trained(scaler):
        model = classifier()
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        for step in Session(model, optimizer, Resumable(points()), epochs=1, scaler=scaler).steps():
            for inputs, labels in step:
                scaler.scale(loss := cross_entropy(model(inputs), labels)).backward()
                step.record(loss)
            with step.update():
                optimizer.step()
        return weights(model)

    scaler = torch.amp.GradScaler("cpu", init_scale=4, growth_interval=10)
    np.testing.assert_array_equal(trained(scaler), trained(torch.amp.GradScaler(enabled=False)))
    assert scaler.get_scale() == 16


@pytest.mark.parametrize("way", ["by schedule_steps", "after the block", "inside the block"])
def test_a_script_that_counts_steps_by_itself_keeps_its_batch(way):
    model, optimizers, (scheduler, _) = recipe()
    session = Session(model, optimizers, max_steps=4, max_accumulation=4)
    for step in session.steps():
        for _ in step:
            (loss := model(torch.ones(8)).sum()).backward()
            step.record(loss)
        with step.update():
            for each in *optimizers, *[scheduler] * (way == "inside the block"):
                each.step()
        for _ in range(step.schedule_steps if "by" in way else way == "after the block"):
            scheduler.step()
    assert session.progress.counts_steps == (way != "by schedule_steps")


def test_a_reader_that_only_iterates_is_told_what_it_lacks():
    class Reader:
        __iter__ = state_dict = load_state_dict = print

    model = classifier()
    with pytest.raises(InputError, match="has __iter__ but no __next__"):
        Session(model, torch.optim.SGD(model.parameters()), Reader(), max_steps=1)
