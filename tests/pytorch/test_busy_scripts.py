"""A signal's save does without a script that is busy, and leaves that as it is."""

import logging
import os
import signal
import sys
import time

import pytest
import torch
import torch.distributed as dist
from torch.nn.functional import cross_entropy

from cotune.torch import Job
from cotune.torch.checkpoint import snapshots
from cotune.torch.engines import tuned
from cotune.torch.sharding import update
from cotune.worker.core.lead import Lead
from tests.pytorch.killing import be_impatient
from tests.pytorch.test_resume import Holder
from tests.pytorch.test_ways_out import launch, meet, run_out, saved_steps  # noqa: F401
from tests.pytorch.test_whole_steps import logged
from tests.pytorch.toys import classifier, line_job, points, weights

STREAMS, SUMS = (1, 1, "split"), (32, 1)


def script(pin, place, handled):
    """Only rank 1 gets a signal, and rank 0 stays busy until the save. Both then train on."""
    be_impatient()
    if place == "collective":
        dist.init_process_group("gloo")
    model, held = classifier(dropout=0.2), Holder(1)
    torch.manual_seed(rank := int(os.environ["RANK"]))
    options = {"max_steps": 12, "pin": pin, "state": {"own": held} if pin == SUMS else {}}
    job = Job(model, torch.optim.Adam(model.parameters(), 0.01), points(40), **options)
    signal.signal(signal.SIGTERM, lambda *_: handled.touch())

    def stay_busy():
        meet(job)
        if rank:
            signal.raise_signal(signal.SIGTERM)
        while not handled.exists() and (rank or place != "collective"):
            time.sleep(0.05)
        if place == "collective":
            dist.all_reduce(torch.ones(1))

    def evaluate():
        trained = {name: it.clone() for name, it in model.state_dict().items()}
        with torch.inference_mode(), torch.autocast("cpu"):
            model[0].weight.data.fill_(100)
            torch.compile(stay_busy, backend="eager", disable=place != "evaluation")()
            assert model[0].weight.unique().tolist() == [100]
        model.load_state_dict(trained)

    for number, step in enumerate(job.steps(), 1):
        for inputs, labels in step:
            loss = cross_entropy(model(inputs), labels, reduction="sum")
            if (number, place) == (6, "pass"):
                stay_busy()
            step.backward(loss, count=len(labels))
        held.values += (1 + rank) * step.commit().applied
        if number == 5:
            job.step_done()
        if number == 5 and place in ("evaluation", "collective"):
            evaluate()
        torch.rand(int(number == 5))  # That step ends an epoch, where a rewind would undo this.
    assert int(held.values[0]) == 12 * (1 + rank) and not job.progress.dropped_distances
    return weights(model).tolist()


@pytest.mark.parametrize("pin", [STREAMS, SUMS], ids=["streaming", "state"])
def test_wherever_it_is_the_outcome_is_the_same(launch, issue_ticket, tmp_path, pin):  # noqa: F811
    launch.environment["COTUNE_GRACE"], ends = 25, []
    for place in "evaluation", "collective", "pass":
        issue_ticket(f"borrowed-{place}-{pin[0]}", launch.environment["COTUNE_TICKET"])
        ends += launch.run(script, pin, place, tmp_path / place)
        assert saved_steps(tmp_path).count(5) == len(ends) // 2, place
        for mark in tmp_path.glob("met *"):
            mark.unlink()
    if pin == SUMS:
        launch.environment["COTUNE_DISABLE"] = 1
        ends += launch.run(script, pin, "", tmp_path)
    assert ends == [pytest.approx(ends[0], abs=1e-6)] * len(ends)


def evaluate_on_the_heads():
    be_impatient()
    model, job = line_job([[1]] * 80, pin=STREAMS)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        if step.commit().step == 5:
            if job.rank == 3:
                signal.raise_signal(signal.SIGTERM)
            time.sleep(600 * (job.rank in (0, 2)))


def test_pods_are_saved_whose_heads_are_not_done_with_the_step(launch, tmp_path):  # noqa: F811
    launch.environment |= {"WORLD_SIZE": 4, "POD_SIZE": 2, "COTUNE_GRACE": 25}
    workers = [launch.start(rank, evaluate_on_the_heads) for rank in range(4)]
    workers[3].process.join(90)
    for worker in workers:
        worker.kill()
    assert saved_steps(tmp_path) == [5]


def noting_a_best_loss(is_passed, folder, seconds=0, keep=()):
    """Rank 0 does so after an evaluation that the save waits for, or else the relaunch repeats."""
    best = Holder(1)
    model, job = line_job([[1]] * 16, state={"own": Holder(1)}, shared={"best": best}, keep=keep)

    def evaluate():
        if folder:
            meet(job)
            if job.rank:
                signal.raise_signal(signal.SIGTERM)
            else:
                time.sleep(seconds)
        best.values += 1

    for step in job.steps(evaluate, every=5) if is_passed else job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        if step.commit().applied and job.own_steps == 5 and not is_passed:
            job.step_done()
            evaluate()
    return int(best.values[0])


@pytest.mark.parametrize(("is_passed", "seconds"), [(False, 3), (True, 600), (False, 600)])
def test_what_an_evaluation_notes_counts_once(launch, tmp_path, is_passed, seconds):  # noqa: F811
    launch.environment["COTUNE_GRACE"] = 15
    arguments = noting_a_best_loss, is_passed, tmp_path, seconds
    workers = [launch.start(rank, *arguments) for rank in (0, 1)]
    workers[1].process.join(60)
    for worker in workers:
        worker.kill()
    assert saved_steps(tmp_path) == [5]
    if is_passed or seconds < 15:
        assert launch.run(noting_a_best_loss, is_passed, None) == [1, 1]
        return
    with pytest.raises(RuntimeError, match=r'keep=\["step"\]'):
        launch.run(noting_a_best_loss, is_passed, None)
    assert launch.run(noting_a_best_loss, is_passed, None, 0, ["step"]) == [0, 0]


def drawing_late(says_done, draws_at, is_signalled=False):
    """Rank 0 is signalled after step 5, once it has made any draw of that step."""
    be_impatient()
    model, job = line_job([[1]] * 16)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        number = step.commit().step
        if says_done:
            job.step_done()
        torch.rand(int(number == draws_at and not job.rank))
        if is_signalled and number == 5:
            meet(job)
            signal.raise_signal(signal.SIGTERM)
            time.sleep(600 * (not job.rank))


@pytest.mark.parametrize("how", [(False, 5), (True, 2), (True, 7)], ids=["cut", "before", "after"])
def test_a_save_that_cut_short_a_script_that_draws_is_refused(launch, tmp_path, how):  # noqa: F811
    assert run_out(launch, drawing_late, *how, True) == [-signal.SIGTERM] * 2
    assert saved_steps(tmp_path) == [5]
    with pytest.raises(RuntimeError, match=r'keep=\["step"\]'):
        launch.run(drawing_late, *how)


def writing_late(what, ends="", after=(2, 5)):
    """It writes `after` those steps. In step 5, the launch `ends` before the write."""
    be_impatient()
    model = classifier()
    model.wide = wide = torch.nn.Parameter(torch.ones(2048))
    optimizer = torch.optim.Adam(model.parameters())
    model.register_buffer("count", torch.zeros(1))
    job = Job(model, optimizer, points(40), max_steps=8, pin=SUMS)
    for step in job.steps():
        for inputs, labels in step:
            step.backward(cross_entropy(model(inputs), labels) + wide.mean(), count=1)
        number = step.commit().step
        job.step_done()
        if number == 5 and ends:
            meet(job)
            if ends == "signal":
                signal.raise_signal(signal.SIGTERM)
                time.sleep(600)
            torch.rand(int(ends == "draw and exit"))
            sys.exit(3)
        if number in after:
            bias = model[0].bias
            torch.rand(int(not what))
            written = {"weight": bias.data, "buffer": model.count}
            written["moment"] = optimizer.state[bias]["exp_avg"]
            written["unversioned"] = optimizer.state[wide]["exp_avg"].data
            written.get(what, torch.zeros(1))[-1] += 1
            optimizer.param_groups[0]["lr"] /= 1 + (what == "rate")


@pytest.mark.parametrize(
    ("what", "ends"),
    [("weight", "signal"), ("", "draw and exit")]
    + [(what, "exit") for what in ("weight", "buffer", "moment", "unversioned", "rate")],
)
def test_so_is_one_that_lacks_a_write_however_the_script_ended(launch, tmp_path, what, ends):  # noqa: F811
    assert 0 not in run_out(launch, writing_late, what, ends) and saved_steps(tmp_path) == [5]
    with pytest.raises(RuntimeError, match=r'keep=\["step"\]'):
        launch.run(writing_late, what)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no launch sees such work")
def test_so_is_one_that_cut_off_the_only_such_work(launch, tmp_path):  # noqa: F811
    assert run_out(launch, writing_late, "weight", "exit", [5]) == [3, 3]
    with pytest.raises(RuntimeError, match=r'keep=\["step"\]'):
        launch.run(writing_late, "weight", "", [5])


def test_but_a_script_that_only_draws_may_leave_straight_after_step_done(launch, tmp_path):  # noqa: F811
    assert run_out(launch, writing_late, "", "exit") == [3, 3] and saved_steps(tmp_path) == [5]
    launch.run(writing_late, "")


def in_slow_steps(stalls):
    tuned._SLOW_SHARE = 0.001
    model, job = line_job([[1]] * 16, state={"own": (held := Holder(1))})
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
            time.sleep(0.02)
            if stalls and job.own_steps == 5:
                meet(job)
                signal.raise_signal(signal.SIGTERM)
                time.sleep(600)
        held.values += step.commit().applied
    return model.weight.item(), int(held.values[0])


def test_a_slow_job_has_a_snapshot_for_a_step_that_outlasts_the_grace(launch, tmp_path):  # noqa: F811
    assert run_out(launch, in_slow_steps, True) == [-signal.SIGTERM] * 2
    assert saved_steps(tmp_path) == [5] and launch.run(in_slow_steps, False) == [(-8, 8)] * 2


def hanging(number=None, says_done=False):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    model, job = line_job([[1]] * 16, state={"own": (held := Holder(1))})
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
            if number and job.own_steps == 5:
                meet(job)
                signal.raise_signal(number)
                time.sleep(600)
        is_applied = step.commit().applied
        if says_done:  # What follows is then only in the live state.
            job.step_done()
        held.values += is_applied
    return model.weight.item(), int(held.values[0])


@pytest.mark.parametrize("how", [(signal.SIGTERM, False), (signal.SIGINT, True)])
def test_a_step_that_hangs_is_left_and_the_one_before_saved(launch, tmp_path, how):  # noqa: F811
    launch.environment["COTUNE_GRACE"] = 10
    assert None not in run_out(launch, hanging, *how)
    assert saved_steps(tmp_path) == [5] and launch.run(hanging) == [(-8, 8)] * 2


def busy_after_a_commit(said):
    goodbye, (model, job) = Lead.goodbye, line_job([[1]] * 16)
    Lead.goodbye = lambda *arguments: said.touch() or goodbye(*arguments)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        if step.commit().step == 5:
            meet(job)
            signal.raise_signal(signal.SIGTERM)
            time.sleep(600)


def test_a_job_that_cannot_be_saved_still_says_goodbye(launch, tmp_path):  # noqa: F811
    launch.environment["COTUNE_GRACE"] = 3
    assert run_out(launch, busy_after_a_commit, tmp_path / "said") == [-signal.SIGTERM] * 2
    assert (tmp_path / "said").exists()


def summing_in_its_step():
    """The signal reaches the job before rank 1 asks for a step that rank 0 has begun."""
    dist.init_process_group("gloo")
    model, job = line_job([[1]] * 16, state={"own": Holder(1)}, quorum=1)
    for step in job.steps():
        for batch in step:
            if job.own_steps == 5:
                meet(job)
                signal.raise_signal(signal.SIGTERM)
            dist.all_reduce(torch.ones(1))
            step.backward(model(batch), count=1)
        if step.commit().step == 5 and job.rank:
            meet(job)
            signal.raise_signal(signal.SIGTERM)
            while not job._running._trainer.requests.qsize() > 1:
                time.sleep(0.01)


def test_a_rank_that_waits_in_vain_inside_a_step_leaves_it_and_saves(launch, tmp_path):  # noqa: F811
    assert run_out(launch, summing_in_its_step) == [-signal.SIGTERM] * 2
    assert saved_steps(tmp_path) == [5]


def sharing_a_machine():
    """Returns whether its snapshot is still whole after a write, and the bytes that it copied."""
    update.LEAST_VALUES, os.environ["COTUNE_POD"] = 0, "0"
    model = torch.nn.Linear(256, 256, False)
    optimizer = torch.optim.Adam(model.parameters())
    job = Job(model, optimizer, [torch.ones(256)] * 8, epochs=1, sharded=False, pin=SUMS)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch).square().sum(), count=1)
        if step.commit().step == 3:
            held = model.weight.data, optimizer.state[model.weight]["exp_avg"]
            before = [each.clone() for each in held]
            job.step_done()
            for each in held:
                each.mul_(0.5)
            parts = snapshots.unpack([*map(b"".join, job.boundary.snapshot.shards)])[0]["parts"]
            found = parts["model"]["weight"], parts["optimizer"]["state"][0]["exp_avg"]
            outcome = all(map(torch.equal, found, before)), len(job.boundary._memory)
    return outcome


def test_a_snapshot_copies_nothing_that_a_machines_workers_share(launch):  # noqa: F811
    launch.environment["COTUNE_MACHINE"] = "one"
    assert launch.run(sharing_a_machine) == [(True, 1)] * 2


def drawing(is_forked):
    model, job = line_job([[1]] * 4)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        step.commit()
        job.step_done()
        with torch.random.fork_rng(enabled=is_forked):
            torch.rand(1)
    logging.getLogger("cotune").warning("the end")


@pytest.mark.parametrize("is_forked", [False, True])
def test_a_script_is_told_once_of_draws_that_outlast_step_done(launch, is_forked):  # noqa: F811
    logs = launch.run(logged, drawing, is_forked)
    assert [log.count("evaluate=") for log in logs] == [not is_forked] * 2
