"""A scheduler that the script steps keeps its course, just as one that a `Job` is given."""

import math

import pytest
import torch
from torch.optim import lr_scheduler as stock
from torch.utils.data import DataLoader

from cotune.core.errors import InputError
from cotune.torch import Job, Resumable, Session
from tests.pytorch.toys import Line

EPOCHS, ROWS = 3, 120


def warm_cosine(optimizer, steps):
    warm = steps // 5
    phases = [stock.LinearLR(optimizer, 0.1, 1, warm), stock.CosineAnnealingLR(optimizer, 4 * warm)]
    return stock.SequentialLR(optimizer, phases, [warm])


class Fall:
    def __init__(self, steps):
        self.steps = steps

    def share(self, step):
        return 1 - step / self.steps


KINDS = {
    "method": lambda it, steps: stock.LambdaLR(it, Fall(steps).share),
    "function": lambda it, steps: stock.LambdaLR(it, lambda step: max(0, 1 - step / steps)),
    "cosine": lambda it, steps: stock.CosineAnnealingLR(it, steps, 0.01),
    "one cycle": lambda it, steps: stock.OneCycleLR(it, 1, steps),
    "sequence": warm_cosine,
    "chain": lambda it, steps: stock.ChainedScheduler(
        [stock.LinearLR(it, 0.1, 1, steps // 5), stock.StepLR(it, steps // 3, 0.5)]
    ),
    "fixed length": lambda it, _: stock.CosineAnnealingLR(it, 90),
}


def launch(kind, batch, client=Session, stop=None, folder=None, where="shared", **options):
    """Each step's rate, by the samples before it. The script halves the rate after step 20."""
    model, loader = Line(), DataLoader(torch.ones(options.pop("rows", ROWS)), batch)
    optimizer, options = torch.optim.SGD(model.parameters(), 1), {"epochs": EPOCHS} | options
    scheduler = KINDS[kind](optimizer, options["epochs"] * len(loader))
    if client is Job:
        job = Job(model, optimizer, loader, scheduler=scheduler, **options)
    else:
        job = Session(model, optimizer, Resumable(loader), **{where: {"it": scheduler}}, **options)

    def after(step):
        for _ in range(step.schedule_steps * (client is Session)):
            scheduler.step()
        if step.result.step == 20:
            optimizer.param_groups[0]["lr"] *= 0.5

    return run(job, optimizer, after, stop, folder)


def run(job, optimizer, after, stop, folder, before=bool):
    rates = {}
    for step in job.steps():
        samples = job.progress.samples
        before()
        for rows in step:
            loss = job.model(rows)
            if isinstance(job, Job):
                step.backward(loss, count=1)
            else:
                loss.backward()
                step.record(loss)
        with step.update():
            optimizer.step()
        rates[samples] = step.result.lr
        after(step)
        if step.result.step == stop:
            job.export(folder)
            break
    return rates


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(("first", "second"), [(4, 8), (4, 2), (4, 7), (4, 4)])
def test_a_resized_session_has_a_jobs_rates(kind, first, second, tmp_path):
    def resized(client, where="shared"):
        folder = tmp_path / f"{client.__name__} {where}"
        launch(kind, first, client, 25, folder, where)
        said = {"fitted_schedule": True} if kind in ("function", "method") else {}
        return launch(kind, second, client, where=where, resume=folder, **said)

    assert resized(Session) == resized(Session, "state") == pytest.approx(resized(Job))


@pytest.mark.parametrize("kind", ["function", "method", "cosine", "sequence"])
def test_another_schedule_is_refused(kind, tmp_path):
    launch(kind, 4, stop=25, folder=tmp_path)
    with pytest.raises(InputError, match='another recipe: the scheduler named "it"'):
        launch(kind, 4, epochs=6, resume=tmp_path)


def test_a_scheduler_that_counts_epochs_keeps_its_count(tmp_path):
    def rates(batch, stop=None, gamma=0.5, **options):
        model, loader = Line(), DataLoader(torch.ones(ROWS), batch)
        optimizer = torch.optim.SGD(model.parameters(), 1)
        warm = stock.LinearLR(optimizer, 0.1, 1, 2 * len(loader))
        shared = {"warm": warm, "decay": (decay := stock.ExponentialLR(optimizer, gamma))}
        job = Session(model, optimizer, Resumable(loader), epochs=3, shared=shared, **options)

        def after(step):
            for _ in range(step.schedule_steps):
                warm.step()
            if decay.last_epoch < job.progress.epoch:
                decay.step()

        return run(job, optimizer, after, stop, tmp_path)

    rates(4, stop=40)
    resumed, unbroken = rates(8, resume=tmp_path), rates(8)
    assert resumed == pytest.approx({at: it for at, it in unbroken.items() if at >= 160})
    with pytest.raises(InputError, match="gamma"):
        rates(8, gamma=0.9, resume=tmp_path)


@pytest.mark.parametrize("steps", [40, 80])
def test_own_steps_counts_the_batches_that_max_steps_does(steps, tmp_path):
    def rates(batch, steps, stop=None, **options):
        model, data = Line(), Resumable(DataLoader(torch.ones(ROWS), batch))
        optimizer = torch.optim.SGD(model.parameters(), 1)
        job = Session(model, optimizer, data, max_steps=steps, **options)

        def before():
            optimizer.param_groups[0]["lr"] = 1 - job.own_steps / steps

        return run(job, optimizer, bool, stop, tmp_path, before)

    rates(4, 80, stop=20)
    course = {samples: 1 - samples / 320 for samples in range(80, 320, 8)}
    assert rates(8, steps, resume=tmp_path, fitted_schedule=steps == 40) == pytest.approx(course)


@pytest.mark.parametrize("follower", ["cut", "by epoch", "by step"])
def test_a_warm_up_that_is_no_longer_stepped_is_not_run_again(follower, tmp_path):
    def rates(batch, stop=None, **options):
        model, loader = Line(), DataLoader(torch.ones(ROWS), batch)
        optimizer = torch.optim.SGD(model.parameters(), 1)
        length = 3 * len(loader) if follower == "by step" else 3
        then = stock.CosineAnnealingLR(optimizer, length)
        warm = stock.LinearLR(optimizer, 0.1, 1, 3 * len(loader))
        shared = {"warm": warm, "then": then}
        job = Session(model, optimizer, Resumable(loader), epochs=6, shared=shared, **options)

        def after(step):
            for _ in range(step.schedule_steps):
                if warm.last_epoch < warm.total_iters:
                    warm.step()
                elif follower == "by step":
                    then.step()
            if follower == "by epoch" and then.last_epoch < job.progress.epoch - 3:
                then.step()
            if step.result.step == 100:
                optimizer.param_groups[0]["lr"] *= 0.5

        return run(job, optimizer, after, stop, tmp_path)

    rates(4, stop=130)
    resumed, unbroken = rates(8, resume=tmp_path), rates(4)
    assert resumed == pytest.approx({at: unbroken[at] for at in range(520, 720, 8)})


def test_a_decay_that_has_yet_to_begin_may_be_fitted_to_another_batch(tmp_path):
    for batch, options in (4, {}), (8, {"resume": tmp_path}):
        model, loader = Line(), DataLoader(torch.ones(ROWS), batch)
        optimizer = torch.optim.SGD(model.parameters(), 1)
        shared = {"late": stock.LinearLR(optimizer, 1, 0, len(loader) // 5)}
        job = Session(model, optimizer, Resumable(loader), epochs=1, shared=shared, **options)
        assert run(job, optimizer, bool, 4, tmp_path)


SHAPES = {
    "line": lambda share: 1 - share,
    "cosine": lambda share: 0.5 + 0.5 * math.cos(math.pi * share),
    "late decay": lambda share: min(1, 4 - 4 * share),
}


def by_hand(shape, batch, length, folder, way="own_steps", stop=None, **options):
    """A rate over two epochs, whose `length` in steps is fixed, or else follows the batch."""
    model, loader = Line(), DataLoader(torch.ones(4 * ROWS), batch)
    optimizer, steps = torch.optim.SGD(model.parameters(), 1), length or 2 * len(loader)
    options |= {"epochs": 2, "resume": None if stop else folder}
    if way != "own_steps":
        scheduler = stock.LambdaLR(optimizer, lambda step: SHAPES[shape](step / steps))
    if way == "Job":
        return run(
            Job(model, optimizer, loader, scheduler=scheduler, **options),
            optimizer,
            bool,
            stop,
            folder,
        )
    shared = {"it": scheduler} if way == "shared" else {}
    job = Session(model, optimizer, Resumable(loader), shared=shared, **options)

    def after(step):
        for _ in range(step.schedule_steps * (way == "shared")):
            scheduler.step()

    def write():
        if way == "own_steps":
            optimizer.param_groups[0]["lr"] = SHAPES[shape](job.own_steps / steps)

    return run(job, optimizer, after, stop, folder, write)


@pytest.mark.parametrize("way", ["own_steps", "shared", "Job"])
@pytest.mark.parametrize("length", [240, None])
@pytest.mark.parametrize(("shape", "batch"), [("line", 8), ("cosine", 2), ("late decay", 8)])
def test_after_a_resize_the_script_says_which_batches_it_counts(
    shape, batch, length, way, tmp_path
):
    by_hand(shape, 4, length, tmp_path, way, stop=80)
    with pytest.raises(InputError, match="Pass fitted_schedule=True"):
        by_hand(shape, batch, length, tmp_path, way)
    course = {samples: SHAPES[shape](samples / 960) for samples in range(320, 960, batch)}
    told = by_hand(shape, batch, length, tmp_path, way, fitted_schedule=not length)
    assert told == pytest.approx(course, abs=0.01)


def test_a_function_that_belies_the_scripts_word_is_refused(tmp_path):
    by_hand("line", 4, None, tmp_path, "Job", stop=80)
    with pytest.raises(InputError, match=r"gave 0\.666667 for 80, and now gives 0\.333333"):
        by_hand("line", 8, None, tmp_path, "Job", fitted_schedule=False)


def test_a_script_that_first_reads_its_count_after_a_resize_is_asked_then(tmp_path):
    launch("cosine", 4, stop=25, folder=tmp_path)
    model, loader = Line(), Resumable(DataLoader(torch.ones(ROWS), 8))
    optimizer = torch.optim.SGD(model.parameters(), 1)
    shared = {"it": KINDS["cosine"](optimizer, 45)}
    job = Session(model, optimizer, loader, epochs=EPOCHS, shared=shared, resume=tmp_path)
    with pytest.raises(InputError, match="which steps own_steps or every counts"):
        job.own_steps  # noqa: B018


def test_hugging_faces_schedules_need_no_word(tmp_path, monkeypatch):
    from transformers import get_linear_schedule_with_warmup as linear

    monkeypatch.setitem(KINDS, "linear", lambda it, steps: linear(it, 0, steps))
    launch("linear", 4, stop=26, folder=tmp_path)
    course = {at: 1 - at / 360 for at in range(104, 360, 8)}
    assert launch("linear", 8, resume=tmp_path) == pytest.approx(course)


def with_function(folder, through, make, steps, **options):
    """The rates of a job's further steps. `make` is given a function for its count of those."""
    model, loader = Line(), DataLoader(torch.ones(ROWS), 1)
    optimizer, jobs = torch.optim.SGD(model.parameters(), 1), []
    function = make(lambda: jobs[0].progress.step if jobs else 0)
    options[through] = function if through == "lr" else stock.LambdaLR(optimizer, function)
    options["resume"] = folder if any(folder.iterdir()) else None
    jobs.append(Job(model, optimizer, loader, max_steps=30, **options))
    return [*run(jobs[0], optimizer, bool, steps, folder).values()]


def level_until(end):
    return lambda _: lambda step: min(1, 1 - (step - end) / 100)


@pytest.mark.parametrize("through", ["lr", "scheduler"])
@pytest.mark.parametrize("end", [2, 20])
def test_a_function_that_would_have_given_another_past_is_refused(tmp_path, through, end):
    with_function(tmp_path, through, level_until(5), 10)
    with pytest.raises(InputError, match=r"another recipe.*stateful_schedule=True"):
        with_function(tmp_path, through, level_until(end), None)


@pytest.mark.parametrize("through", ["lr", "scheduler"])
def test_one_that_differs_only_later_gives_the_new_scripts_rates(tmp_path, through):
    with_function(tmp_path, through, level_until(15), 10)
    rates = with_function(tmp_path, through, level_until(20), None)
    assert rates == pytest.approx([level_until(20)(0)(step) for step in range(10, 30)])


def test_one_that_reads_the_scripts_state_resumes_on_its_word(tmp_path):
    def make(count):
        return lambda _: 1 - count() / 100

    with_function(tmp_path, "lr", make, 10)
    with pytest.raises(InputError, match="stateful_schedule=True"):
        with_function(tmp_path, "lr", make, None)
    rates = with_function(tmp_path, "lr", make, None, stateful_schedule=True)
    assert rates == pytest.approx([1 - step / 100 for step in range(10, 30)])


class Floored(stock.LambdaLR):
    def get_lr(self):
        return [max(rate, 0.5) for rate in super().get_lr()]


@pytest.mark.parametrize("client", [Job, Session])
@pytest.mark.parametrize("kind", [stock.MultiplicativeLR, Floored])
def test_a_function_whose_value_no_rate_shows_is_known_too(tmp_path, monkeypatch, kind, client):
    def rates(length, **options):
        monkeypatch.setitem(KINDS, "it", lambda it, _: kind(it, lambda step: 1 - step / length))
        return launch("it", 4, client, folder=tmp_path, **options)

    unbroken = rates(1000)
    rates(1000, stop=25)
    with pytest.raises(InputError, match=r"another recipe.*function 0 gave"):
        rates(500, resume=tmp_path)
    resumed = rates(1000, resume=tmp_path)
    assert resumed and resumed == pytest.approx({at: unbroken[at] for at in resumed})


@pytest.mark.parametrize("largest", [{"max_accumulation": 4}, {"max_global_batch": 4}], ids=list)
def test_a_tuned_batch_needs_a_word_on_what_lr_follows(largest):
    def counts_steps(**options):
        model, loader = Line(), DataLoader(torch.ones(ROWS), 1)
        optimizer = torch.optim.SGD(model.parameters(), 1)
        job = Job(model, optimizer, loader, lr=lambda _: 0.1, max_steps=2, **largest, **options)
        run(job, optimizer, bool, None, None)
        return job.progress.counts_steps

    with pytest.raises(InputError, match="stateful_schedule=False"):
        counts_steps()
    assert counts_steps(stateful_schedule=True) and not counts_steps(stateful_schedule=False)


def test_an_evaluation_in_each_epoch_stays_so_through_a_resize(tmp_path):
    def evaluated_at(batch, **options):
        model, loader, seen = Line(), DataLoader(torch.ones(ROWS), batch), []
        job = Job(model, torch.optim.SGD(model.parameters(), 1), loader, **options)
        for step in job.steps(lambda: seen.append(job.progress.samples), every=len(loader)):
            for rows in step:
                step.backward(model(rows), count=len(rows))
            step.commit()
        job.export(tmp_path / str(batch))
        return seen

    assert evaluated_at(4, epochs=1) == [ROWS]
    with pytest.raises(InputError, match="fitted_schedule"):
        evaluated_at(8, epochs=3, resume=tmp_path / "4")
    seen = evaluated_at(8, epochs=3, resume=tmp_path / "4", fitted_schedule=True)
    assert seen == [2 * ROWS, 3 * ROWS]


def test_a_decay_that_had_yet_to_begin_runs_at_its_samples(tmp_path):
    def rates(batch, stop=None, **options):
        model, loader = Line(), DataLoader(torch.ones(ROWS), batch)
        optimizer, steps = torch.optim.SGD(model.parameters(), 1), len(loader)
        late, by_epoch = stock.LinearLR(optimizer, 1, 0, steps), stock.StepLR(optimizer, 1, 0.5)
        shared = {"late": late, "by epoch": by_epoch}
        job = Session(model, optimizer, Resumable(loader), epochs=3, shared=shared, **options)

        def after(step):
            for _ in range(step.schedule_steps * (job.own_steps > 2 * steps)):
                late.step()
            if by_epoch.last_epoch < job.progress.epoch:
                by_epoch.step()

        return run(job, optimizer, after, stop, tmp_path)

    rates(4, stop=40)
    unbroken = rates(4)
    assert rates(8, resume=tmp_path, fitted_schedule=True) == pytest.approx(
        {at: unbroken[at] for at in range(160, 360, 8)}
    )


def test_a_single_cut_by_hand_comes_at_its_sample(tmp_path):
    def rates(batch, stop=None, **options):
        model, loader = Line(), DataLoader(torch.ones(ROWS), batch)
        optimizer = torch.optim.SGD(model.parameters(), 1)
        job = Session(model, optimizer, Resumable(loader), epochs=2, **options)

        def before():
            if job.own_steps == len(loader):
                optimizer.param_groups[0]["lr"] = 0.1

        return run(job, optimizer, bool, stop, tmp_path, before)

    rates(4, stop=10)
    with pytest.raises(InputError, match="fitted_schedule"):
        rates(2, resume=tmp_path)
    told = {"resume": tmp_path, "fitted_schedule": True}
    assert rates(8, **told)[ROWS - 8] == rates(2, **told)[ROWS] * 10 == 1
