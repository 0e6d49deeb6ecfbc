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
        return launch(kind, second, client, where=where, resume=folder)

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
    assert rates(8, steps, resume=tmp_path) == pytest.approx(course)


def test_a_rate_by_hand_over_the_loaders_length_keeps_its_course(tmp_path):
    def rates(batch, stop=None, **options):
        model, loader = Line(), DataLoader(torch.ones(ROWS), batch)
        optimizer = torch.optim.SGD(model.parameters(), 1)
        job = Session(model, optimizer, Resumable(loader), epochs=1, **options)

        def before():
            optimizer.param_groups[0]["lr"] = max(0, 1 - job.own_steps / len(loader))

        return run(job, optimizer, bool, stop, tmp_path, before)

    rates(4, stop=10)
    assert rates(8, resume=tmp_path)[40] == pytest.approx(2 / 3)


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


def test_a_function_is_fitted_though_the_checkpoint_does_not_know_it(tmp_path, monkeypatch):
    with monkeypatch.context() as released:
        released.setattr("cotune.torch.update.rates.Rates.find_schedulers", lambda *_: None)
        launch("function", 4, stop=25, folder=tmp_path)
    assert all(launch("function", 8, resume=tmp_path).values())


SHAPES = {
    "line": lambda share: 1 - share,
    "cosine": lambda share: 0.5 + 0.5 * math.cos(math.pi * min(share, 1)),
    "root": lambda share: math.sqrt(1 - share),
    "restarts": lambda share: 0.5 + 0.5 * math.cos(math.pi * (round(5 * share, 6) % 1)),
    "late decay": lambda share: min(1, 4 - 4 * share),
    "long warm-up": lambda share: min(2 * share, 2 - 2 * share),
}


def by_hand(shape, batch, length, budget, folder, writes_last=False, stop=None, **options):
    """A rate over two epochs, whose `length` in steps is fixed, or else follows the batch."""
    model, loader = Line(), DataLoader(torch.ones(4 * ROWS), batch)
    optimizer, steps = torch.optim.SGD(model.parameters(), 1), 2 * len(loader)
    options |= {"epochs": 2} if budget == "epochs" else {"max_steps": steps}
    options["shared"] = {"it": options.pop("beside")(optimizer)} if "beside" in options else {}
    job = Session(model, optimizer, Resumable(loader), resume=None if stop else folder, **options)

    def write(*_):
        optimizer.param_groups[0]["lr"] = SHAPES[shape](job.own_steps / (length or steps))

    after, before = (write, bool) if writes_last else (bool, write)
    return run(job, optimizer, after, stop, folder, before)


def course_of(shape, batch):
    course = {samples: SHAPES[shape](samples / 960) for samples in range(320, 960, batch)}
    return pytest.approx(course, abs=0.01)


@pytest.mark.parametrize("budget", ["epochs", "max_steps"])
@pytest.mark.parametrize("length", [240, None])
@pytest.mark.parametrize(
    ("shape", "batch", "writes_last"),
    [("line", 8, False), ("cosine", 2, False), ("cosine", 8, True)],
)
def test_a_falling_rate_shows_which_batches_it_counts(
    shape, batch, writes_last, length, budget, tmp_path
):
    by_hand(shape, 4, length, budget, tmp_path, writes_last, stop=80)
    assert by_hand(shape, batch, length, budget, tmp_path, writes_last) == course_of(shape, batch)


@pytest.mark.parametrize("length", [240, None])
@pytest.mark.parametrize(
    ("shape", "budget"), [("late decay", "epochs"), ("long warm-up", "max_steps")]
)
def test_the_script_must_say_if_its_rate_does_not(shape, budget, length, tmp_path):
    by_hand(shape, 4, length, budget, tmp_path, stop=80)
    with pytest.raises(InputError, match="fitted_schedule=True"):
        by_hand(shape, 8, length, budget, tmp_path)
    told = by_hand(shape, 8, length, budget, tmp_path, fitted_schedule=not length)
    assert told == course_of(shape, 8)


@pytest.mark.xfail(strict=True, raises=InputError, reason="a fitted one would look the same")
def test_a_level_rate_of_fixed_lengths_needs_no_option(tmp_path):
    by_hand("late decay", 4, 240, "epochs", tmp_path, stop=80)
    assert by_hand("late decay", 8, 240, "epochs", tmp_path) == course_of("late decay", 8)


def test_a_rate_that_neither_count_keeps_on_its_course_is_refused(tmp_path):
    by_hand("line", 4, 240, "epochs", tmp_path, stop=80)
    with pytest.raises(InputError, match="leaves its course"):
        by_hand("line", 8, 999, "epochs", tmp_path)


def test_the_script_must_say_if_an_unknown_function_is_level(tmp_path, monkeypatch):
    late = SHAPES["late decay"]
    monkeypatch.setitem(KINDS, "late", lambda it, n: stock.LambdaLR(it, lambda at: late(at / n)))
    with monkeypatch.context() as released:
        released.setattr("cotune.torch.update.rates.Rates.find_schedulers", lambda *_: None)
        launch("late", 4, stop=26, folder=tmp_path)
    with pytest.raises(InputError, match="fitted_schedule=True"):
        launch("late", 8, resume=tmp_path)
    rates = launch("late", 8, resume=tmp_path, fitted_schedule=True)
    assert rates == pytest.approx({at: late(at / 360) for at in range(104, 360, 8)})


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
    assert rates(8, resume=tmp_path) == pytest.approx(
        {at: unbroken[at] for at in range(160, 360, 8)}
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a count for logs")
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
    assert rates(8, resume=tmp_path)[ROWS - 8] == rates(2, resume=tmp_path)[ROWS] * 10 == 1


@pytest.mark.parametrize("client", [Session, Job])
@pytest.mark.parametrize("was_known", [True, False])
def test_a_method_is_refitted_as_a_function_is(client, was_known, tmp_path, monkeypatch):
    with monkeypatch.context() as released:
        if not was_known:
            released.setattr("cotune.torch.checkpoint.recipe._functions", lambda *_: ())
        launch("method", 4, client, 10, tmp_path)
    course = {at: 1 - at / 360 for at in range(40, 360, 8)}
    assert launch("method", 8, client, resume=tmp_path) == pytest.approx(course | {120: 1 / 3})


def test_a_fitted_rate_is_not_asked_for_a_step_past_its_end(tmp_path):
    by_hand("root", 4, None, "max_steps", tmp_path, stop=160)
    assert by_hand("root", 8, None, "max_steps", tmp_path)[720] == pytest.approx(0.5)


def test_a_warm_restart_is_not_taken_for_a_fitted_length(tmp_path):
    by_hand("restarts", 4, 240, "epochs", tmp_path, stop=144)
    with pytest.raises(InputError, match="fitted_schedule=False"):
        by_hand("restarts", 8, 240, "epochs", tmp_path)


def resized_by_rows(rate, stop, folder, fits_budget=False):
    """No loader's `len` shows that its length follows the batch."""
    for batch, options in (4, {}), (8, {"resume": folder}):
        model, steps = Line(), 3 * ROWS // batch
        optimizer, data = torch.optim.SGD(model.parameters()), DataLoader(torch.ones(ROWS), batch)
        options |= {"max_steps": steps} if fits_budget else {"epochs": 3}
        job = Session(model, optimizer, Resumable(data), **options)

        def before(job=job, steps=steps, group=optimizer.param_groups[0]):
            group["lr"] = rate(job.own_steps, steps)

        rates = run(job, optimizer, bool, stop, folder, before)
    return rates


def test_a_cosine_that_rises_past_its_end_is_not_taken_for_the_course(tmp_path):
    rates = resized_by_rows(lambda at, steps: 1 + math.cos(math.pi * at / steps), 60, tmp_path)
    course = {at: 1 + math.cos(math.pi * at / 360) for at in range(240, 360, 8)}
    assert rates == pytest.approx(course, abs=0.01)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no one count suits both lengths")
def test_a_rate_may_have_a_fixed_length_and_a_fitted_one(tmp_path):
    def rate(at, steps):
        return (at + 1) ** -0.5 * min(1, max(0, 5 - 5 * at / steps))

    assert all(resized_by_rows(rate, 20, tmp_path, fits_budget=True).values())


class Holder(torch.nn.Module):
    def __init__(self, optimizer):
        super().__init__()
        self.optimizer = optimizer


@pytest.mark.parametrize("said", [None, True])
@pytest.mark.parametrize("beside", [Holder, stock.ReduceLROnPlateau])
def test_a_shared_object_does_not_hide_a_rate_by_hand(beside, said, tmp_path):
    by_hand("line", 4, None, "max_steps", tmp_path, stop=80, beside=beside)
    rates = by_hand("line", 8, None, "max_steps", tmp_path, beside=beside, fitted_schedule=said)
    assert rates == course_of("line", 8)
