"""However a script leaves its loop, what is saved is its last step, and all of one instant."""

import asyncio
import math
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import pytest
import torch

from cotune.core.errors import CotuneError
from cotune.history.events import CheckpointAcknowledged
from cotune.history.files import read_history
from cotune.storage.checkpoints import Store
from cotune.torch import Job
from cotune.torch.checkpoint.own_state import OWN_EXTRA_BYTES
from cotune.torch.streaming.streamed import Streamed
from rigs.ports import free_port
from tests.pytorch.killing import be_impatient
from tests.pytorch.launching import Launcher
from tests.pytorch.test_losses import once
from tests.pytorch.test_resume import Holder
from tests.pytorch.toys import Line, classifier, line_job, points, train

STEPS = 12


@pytest.fixture
def launch(issue_ticket, tmp_path, request):
    launch = Launcher(tmp_path, "cotune")
    launch.environment["COTUNE_GRACE"] = 12
    name = "".join(filter(str.isalnum, request.node.name))[-40:].lower()
    issue_ticket(name, launch.environment["COTUNE_TICKET"])
    return launch


def saved_steps(folder):
    history = read_history(folder / "history")
    return [event.step for event in history if isinstance(event, CheckpointAcknowledged)]


def run_out(launch, *arguments):
    """For a launch whose processes do not return."""
    workers = [launch.start(rank, *arguments) for rank in range(launch.workers)]
    for worker in workers:
        worker.process.join(60)
    codes = [worker.process.exitcode for worker in workers]
    for worker in workers:
        worker.kill()
    return codes


def meet(job):
    """So that no rank leaves before the other has heard of the step."""
    marks = [Path(os.environ["COTUNE_HISTORY"]).with_name(f"met {rank}") for rank in (0, 1)]
    marks[job.rank].touch()
    while not all(mark.exists() for mark in marks):
        time.sleep(0.01)


def script(after_commit=None, options=None):
    """Returns its first step, its outcome, and what its objects hold."""
    model, held = classifier(), {"own": Holder(1), "small": Holder(1)}
    held["large"] = Holder(OWN_EXTRA_BYTES)
    options = {"max_steps": STEPS, "pin": (32, 1), "state": held} | (options or {})
    job = Job(model, torch.optim.SGD(model.parameters()), points(200), **options)

    def after_step(result):
        if result.applied:
            if after_commit:
                after_commit(job, model, result.step)
            for name, each in held.items():
                each.values += 1 + job.rank * (name == "own")

    applied = [result.step for result in train(job, model, after_step) if result.applied]
    return applied[:1], job.outcome, [int(each.values[0]) for each in held.values()]


def fail(job, model, step):
    if step == 5:
        raise ValueError("the script's own")


def falling_rate(samples):
    return 0.01 / (1 + samples)


def fail_when_done(job, model, step):
    job.step_done()
    fail(job, model, step)


@pytest.mark.parametrize(("failing", "first"), [(fail, 1), (fail_when_done, 6)])
def test_an_exception_in_the_loop_saves_the_last_step_if_that_is_done(launch, failing, first):
    options = {"state": {}, "lr": falling_rate}
    with pytest.raises(RuntimeError, match="the script's own"):
        launch.run(script, failing, options)
    assert launch.run(script, None, options)[0][0] == [first]


def fail_in_the_leads_save(failing, job, model, step):
    def run_out_of_memory(*_, **__):
        raise MemoryError

    if step == 5 and job.rank == 0:
        job._learner.state.own_part = run_out_of_memory
        failing(job, model, step)


@pytest.mark.parametrize("is_whole", [True, False])
def test_no_step_is_lost_with_a_lead_that_fails_in_saving(launch, tmp_path, is_whole):
    """The others save a whole step. Otherwise they train to the end without it."""
    failing = partial(fail_in_the_leads_save, fail_in_the_next_step if is_whole else fail)
    launch.environment["COTUNE_GRACE"] = 50
    run_out(launch, script, failing, {"state": {}})
    launch.environment["COTUNE_STASH"] = tmp_path / "another machine"
    assert launch.run(script, None, {"state": {}})[0][:2] == ([6] * is_whole, "finished")


def train_with_a_group_for_each_weight():
    model = Line()
    model.more = torch.nn.ParameterList(torch.zeros(1) for _ in range(1600))
    optimizer = torch.optim.Adam([{"params": [each]} for each in model.parameters()])
    job = Job(model, optimizer, [[1]] * 4, max_steps=2, sharded=False)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        step.commit()
    return job.outcome


def test_a_job_with_thousands_of_parameter_groups_is_saved(launch, tmp_path):
    assert launch.run(train_with_a_group_for_each_weight) == ["finished"] * 2
    assert saved_steps(tmp_path) == [2]


def cut_the_rate(at, fails):
    model, job = line_job([[1]] * 9)
    (group,) = job._learner.updater.schedule.optimizer.param_groups
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        number = step.commit().step
        if fails:
            fail(job, model, number)
        if number in at:
            group["lr"] /= 2
    return group["lr"]


@pytest.mark.parametrize("at", [(2, 5), (5,)])
def test_an_exception_loses_no_cut_of_the_rate(launch, at):
    launch.workers = launch.environment["WORLD_SIZE"] = 1
    with pytest.raises(RuntimeError, match="the script's own"):
        launch.run(cut_the_rate, at, True)
    assert launch.run(cut_the_rate, at, False) == [0.5 ** len(at)]


def fail_in_the_next_step(job, model, step):
    if step == 5:
        model.register_forward_hook(lambda *_: fail(job, model, step))


def fail_on_rank_0(job, model, step):
    if job.rank == 0:
        fail(job, model, step)


def count_in(option, leave):
    """Returns its first step, and how many steps its object has counted."""
    counter = Holder(1)

    def count(job, model, step):
        if leave:
            leave(job, model, step)
        counter.values += 1

    first, *_ = script(count, {"state": {}, "quorum": 1} | {option: {"counter": counter}})
    return first, int(counter.values[0])


@pytest.mark.parametrize(
    ("leave", "option", "first"),
    [
        (fail_in_the_next_step, "state", 6),
        (fail, "state", 1),
        (fail, "shared", 1),
        (fail_on_rank_0, "shared", 6),
        (fail_on_rank_0, "state", 1),
    ],
)
def test_an_exception_saves_the_last_step_only_if_every_object_has_seen_it(
    launch, leave, option, first
):
    workers = [launch.start(rank, count_in, option, leave) for rank in (0, 1)]
    try:
        with pytest.raises(RuntimeError, match="the script's own"):
            workers[0].result()
    finally:
        for worker in workers:
            worker.kill()
    assert launch.run(count_in, option, None) == [([first], STEPS)] * 2


def leave_after_step_6(why):
    model, job = line_job([[1]] * 5 + [[1000 if why == "leap" else 1]] * 5, max_grad_norm=1e-6)
    optimizer = job._learner.updater.schedule.optimizer
    with suppress(CotuneError):
        for step in job.steps():
            for batch in step:
                step.backward(model(batch) + batch[0], count=1)
            if step.commit().step == 6:
                job.step_done()
                if why != "group":
                    break
                optimizer.add_param_group({"params": [torch.zeros(1, requires_grad=True)]})


@pytest.mark.parametrize(("why", "saved"), [("none", [6]), ("leap", []), ("group", [])])
def test_a_script_that_leaves_over_its_loss_or_its_groups_is_not_saved(
    launch, tmp_path, why, saved
):
    launch.workers = launch.environment["WORLD_SIZE"] = 1
    launch.run(leave_after_step_6, why)
    assert saved_steps(tmp_path) == saved


def raise_over_the_loss_on_rank_0():
    model, job = line_job([[1]] * 10 + [[1000]] * 2 + [[1]] * 2, max_grad_norm=1e-6)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch) + batch[0], count=1)
        if step.commit().loss > 100 and job.rank == 0:
            raise ValueError("the loss is high")


def test_no_rank_saves_weights_that_another_has_left_over(launch, tmp_path):
    workers = [launch.start(rank, raise_over_the_loss_on_rank_0) for rank in (0, 1)]
    try:
        for worker, words in zip(workers, ("loss is high", "just after a leap"), strict=True):
            with pytest.raises(RuntimeError, match=words):
                worker.result()
    finally:
        for worker in workers:
            worker.kill()
    assert saved_steps(tmp_path) == [] and not list(tmp_path.glob("stash/*/*.stash"))


NAMED_STEPS = """
import torch
from tests.pytorch.toys import line_job
model, job = line_job([[1]] * 9, state={"meter": torch.nn.Linear(1, 1)})
steps = job.steps()
for step in steps:
    for batch in step:
        step.backward(model(batch), count=1)
    if step.commit().step == 5:
        job.step_done()
        raise SystemExit(3)
"""


def test_the_interpreters_exit_saves_though_the_steps_have_a_name(launch, tmp_path):
    variables = {**launch.environment, "RANK": 0, "WORLD_SIZE": 1, "COTUNE_POD": 0}
    environment = os.environ | {name: str(value) for name, value in variables.items()}
    ended = subprocess.run([sys.executable, "-c", NAMED_STEPS], env=environment, timeout=90)
    assert (ended.returncode, saved_steps(tmp_path)) == (3, [5])


def fail_with_other_weights(job, model, step):
    if step == 5:
        for weight in model.parameters():
            weight.data.zero_()
        signal.raise_signal(signal.SIGTERM)
        raise ValueError("as when the signal has ended a loader's process")


def test_weights_that_were_swapped_in_are_not_saved(launch, tmp_path):
    assert run_out(launch, script, fail_with_other_weights) == [-signal.SIGTERM] * 2
    assert saved_steps(tmp_path) == []


def train_until_told(mistake, folder):
    model = Line()
    if mistake == "model":
        model.head = torch.nn.Linear(1, 1)
    if mistake == "names":
        model = torch.nn.Sequential(model)
    optimizer = torch.optim.SGD(model.parameters(), 0.3 if mistake == "rate" else 0.1)
    state = {"ema": Line()} if mistake == "state" else {}
    job = Job(model, optimizer, [[1]], max_steps=10**6, sharded=False, state=state)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        if step.commit().step == 5:
            (folder / "training").touch()
        if (folder / "enough").exists() or mistake:
            job.stop()
    return job.outcome


@pytest.mark.parametrize(
    ("mistake", "words"),
    [
        ("rate", "lr was 0.1"),
        ("model", "other shapes"),
        ("state", "no ema"),
        ("names", "does not fit"),
    ],
)
def test_a_second_launch_with_another_recipe_ends_only_itself(launch, tmp_path, mistake, words):
    launch.workers = launch.environment["WORLD_SIZE"] = 1
    first = launch.start(0, train_until_told, None, tmp_path)
    try:
        while first.process.is_alive() and not (tmp_path / "training").exists():
            time.sleep(0.01)
        launch.environment |= {"MASTER_PORT": free_port(), "COTUNE_PORT": free_port()}
        with pytest.raises(RuntimeError, match=words):
            launch.run(train_until_told, mistake, tmp_path)
        (tmp_path / "enough").touch()
        assert first.result() == "finished"
    finally:
        first.kill()


def evaluate_at_the_top(pin, after_steps):
    """With other weights, when the job has just served a call, or in a streamed step."""
    model = Line()
    job = Job(model, torch.optim.SGD(model.parameters(), 1), [1] * 20, pin=pin, sharded=False)
    for number, step in enumerate(job.steps()):
        for value in step:
            if number == after_steps:
                model.weight.data += 100
                saves = not job._running._other_state()
                model.weight.data -= 100
                return saves
            step.backward(model(value), count=1)
        step.commit()


@pytest.mark.parametrize(("pin", "after_steps"), [((32, 1), 0), ((2, 1, "split"), 3)])
def test_a_swap_is_seen_wherever_in_the_loop_it_is(tmp_path, pin, after_steps):
    assert Launcher(tmp_path, "cotune").run(evaluate_at_the_top, pin, after_steps) == [False] * 2


def evaluate_on_rank_0(job, model, step):
    if step == 5:
        signal.raise_signal(signal.SIGTERM)
        time.sleep(600 * (job.rank == 0))


@pytest.mark.parametrize(("option", "first"), [("shared", 6), ("state", 1)])
def test_a_signal_in_one_ranks_evaluation_saves_only_objects_that_have_seen_the_step(
    launch, option, first
):
    assert run_out(launch, count_in, option, evaluate_on_rank_0) == [-signal.SIGTERM] * 2
    assert launch.run(count_in, option, None) == [([first], STEPS)] * 2


def evaluate_on_all_ranks(job, model, step):
    if step == 5:
        signal.raise_signal(signal.SIGTERM)
        time.sleep(600)


def test_a_resume_after_a_signal_lacks_nothing_that_followed_the_commit(launch):
    run_out(launch, script, evaluate_on_all_ranks)
    assert launch.run(script)[0][2] == [STEPS] * 3


def signal_rank_1(job, model, step):
    if (step, job.rank) == (5, 1):
        signal.raise_signal(signal.SIGTERM)


def kill_rank_1(job, model, step):
    if (step, job.rank) == (5, 1):
        signal.raise_signal(signal.SIGKILL)


def replace_rank_1(launch, leave, sharded):
    """The replacement's first step, and what each rank's objects hold at the end."""
    options = {"sharded": sharded}
    workers = [launch.start(rank, script, leave, options) for rank in (0, 1)]
    try:
        workers[1].process.join(60)
        workers[1] = launch.start(1, script, None, options)
        (_, _, first), ([began], _, second) = (worker.result() for worker in workers)
    finally:
        for worker in workers:
            worker.kill()
    return began, first, second


@pytest.mark.parametrize("sharded", [False, True])
@pytest.mark.parametrize(("leave", "first"), [(signal_rank_1, (6, 7)), (kill_rank_1, (1,))])
def test_a_replaced_rank_has_its_own_state_of_every_step(launch, leave, first, sharded):
    began, *held = replace_rank_1(launch, leave, sharded)
    assert held == [[STEPS] * 3, [2 * STEPS, STEPS, STEPS]]
    assert began in first


def test_a_signal_on_one_rank_saves_every_ranks_state_for_a_relaunch(launch, tmp_path):
    workers = [launch.start(rank, script, signal_rank_1) for rank in (0, 1)]
    workers[1].process.join(60)
    for worker in workers:
        worker.kill()
    launch.environment["COTUNE_STASH"] = tmp_path / "another machine"
    (saved,) = saved_steps(tmp_path)
    assert launch.run(script) == [
        ([saved + 1], "finished", [own, STEPS, STEPS]) for own in (STEPS, 2 * STEPS)
    ]


def signal_with_the_store_away(job, model, step):
    async def never(*_):
        await asyncio.Event().wait()

    Store.put = never
    if step == 5:
        applied = Path(os.environ["COTUNE_HISTORY"]).with_name("applied")
        if job.rank == 0:
            applied.touch()
        while not applied.exists():
            time.sleep(0.01)
        signal.raise_signal(signal.SIGTERM if job.rank == 0 else signal.SIGKILL)


def test_one_ranks_stash_will_do_for_ranks_that_split_the_data_themselves(launch):
    launch.environment["COTUNE_GRACE"] = 8
    run_out(launch, script, signal_with_the_store_away, {"sharded": True, "state": {}})
    assert [end[0] for end in launch.run(script, None, {"sharded": True, "state": {}})] == [[6]] * 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a launch on its machine sees a stash"
)
def test_a_launch_on_other_machines_goes_on_from_a_stashed_step(launch, tmp_path):
    launch.environment["COTUNE_GRACE"] = 4
    run_out(launch, script, signal_with_the_store_away, {"state": {}})
    launch.environment["COTUNE_STASH"] = tmp_path / "another machine"
    assert launch.run(script, None, {"state": {}})[0][0] == [6]


def report_as_a_signal_comes(job, model, step):
    if step == STEPS:
        if job.rank == 1:
            job.report(0.5)
        signal.raise_signal(signal.SIGTERM)
        time.sleep(0.5)


def test_a_signal_does_not_forget_a_report_of_the_target(launch):
    options = {"held_out_target": 1.0}
    run_out(launch, script, report_as_a_signal_comes, options)
    assert [end[:2] for end in launch.run(script, None, options)] == [([], "reached")] * 2


def report(job, model, step):
    if step == 3:
        job.report(0.5)


def test_a_reached_target_stays_reached_unless_it_is_lowered(launch):
    targets = [{"held_out_target": target} for target in (1.0, 1.0, 0.1)]
    ends = [launch.run(script, report, options)[0][:2] for options in targets]
    assert ends == [([1], "reached"), ([], "reached"), ([6], "missed")]  # Round 5 was empty.


class Ruin:
    """The rate of one step."""

    def __init__(self, step, rate):
        self.samples, self.rate = 8 * (step - 1), rate

    def __call__(self, samples):
        return self.rate if samples == self.samples else 0.01


@pytest.mark.parametrize(
    ("step", "rate", "words"),
    [(23, math.inf, "loss was not"), (25, math.inf, "weights are not"), (25, 1e12, "leapt")],
)
def test_weights_that_go_bad_at_the_end_are_not_saved(launch, tmp_path, step, rate, words):
    options = {"max_steps": None, "epochs": 1, "held_out_target": 1e-9, "lr": Ruin(step, rate)}
    with pytest.raises(RuntimeError, match=f"is not saved.*{words}"):
        launch.run(script, None, options)
    assert saved_steps(tmp_path) == []


class Projected(torch.optim.SGD):
    def step(self):
        self.state[self.param_groups[0]["params"][0]]["projector"] = object()


def project():
    model = classifier()
    job = Job(model, Projected(model.parameters()), points(), epochs=1)
    with pytest.raises(Exception, match="projector is a object"):
        train(job, model)
    return job.progress.step


def test_an_optimizers_state_that_cannot_be_stored_is_refused_after_one_step(launch):
    assert launch.run(project) == [1, 1]


def die_in_the_last_settling(folder):
    def die(*arguments, send=Streamed.send_rest):
        if os.environ["RANK"] == "1" and once(folder, "died"):
            signal.raise_signal(signal.SIGKILL)
        return send(*arguments)

    Streamed.send_rest = die
    return script(None, {"pin": (2, 1, "split"), "quorum": 1})[2][1:]


def test_a_replacement_in_the_last_settling_gets_objects_that_have_seen_the_last_step(tmp_path):
    launch = Launcher(tmp_path, "cotune")
    workers = [launch.start(rank, die_in_the_last_settling, tmp_path) for rank in (0, 1)]
    try:
        workers[1].process.join(60)
        workers[1] = launch.start(1, die_in_the_last_settling, tmp_path)
        assert [worker.result() for worker in workers] == [[STEPS, STEPS]] * 2
    finally:
        for worker in workers:
            worker.kill()


def misread_once(folder, label, most=None, is_signalled=True):
    """A label that is read wrongly, once, and a signal in the same step."""
    model = Line()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    job = Job(model, optimizer, [1] * 60, epochs=10**6, pin=(32, 1), sharded=False)
    steps = []
    for step in job.steps():
        is_misread = job.progress.step == 7 and once(folder, f"misread by {job.rank}")
        for value in step:
            # From a weight of 10 or more, each step overshoots further.
            weight = model(value)
            step.backward((weight - (label if is_misread else 1)) ** 2 + weight**4 / 10, count=1)
        if (result := step.commit()).applied:
            steps.append(result.step)
        if is_misread and is_signalled:
            signal.raise_signal(signal.SIGTERM)
        if len(steps) == most or (folder / "enough").exists():
            job.stop()
    return steps[0], job.outcome, abs(model.weight.item()) < 1


@pytest.mark.parametrize(("label", "is_ruinous"), [(100, True), (20, False)])
def test_a_signal_just_after_a_leap_saves_only_what_further_steps_have_tried(
    launch, tmp_path, label, is_ruinous
):
    launch.environment["COTUNE_GRACE"] = 300
    assert run_out(launch, misread_once, tmp_path, label) == [-signal.SIGTERM] * 2
    saved = saved_steps(tmp_path)
    assert saved == [] if is_ruinous else saved[0] >= 11
    first = max(saved, default=0) + 1
    assert launch.run(misread_once, tmp_path, label, 20) == [(first, "finished", True)] * 2


def test_a_rank_trains_on_if_its_lead_leaves_a_job_that_has_just_diverged(launch, tmp_path):
    launch.environment["COTUNE_GRACE"] = 300
    workers = [launch.start(rank, misread_once, tmp_path, 100, None, not rank) for rank in (0, 1)]
    try:
        workers[0].process.join(120)
        (tmp_path / "enough").touch()
        assert workers[1].result()[1] == "finished"
    finally:
        for worker in workers:
            worker.kill()


def leap_and_evaluate():
    be_impatient()
    model, job = line_job([[1]] * 5 + [[1000]] * 2, max_grad_norm=1e-6)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch) + batch[0], count=1)
        if step.commit().step == 6:
            job.step_done()
            signal.raise_signal(signal.SIGTERM)
            time.sleep(600)


def test_a_leap_that_no_step_can_follow_is_saved_without_regrouping_over_and_over(launch, tmp_path):
    launch.workers = launch.environment["WORLD_SIZE"] = 1
    launch.environment["COTUNE_GRACE"] = 40
    run_out(launch, leap_and_evaluate)
    history = read_history(tmp_path / "history")
    (saved,) = (event for event in history if isinstance(event, CheckpointAcknowledged))
    assert saved.step == 6 and saved.generation < 5
