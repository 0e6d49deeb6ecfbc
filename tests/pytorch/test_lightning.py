"""`cotune.lightning.Trainer` beside the stock one."""

import inspect
import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from fractions import Fraction
from functools import partial

import lightning.pytorch as pl
import numpy as np
import pytest
import torch
from lightning.pytorch.callbacks import EarlyStopping, ModelCheckpoint
from lightning.pytorch.loggers import Logger
from torch.nn.functional import cross_entropy
from torch.optim import lr_scheduler

from cotune.core.errors import InputError
from cotune.lightning import Trainer, meeting
from cotune.lightning.trainer_state import SavedTrainerState
from tests.pytorch import hosting
from tests.pytorch.hosting import on_cluster
from tests.pytorch.toys import classifier, points, weights

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

CASES = {
    "steps": {"gradient_clip_val": 0.5, "val_check_interval": 4},
    "epochs": {"gradient_clip_val": 0.05, "gradient_clip_algorithm": "value"},
    "plateau": {"max_epochs": 4, "limit_train_batches": 6},
    "bf16": {"precision": "bf16-mixed", "max_steps": 9},
    "early": {"max_epochs": 9},
}
LOCAL = "steps", "epochs", "plateau", "early"
LONG = {"max_epochs": 10}


class Module(pl.LightningModule):
    def __init__(self, case):
        super().__init__()
        self.net, self.case = classifier(dropout=0.2), case

    def training_step(self, batch, batch_idx):
        loss = cross_entropy(self.net(batch[0]), batch[1])
        self.log("loss", loss, on_epoch=True)
        return loss

    def validation_step(self, batch, batch_idx):
        self.log("held_out", cross_entropy(self.net(batch[0]), batch[1]), sync_dist=True)

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), lr=0.1, momentum=0.9)
        if self.case == "epochs":
            return [optimizer], [lr_scheduler.ExponentialLR(optimizer, 0.5)]
        if self.case == "plateau":
            plateau = lr_scheduler.ReduceLROnPlateau(optimizer, patience=0, threshold=0.9)
            return [optimizer], [{"scheduler": plateau, "monitor": "held_out"}]
        cycle = lr_scheduler.OneCycleLR(optimizer, 0.2, self.trainer.estimated_stepping_batches)
        return [optimizer], [{"scheduler": cycle, "interval": "step"}]


class Listener(pl.Callback):
    def __init__(self, after_batch):
        self.heard, self.after_batch = Counter(), after_batch
        events = "train_epoch_start train_epoch_end train_batch_start before_backward "
        events += "after_backward before_optimizer_step before_zero_grad validation_end train_end"
        for event in events.split():
            setattr(self, f"on_{event}", lambda *_, event=event, **__: self.heard.update([event]))

    def on_train_batch_end(self, trainer, *_):
        self.after_batch(trainer.global_step)


class Notes(Logger):
    name, version = "notes", 0

    def __init__(self):
        super().__init__()
        self.rows, self.of_job = [], []

    def log_metrics(self, metrics, step):
        is_jobs = all(name.startswith("cotune/") for name in metrics)
        (self.of_job if metrics and is_jobs else self.rows).append({**metrics, "step": step})

    def log_hyperparams(self, params):
        pass


def fit(output, case="steps", stock=False, after_batch=int, cotune=None, resume=None, **options):
    pl.seed_everything(0, verbose=False)
    module, listener = options.pop("kind", Module)(case), Listener(after_batch)
    saving = ModelCheckpoint(output, "{step}", every_n_train_steps=5, save_top_k=-1)
    stopping = [EarlyStopping("held_out", min_delta=9, patience=2)] * (case == "early")
    workers = int(os.environ.get("WORLD_SIZE", 1))
    settings = {"accelerator": "cpu", "devices": workers, "max_epochs": 2, "logger": Notes()}
    settings |= {"accumulate_grad_batches": 2, "log_every_n_steps": 5}
    settings |= {"callbacks": [listener, saving, *stopping], "enable_model_summary": False}
    settings |= {} if stock else {"cotune": cotune or {"pin": (32, 2)}}
    trainer = (pl.Trainer if stock else Trainer)(**settings | CASES[case] | options)
    trainer.fit(module, points(96, shuffle=True), points(16), ckpt_path=resume)
    return {
        "weights": weights(module),
        "heard": listener.heard,
        "rate": trainer.optimizers[0].param_groups[0]["lr"],
        "logs": trainer.logger.rows,
        "metrics": trainer.logger.of_job,
        "place": (trainer.global_step, trainer.current_epoch),
        "saved": sorted(int(path.stem[5:].partition("-")[0]) for path in output.glob("*.ckpt")),
        "outcome": getattr(trainer, "job", None) and trainer.job.outcome,
    }


def beside_stock(case, folder):
    runs = {f"stock {case}": fit(folder / f"stock-{case}", case, stock=True)}
    with on_cluster(folder, f"pl-{case}"):
        runs[case] = fit(folder / case, case)
    if case in LOCAL:
        with on_cluster(folder, f"pl-local-{case}"):
            runs[f"local {case}"] = fit(folder / f"local-{case}", case, cotune={"pin": (32, 2, 4)})
    return runs


def streamed_with_hooks(folder):
    torch.distributed.init_process_group("gloo")
    streamed = {"pin": (0.35, 2, "split")}
    with on_cluster(folder, "pl-pruned"):
        runs = {"pruned": fit(folder / "pruned", kind=Pruning, cotune=streamed)}
    with on_cluster(folder, "pl-decayed"):
        runs["decayed"] = fit(folder / "decayed", "epochs", kind=Decaying, cotune=streamed)
    return runs


class Decaying(Module):
    def on_before_optimizer_step(self, optimizer):
        optimizer.param_groups[0]["lr"] /= 2


class Pruning(Module):
    def on_train_batch_start(self, batch, batch_idx):
        if (self.current_epoch, batch_idx) == (1, 0):
            weight, kept = self.net[0].weight, self.net[0].weight.abs() > 0.15
            weight.data.mul_(kept)
            weight.register_hook(lambda gradient: gradient * kept)
            self.trainer.optimizers[0].state.clear()


def unevenly_and_resumed(folder):
    with hosting.no_dropout():
        runs = {"unbroken": fit(folder / "unbroken", stock=True)}
        runs["uneven"] = hosting.uneven(folder, "pl-uneven", fit)
        runs["resized"] = hosting.resized(
            folder, "pl-resized", partial(fit, cotune=hosting.RESIZING)
        )
        with on_cluster(folder, "pl-resumed"):
            runs["resumed"] = fit(folder / "resumed", resume=folder / "unbroken/step=10.ckpt")
    return runs


def through(change, folder):
    def run(name, hook, options):
        return fit(folder / name, after_batch=hook, cotune=options, **LONG)

    stock = fit(folder / "stock", stock=True, **LONG)
    make = {"restarted": hosting.restarted, "changed": partial(hosting.changed, accumulation=4)}
    return {"stock": stock, change: make[change](folder, f"pl-{change}", run)}


def assert_alike(ours, stock, tolerance=1e-5):
    np.testing.assert_allclose(ours["weights"], stock["weights"], atol=tolerance)
    assert ours["place"] == stock["place"]


@pytest.mark.parametrize("case", CASES)
def test_on_two_workers_beside_the_stock_trainer(on_two_workers, case):
    ranks = on_two_workers("pl-", [case, f"local-{case}"], partial(beside_stock, case))
    check_weights_events_and_logs_are_the_stock_trainers(ranks, case)
    if case in LOCAL:
        check_streaming_keeps_the_events_and_the_schedule(ranks, case)


def test_on_two_workers_streaming_follows_what_hooks_write(on_two_workers):
    ranks = on_two_workers("pl-", ["pruned", "decayed"], streamed_with_hooks)
    first, second = (runs["pruned"]["weights"] for runs in ranks)
    assert (first == second).all()
    assert (first == 0).sum() > 64
    decayed = ranks[0]["decayed"]
    assert decayed["rate"] == 0.1 / 2 ** sum(decayed["place"])  # For each step, and each epoch.


def test_on_two_workers_unevenly_and_resumed(on_two_workers):
    ranks = on_two_workers("pl-", ["resumed", "uneven", "resized"], unevenly_and_resumed)
    check_it_resumes_from_a_stock_checkpoint_in_mid_epoch(ranks)
    check_uneven_workers_give_the_stock_weights(ranks)


def test_on_two_workers_through_a_restart(on_two_workers):
    ranks = on_two_workers("pl-", ["restarted"], partial(through, "restarted"))
    check_a_restart_goes_on_from_the_clusters_checkpoint(ranks)


def test_on_two_workers_through_a_change(on_two_workers):
    ranks = on_two_workers("pl-", ["changed"], partial(through, "changed"))
    check_a_larger_accumulation_keeps_the_owners_steps_and_misses_nothing_due(ranks)


def check_weights_events_and_logs_are_the_stock_trainers(ranks, case):
    for runs in ranks:
        ours, stock = runs[case], runs[f"stock {case}"]
        tolerance = 2e-3 if case == "bf16" else 1e-5
        assert_alike(ours, stock, tolerance)
        assert np.abs(ours["weights"] - weights(classifier())).max() > 10 * tolerance
        assert (ours["outcome"], ours["heard"]) == ("finished", stock["heard"])
        assert ours["logs"] == [pytest.approx(log, rel=10 * tolerance) for log in stock["logs"]]
    metrics, last = ranks[0][case]["metrics"], ranks[0][case]["place"][0]
    assert [each["step"] for each in metrics] == list(range(4, last, 5))
    assert all(each["cotune/bits"] == 32 and "cotune/waiting_s" in each for each in metrics)
    assert ranks[0][case]["saved"] == ranks[0][f"stock {case}"]["saved"] != []
    assert (ranks[0][case]["weights"] == ranks[1][case]["weights"]).all()


def check_it_resumes_from_a_stock_checkpoint_in_mid_epoch(ranks):
    assert ranks[0]["resumed"]["heard"]["before_optimizer_step"] == 2
    assert_alike(ranks[0]["resumed"], ranks[0]["unbroken"])


def check_streaming_keeps_the_events_and_the_schedule(ranks, case):
    ours, stock = ranks[0][f"local {case}"], ranks[0][f"stock {case}"]
    for what in ("heard", "saved", "place", "rate"):
        assert ours[what] == stock[what]
    assert (ours["weights"] == ranks[1][f"local {case}"]["weights"]).all()


def check_uneven_workers_give_the_stock_weights(ranks):
    ours, stock = ranks[0]["uneven"], ranks[0]["unbroken"]
    assert_alike(ours, stock)
    assert ours["saved"] == stock["saved"]
    assert ours["heard"]["after_backward"] > ranks[1]["uneven"]["heard"]["after_backward"]
    assert ours["heard"]["validation_end"] == stock["heard"]["validation_end"]
    assert_alike(resized := ranks[0]["resized"], stock)
    assert resized["heard"] == stock["heard"]
    assert max(resized["sizes"]) > max(ranks[1]["resized"]["sizes"])


def check_a_restart_goes_on_from_the_clusters_checkpoint(ranks):
    assert ranks[0]["restarted"]["heard"]["before_optimizer_step"] == 60 - hosting.SAVED_STEP
    assert_alike(ranks[0]["restarted"], ranks[0]["stock"], 1e-4)


def check_a_larger_accumulation_keeps_the_owners_steps_and_misses_nothing_due(ranks):
    ours, stock = ranks[0]["changed"], ranks[0]["stock"]
    assert ours["heard"]["before_optimizer_step"] < 60
    assert ours["place"] == stock["place"] == (60, 10)
    for event in ("train_batch_start", "train_epoch_end", "validation_end"):
        assert ours["heard"][event] == stock["heard"][event]
    for due in stock["saved"]:
        assert any(due <= step < due + 2 for step in ours["saved"])
    logged = [[log["step"] for log in run["logs"] if "loss_step" in log] for run in (ours, stock)]
    assert logged[0] == logged[1]


def test_with_no_ticket_it_is_the_stock_trainer(tmp_path):
    ours, stock = fit(tmp_path / "ours"), fit(tmp_path / "stock", stock=True)
    assert ours["outcome"] is None
    assert_alike(ours, stock, 0)


@pytest.mark.parametrize("saves_before", [20, 25])
def test_an_aborted_step_takes_the_trainer_back(tmp_path, saves_before):
    stock = fit(tmp_path / "stock", "early", stock=True)
    with hosting.ticket(tmp_path), hosting.aborting(saves_before, aborts=27):
        ours = fit(tmp_path / "ours", "early")
    assert (
        ours["heard"]["before_optimizer_step"]
        == stock["heard"]["before_optimizer_step"] + 27 - saves_before
    )
    assert_alike(ours, stock)


class Keeping(Module):
    kept = None

    def on_save_checkpoint(self, checkpoint):
        checkpoint["kept"] = Fraction(1, self.global_step + 1)

    def on_load_checkpoint(self, checkpoint):
        self.kept = checkpoint["kept"]


def test_any_object_is_kept_if_the_script_trusts_its_checkpoints(tmp_path):
    module, quiet = Keeping("steps"), {"logger": False, "enable_checkpointing": False}
    has_option = "weights_only" in inspect.signature(Trainer.fit).parameters
    with hosting.ticket(tmp_path):
        if has_option:
            with pytest.raises(InputError, match=r"'kept'.*weights_only=False"):
                Trainer(max_steps=9, **quiet).fit(module, points())
            assert (weights(module) == weights(classifier())).all()
        with hosting.aborting(saves_before=4, aborts=6):
            trusting = {"weights_only": False} if has_option else {}
            Trainer(max_steps=9, **quiet).fit(module, points(), **trusting)
    assert module.kept == Fraction(1, 4)


def test_a_checkpoint_of_format_1_resumes(tmp_path, monkeypatch):
    def format_1(trainer_state):
        trainer, loop = trainer_state._trainer, trainer_state._trainer.fit_loop
        return {
            "callbacks": {each.state_key: each.state_dict() for each in trainer.callbacks},
            "should_stop": trainer.should_stop,
            "epoch": (loop.open_epoch, loop.epoch_loop.has_ended_epoch),
            "batches": loop.epoch_loop.batch_progress.total.state_dict(),
        }

    def export(step):
        if step == 15:
            jobs[0].export(tmp_path / "export")
            raise hosting.Crash

    jobs, stock = [], fit(tmp_path / "stock", "early", stock=True)
    with hosting.ticket(tmp_path), monkeypatch.context() as old, pytest.raises(hosting.Crash):
        old.setattr(SavedTrainerState, "state_dict", format_1)
        old.setattr(Module, "on_train_start", lambda module: jobs.append(module.trainer.job))
        fit(tmp_path / "old", "early", after_batch=export)
    monkeypatch.setenv("COTUNE_RESUME", str(tmp_path / "export"))
    assert_alike(fit(tmp_path / "new", "early"), stock)


def test_a_stream_whose_last_step_is_short_gives_the_stock_weights(tmp_path):
    class Stream(torch.utils.data.IterableDataset):
        def __iter__(self):
            return iter(points(20))

    def run(kind):
        module, quiet = Module("epochs"), {"logger": False, "enable_checkpointing": False}
        trainer = kind(max_epochs=2, accumulate_grad_batches=3, **quiet)
        trainer.fit(module, torch.utils.data.DataLoader(Stream(), None))
        return {"weights": weights(module), "place": trainer.global_step}

    with hosting.no_dropout():
        stock = run(pl.Trainer)
        with hosting.ticket(tmp_path):
            assert_alike(run(Trainer), stock)


def test_it_validates_before_and_after_a_fit_that_has_nothing_left_to_do(tmp_path):
    stock, module = fit(tmp_path, stock=True, max_steps=5), Module("steps")
    with hosting.ticket(tmp_path):
        trainer = Trainer(max_steps=5, logger=False, enable_checkpointing=False)
        before = trainer.validate(module, points(16))
        trainer.fit(module, points(96), ckpt_path=tmp_path / "step=5.ckpt")
        assert trainer.validate(module, points(16)) != before
    assert (weights(module) == stock["weights"]).all()
    assert trainer.job.outcome == "finished"


def test_a_rank_that_comes_late_to_a_meeting_hears_that_it_is_off(monkeypatch):
    store = torch.distributed.HashStore()
    monkeypatch.setattr(meeting, "new_store", lambda: store)
    ranks = [meeting.Meeting(2) for _ in range(2)]
    with ThreadPoolExecutor(2) as pool:
        assert list(pool.map(lambda rank: rank.all_come(7), ranks)) == [True, True]
    monkeypatch.setattr(meeting, "_PATIENCE_S", 0.01)
    assert [rank.all_come(7) for rank in ranks] == [False, False]


def test_a_process_that_lightning_has_started_needs_no_rank(tmp_path, monkeypatch):
    for name, value in {"WORLD_SIZE": "2", "LOCAL_RANK": "1", "COTUNE_POD": "0"}.items():
        monkeypatch.setenv(name, value)
    with hosting.ticket(tmp_path):
        assert Trainer(accelerator="cpu", devices=2, logger=False).world_size == 2


class Manual(Module):
    automatic_optimization = False


class OwnUpdate(Module):
    def optimizer_step(self, *arguments):
        super().optimizer_step(*arguments)


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("deepspeed", {"strategy": "deepspeed"}),
        ("fsdp", {"strategy": "fsdp"}),
        ("manual optimization", {"kind": Manual, "accumulate_grad_batches": 1}),
        ("optimizer_step", {"kind": OwnUpdate}),
        ("reload_dataloaders", {"reload_dataloaders_every_n_epochs": 1}),
        ("would ignore it", {"stock": True}),
    ],
)
def test_what_cannot_work_is_refused_by_name(tmp_path, name, options):
    with hosting.ticket(tmp_path), pytest.raises(InputError, match=name):
        fit(tmp_path, "early", **options)


def crash_before_a_validation(hook, folder):
    def crash(module, *_):
        if module.global_step == 4:
            if hook == "on_train_batch_end":  # Only the script knows that it is done with the step.
                module.trainer.job.step_done()
            raise hosting.Crash

    stock, job = fit(folder / "stock", stock=True), f"pl-{hook}"
    with on_cluster(folder, job), pytest.raises(hosting.Crash):
        fit(folder / "crashed", kind=type("Crashing", (Module,), {hook: crash}))
    with on_cluster(folder, job):
        return fit(folder / "crashed"), stock


@pytest.mark.parametrize("hook", ["on_validation_start", "on_train_batch_end"])
def test_a_validation_that_a_crash_left_due_draws_as_in_an_unbroken_run(on_two_workers, hook):
    (ours, stock), _ = on_two_workers("pl-", [hook], partial(crash_before_a_validation, hook))
    assert ours["heard"]["before_optimizer_step"] == 8
    assert_alike(ours, stock)
