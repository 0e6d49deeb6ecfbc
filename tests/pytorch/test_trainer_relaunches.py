"""A trainer's relaunch ends as an unbroken run does, also at another size or with its own file."""

import multiprocessing
import pickle
import random
import signal
from contextlib import suppress

import lightning.pytorch as pl
import pytest
import torch
import transformers
from lightning.pytorch.callbacks import ModelCheckpoint
from torch.optim.lr_scheduler import CosineAnnealingLR, ExponentialLR, LambdaLR, ReduceLROnPlateau
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset, Sampler, TensorDataset

from cotune.core.errors import InputError
from cotune.lightning import Trainer
from rigs.table.recipe import Kept
from tests.pytorch import hosting
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.test_holding import leave
from tests.pytorch.test_lightning_like_stock import QUIET, Module
from tests.pytorch.test_transformers import build
from tests.pytorch.toys import points, weights

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
ROWS = points(32).dataset


@pytest.fixture
def twice(tmp_path, monkeypatch):
    """`launch(leave)` runs first with a function that saves and leaves, and then with None."""

    def run(launch):
        with hosting.ticket(tmp_path), pytest.raises(hosting.Crash):
            launch(lambda trainer: leave(trainer.job, tmp_path))
        monkeypatch.setenv("COTUNE_RESUME", str(tmp_path / "export"))
        return launch(None)

    return run


def fit(module, loader, leaves=None, kind=Trainer, at=("on_before_backward", 8), **options):
    own = getattr(module, at[0])

    def leaving(*given):
        if leaves and module.global_step == at[1]:
            leaves(module.trainer)
        return own(*given)

    setattr(module, at[0], leaving)
    pl.seed_everything(0, verbose=False)
    kind(**QUIET | {"max_epochs": 3} | options).fit(module, loader, points(8))
    return module


class Scheduled(Module):
    def __init__(self, schedule):
        super().__init__()
        self.schedule, self.ends = schedule, {}

    def configure_optimizers(self):
        optimizer = super().configure_optimizers()
        return [optimizer], [{"scheduler": self.schedule(self, optimizer), "interval": "step"}]

    def on_train_epoch_end(self):
        rate, horizon = (
            self.optimizers().param_groups[0]["lr"],
            self.trainer.estimated_stepping_batches,
        )
        self.ends[self.current_epoch] = pytest.approx((self.global_step, horizon, rate), abs=1e-9)


def fitted(module, optimizer):
    return CosineAnnealingLR(optimizer, module.trainer.estimated_stepping_batches)


def looked_up(module, optimizer):
    return LambdaLR(optimizer, lambda step: 1 - step / module.trainer.estimated_stepping_batches)


@pytest.mark.parametrize("batch", [2, 8])
@pytest.mark.parametrize("schedule", [fitted, looked_up])
def test_lightning_counts_on_in_the_first_launchs_batches(twice, schedule, batch):
    stock = fit(Scheduled(schedule), DataLoader(ROWS, 4), kind=pl.Trainer).ends
    said = {"cotune": {"fitted_schedule": schedule is looked_up or None}}
    ours = twice(
        lambda it: fit(Scheduled(schedule), DataLoader(ROWS, 4 if it else batch), it, **said)
    ).ends
    assert [ours[epoch].expected for epoch in (1, 2)] == [stock[1], stock[2]]


@pytest.mark.parametrize("batch", [2, 8])
def test_a_schedulers_frequency_counts_the_first_launchs_batches(twice, batch):
    class Seldom(Scheduled):
        def configure_optimizers(self):
            optimizers, [config] = super().configure_optimizers()
            return optimizers, [config | {"frequency": 4}]

    def launch(leaves, kind=Trainer):
        module = Seldom(lambda _, optimizer: ExponentialLR(optimizer, 0.5))
        size = 4 if leaves or kind is pl.Trainer else batch
        return fit(module, DataLoader(ROWS, size), leaves, kind).ends[2]

    stock = launch(None, pl.Trainer)
    assert twice(launch).expected == stock


def train(folder, leaves=None, at=5, **options):
    trainer, _ = build(
        folder,
        "still",
        after_step=lambda step: leaves and step == at and leaves(trainer),
        **options,
    )
    trainer.train()
    return trainer


@pytest.mark.parametrize("batch", [1, 4])
@pytest.mark.parametrize("end", [{"num_train_epochs": 3}, {"max_steps": 30}])
def test_hugging_face_counts_on_in_the_first_launchs_batches(twice, tmp_path, end, batch):
    def launch(leaves):
        size = 2 if leaves else batch
        options = {"logging_steps": 10, "eval_strategy": "no", "save_strategy": "no"} | end
        return train(tmp_path, leaves, 10, per_device_train_batch_size=size, **options)

    trainer = twice(launch)
    assert (trainer.state.global_step, trainer.state.max_steps, trainer.state.epoch) == (30, 30, 3)
    losses = {log["step"]: log["loss"] for log in trainer.state.log_history if "loss" in log}
    assert losses == pytest.approx(dict.fromkeys([10, 20, 30], losses[10]), rel=0.2)


def test_hugging_faces_max_steps_outlasts_the_epochs_of_a_smaller_batch(twice, tmp_path):
    def launch(leaves):
        return train(tmp_path, leaves, per_device_train_batch_size=4 if leaves else 1, max_steps=10)

    assert twice(launch).state.global_step == 10


class Saves:
    saved = ()

    def state_dict(self):
        return {name: getattr(self, name) for name in self.saved}

    def load_state_dict(self, state):
        vars(self).update(state)


class Counting(Saves, Sampler):
    epoch, saved = 0, ("epoch",)

    def __len__(self):
        return 32

    def __iter__(self):
        self.epoch += 1
        return iter(
            torch.randperm(32, generator=torch.Generator().manual_seed(self.epoch)).tolist()
        )


@pytest.mark.parametrize("options", [{}, {"limit_train_batches": 5}])
def test_a_sampler_that_counts_its_epochs_under_lightning(twice, options):
    def launch(leaves, kind=Trainer):
        loader = DataLoader(ROWS, 4, sampler=Counting())
        return weights(fit(Module(), loader, leaves, kind, **options)).tolist()

    stock = launch(None, pl.Trainer)
    assert twice(launch) == pytest.approx(stock, abs=1e-6)


class Staged(Saves, TensorDataset):
    """Each `set_epoch` builds on the last."""

    stage, saved = 0, ("stage",)

    def set_epoch(self, epoch):
        self.stage += epoch + float(torch.rand(()))

    def __getitem__(self, index):
        inputs, label = super().__getitem__(index)
        return inputs * (1 + self.stage), label


@pytest.mark.parametrize("at", [("on_before_backward", 8), ("on_before_backward", 10)])
@pytest.mark.parametrize("hook", ["on_train_epoch_start", "on_train_epoch_end", "on_train_end"])
def test_only_lightnings_hooks_tell_a_dataset_its_epoch(twice, hook, at):
    def launch(leaves, kind=Trainer):
        module, rows = Module(), Staged(*ROWS.tensors)
        sampler = DistributedSampler(rows, 1, 0)

        def tell():
            if module.current_epoch or hook != "on_train_epoch_start":
                rows.set_epoch(module.current_epoch + 1)
                sampler.set_epoch(7)

        setattr(module, hook, tell)
        return weights(fit(module, DataLoader(rows, 4, sampler=sampler), leaves, kind, at)).tolist()

    stock = launch(None, pl.Trainer)
    assert twice(launch) == pytest.approx(stock, abs=1e-6)


class Turned(IterableDataset):
    """Its order is fixed as it is opened."""

    turn = 0

    def __iter__(self):
        return (ROWS[place] for place in torch.arange(32).roll(self.turn).tolist())


def turned(kind, file=None, **options):
    """Also returns by how many rows each epoch was turned."""
    module, rows, firsts = Module(), Turned(), []
    module.on_train_epoch_start = lambda: setattr(rows, "turn", 5 + module.current_epoch)
    module.on_train_batch_start = lambda batch, n: None if n else firsts.append(batch[0][0])
    trainer = kind(**QUIET | {"max_epochs": 3} | options)
    trainer.fit(module, DataLoader(rows, 4), ckpt_path=file)
    return trainer, [-[row.equal(first) for row, _ in ROWS].index(True) % 32 for first in firsts]


def test_every_epoch_has_the_order_that_its_hook_chose_where_stock_misses_a_launchs_first(tmp_path):
    turned(pl.Trainer, max_epochs=1)[0].save_checkpoint(file := tmp_path / "file")
    assert turned(pl.Trainer)[1] == [0, 6, 7]
    assert turned(pl.Trainer, file=file)[1] == [0, 7]
    with hosting.ticket(tmp_path):
        assert turned(Trainer)[1] == [5, 6, 7]
        assert turned(Trainer, file=file)[1] == [6, 7]


class Picking(Saves, TensorDataset):
    """It draws from a generator of its own, and can be told only of recent epochs."""

    saved = ("pick",)

    def __init__(self, *tensors):
        super().__init__(*tensors)
        self.draws, self.pick = torch.Generator().manual_seed(0), torch.arange(32)

    def set_epoch(self, epoch):
        assert epoch >= self.earliest
        self.pick = torch.randint(32, (32,), generator=self.draws)

    def __getitem__(self, index):
        return super().__getitem__(self.pick[index])


class Shuffling(Saves, IterableDataset):
    saved = ("order",)

    def __init__(self, *tensors):
        self.rows, self.order = TensorDataset(*tensors), list(range(32))

    def set_epoch(self, epoch):
        random.Random(epoch).shuffle(self.order)

    def __iter__(self):
        return (self.rows[each] for each in self.order)


def told(kind, data, crashes_at=None, earliest=0):
    class Telling(Module):
        def on_train_epoch_start(self):
            if self.current_epoch:  # The stock trainer has opened its loader before the first.
                rows.set_epoch(self.current_epoch)
            pickle.dumps(rows)

        def on_before_backward(self, _):
            if self.global_step == crashes_at:
                raise hosting.Crash

    rows, options = data(*ROWS.tensors), {"cotune": {"pin": (32, 1)}} if kind is Trainer else {}
    Picking.earliest = earliest
    pl.seed_everything(0, verbose=False)
    loader = DataLoader(rows, 8, num_workers=int(data is Picking))
    with suppress(hosting.Crash):
        kind(**QUIET, **options, max_epochs=4, devices=2).fit(
            module := Telling(), loader, points(8)
        )
    torch.distributed.barrier()
    return weights(module).tolist()


TOLD = {
    "own-7": (Picking, 7),
    "own-6": (Picking, 6),
    "list-8": (Shuffling, 8),
    "list-9": (Shuffling, 9),
}


def told_on_two(folder):
    multiprocessing.set_start_method("fork", force=True)
    torch.distributed.init_process_group("gloo")
    runs = []
    for name, (data, step) in TOLD.items():
        stock = told(pl.Trainer, data)
        with hosting.on_cluster(folder, f"told-{name}"):
            told(Trainer, data, step)
        with hosting.on_cluster(folder, f"told-{name}"):
            runs.append((told(Trainer, data, earliest=2), stock))
    return runs


def test_a_relaunch_reads_the_data_as_the_hooks_have_told_it(on_two_workers):
    for ours, stock in on_two_workers("told-", TOLD, told_on_two)[0]:
        assert ours == pytest.approx(stock, abs=1e-6)


class Varying:
    def __init__(self):
        self.sampler, self.length = self, 4

    def set_epoch(self, epoch):
        self.length = (4, 6, 3)[epoch]

    def __len__(self):
        return self.length

    def __iter__(self):
        return ([row, row + 1] for row in range(self.length))


def test_lightning_cuts_each_epoch_at_the_first_ones_length(tmp_path):
    def run(kind):
        loader = DataLoader(ROWS, batch_sampler=Varying())
        module = fit(Module(), loader, kind=kind, accumulate_grad_batches=2)
        return [module.global_step, *module.validated, *weights(module).tolist()]

    stock = run(pl.Trainer)
    with hosting.ticket(tmp_path):
        assert run(Trainer) == pytest.approx(stock, abs=1e-6)


class CountsValidations(Module):
    def on_save_checkpoint(self, checkpoint):
        checkpoint["validated"] = list(self.validated)

    def on_load_checkpoint(self, checkpoint):
        self.validated = checkpoint["validated"]


@pytest.mark.parametrize("hook", ["on_validation_start", "on_validation_model_train"])
def test_a_validation_between_micro_batches_counts_once(twice, hook):
    def launch(leaves, kind=Trainer):
        options = {"accumulate_grad_batches": 3, "val_check_interval": 4}
        return fit(CountsValidations(), points(32), leaves, kind, (hook, 1), **options).validated

    stock = launch(None, pl.Trainer)
    assert twice(launch) == stock


@pytest.mark.parametrize("batch", [2, 8])
@pytest.mark.parametrize("epochs", [1, None])
@pytest.mark.parametrize("at", [("on_before_backward", 10), ("on_validation_start", 12)])
def test_validations_stay_as_far_apart_at_another_size(twice, batch, epochs, at):
    def launch(leaves, kind=Trainer):
        loader = DataLoader(ROWS, 4 if leaves or kind is pl.Trainer else batch)
        options = {"val_check_interval": 4, "check_val_every_n_epoch": epochs}
        return fit(CountsValidations(), loader, leaves, kind, at, **options).validated

    stock = launch(None, pl.Trainer)
    assert twice(launch) == stock


@pytest.mark.parametrize("is_sized", [True, False])
@pytest.mark.parametrize("batch", [2, 8])
def test_validations_over_epochs_do_not_shift_as_sizes_come_and_go(
    tmp_path, monkeypatch, batch, is_sized
):
    def launch(batch, leaves_at=None, kind=Trainer):
        loader = DataLoader(ROWS if is_sized else Turned(), batch)
        leaves = leaves_at and (lambda trainer: leave(trainer.job, tmp_path))
        options = {"val_check_interval": 6, "check_val_every_n_epoch": None, "max_epochs": 5}
        at = "on_before_backward", leaves_at
        return fit(CountsValidations(), loader, leaves, kind, at, **options).validated

    stock = launch(4, kind=pl.Trainer)
    for size, leaves_at in (4, 8), (batch, 16):
        with hosting.ticket(tmp_path), pytest.raises(hosting.Crash):
            launch(size, leaves_at)
        monkeypatch.setenv("COTUNE_RESUME", str(tmp_path / "export"))
    assert launch(4) == stock


class Overstated(Turned):
    def __len__(self):
        return 48


def test_a_stream_that_ends_in_a_step_and_before_its_length_is_refused_there(tmp_path):
    with hosting.ticket(tmp_path), pytest.raises(InputError, match="gave 8 batches of 12"):
        fit(module := Module(), DataLoader(Overstated(), 4), accumulate_grad_batches=3)
    assert module.global_step == 2


def test_a_stream_that_does_not_tell_its_length_goes_as_under_stock(tmp_path):
    def launch(trainer):
        options = {"accumulate_grad_batches": 3, "val_check_interval": 2}
        module = fit(Module(), DataLoader(Turned(), 4), None, trainer, **options)
        return module.global_step, module.validated

    stock = launch(pl.Trainer)
    with hosting.ticket(tmp_path):
        assert launch(Trainer) == stock


def with_own_file(kind, folder, crashes_at=None):
    class Plateau(Module):
        def configure_optimizers(self):
            optimizer = super().configure_optimizers()
            plateau = ReduceLROnPlateau(optimizer, patience=0, threshold=0.9)
            return [optimizer], [{"scheduler": plateau, "monitor": "val_loss"}]

        def on_validation_start(self):
            if self.global_step == crashes_at:
                raise hosting.Crash

    saving = ModelCheckpoint(folder, save_last=True, every_n_train_steps=2)
    options = QUIET | {"enable_checkpointing": True, "max_epochs": 4, "devices": 2}
    options |= {"cotune": {"pin": (32, 1)}} if kind is Trainer else {}
    with suppress(hosting.Crash):
        module = Plateau()
        kind(**options, callbacks=[saving]).fit(module, points(16), points(8), ckpt_path="last")
    torch.distributed.barrier()
    return module.validated, weights(module).tolist()


def evaluated_with_own_file(folder, crashes_at=None):
    class Crashing(transformers.TrainerCallback):
        def on_epoch_end(self, args, state, control, **_):
            if state.global_step == crashes_at:
                raise hosting.Crash

    trainer, _ = build(folder, "still", eval_strategy="epoch", save_steps=4)
    trainer.add_callback(Crashing())
    with suppress(hosting.Crash):
        trainer.train(None if crashes_at else folder / "checkpoint-4")
    torch.distributed.barrier()
    return [log["step"] for log in trainer.state.log_history if "eval_loss" in log]


def on_two(folder):
    torch.distributed.init_process_group("gloo")
    runs = {"stock": with_own_file(pl.Trainer, folder / "stock")}
    for step in 4, None:
        with hosting.on_cluster(folder, "relaunch-pl"):
            runs["ours"] = with_own_file(Trainer, folder / "pl", step)
        with hosting.on_cluster(folder, "relaunch-hf"):
            runs["evaluated"] = evaluated_with_own_file(folder / "hf", step)
    return runs


def test_the_scripts_own_checkpoint_of_that_step_does_not_undo_an_epochs_end(on_two_workers):
    for runs in on_two_workers("relaunch-", ["pl", "hf"], on_two):
        assert runs["ours"] == ([4, 6, 8], pytest.approx(runs["stock"][1], abs=1e-6))
        assert runs["evaluated"] == [4, 8]


@pytest.mark.parametrize("first", ["epoch", "step"])
def test_a_second_scheduler_keeps_its_course_at_another_batch(twice, first):
    class Two(Scheduled):
        def configure_optimizers(self):
            [optimizer], configs = super().configure_optimizers()
            other = {"scheduler": ExponentialLR(optimizer, 0.9), "interval": first}
            return [optimizer], [other, *configs]

    stock = fit(Two(fitted), DataLoader(ROWS, 4), kind=pl.Trainer).ends
    ours = twice(lambda it: fit(Two(fitted), DataLoader(ROWS, 4 if it else 2), it)).ends
    assert [ours[epoch].expected for epoch in (1, 2)] == [stock[1], stock[2]]


def stopped_in_mid_epoch(folder):
    class Hears(transformers.TrainerCallback):
        def on_epoch_end(self, args, state, *_, **__):
            ends.steps = [*ends.steps, state.global_step]

    often = {"eval_steps": 2, "save_strategy": "steps", "save_steps": 2, "max_steps": 12}
    trainer, _ = build(folder, metric_for_best_model="loss", **often)
    trainer._job_options["shared"] = {"ends": (ends := Kept(steps=[]))}
    trainer.add_callback(transformers.EarlyStoppingCallback(2, 9.0))
    trainer.add_callback(Hears())
    trainer.train()
    return ends.steps


def test_a_relaunch_after_an_early_stop_ends_the_open_epoch(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path, 1)
    assert [launcher.run(stopped_in_mid_epoch, tmp_path) for _ in range(2)] == [[[6]]] * 2


def logged(folder, pin, dies_at=None):
    def die(step):
        if step == dies_at and trainer.args.process_index == trainer.args.world_size - 1:
            signal.raise_signal(signal.SIGKILL)

    options = {"logging_steps": 2, "eval_strategy": "no", "save_strategy": "no", "max_steps": 6}
    trainer, _ = build(folder, "still", after_step=die, cotune={"pin": pin}, **options)
    trainer.train()
    logs = (log for log in trainer.state.log_history if "loss" in log)
    return [[log["loss"], log["grad_norm"], log["learning_rate"]] for log in logs]


@pytest.mark.parametrize(("pin", "workers"), [((32, 2), 2), ((4, 2, "split"), 3)])
def test_a_log_that_a_kill_left_due_has_the_dead_ranks_loss(issue_ticket, tmp_path, pin, workers):
    """A streaming job does not resume to the bit, so its later log differs."""
    launcher, exact = on_cluster(issue_ticket, tmp_path, workers), 2 if pin[2:] else 3
    for worker in [launcher.start(rank, logged, tmp_path, pin, 4) for rank in range(workers)]:
        worker.process.join()
    unbroken = on_cluster(issue_ticket, tmp_path, workers).run(logged, tmp_path, pin)[0]
    found = launcher.run(logged, tmp_path, pin)[0]
    torch.testing.assert_close(found[:exact], unbroken[:exact], rtol=1e-4, atol=1e-6)


@pytest.mark.parametrize(("batches", "epochs"), [(4, 1), (4, None), (8, 1)])
def test_counts_of_batches_keep_their_places_at_another_accumulation(twice, batches, epochs):
    """Whether or not the script has itself fitted them to it."""

    def launch(leaves, kind=Trainer):
        own, every = (1, 4) if leaves or kind is pl.Trainer else (2, batches)
        module = CountsValidations()
        optimizer = module.configure_optimizers()
        config = {
            "scheduler": ExponentialLR(optimizer, 0.5),
            "interval": "step",
            "frequency": every,
        }
        module.configure_optimizers = lambda: ([optimizer], [config])
        options = {"val_check_interval": every, "check_val_every_n_epoch": epochs}
        fit(
            module, DataLoader(ROWS, 4 // own), leaves, kind, accumulate_grad_batches=own, **options
        )
        return module.validated, optimizer.param_groups[0]["lr"]

    stock = launch(None, pl.Trainer)
    assert twice(launch) == stock


@pytest.mark.xfail(strict=True, raises=InputError, reason="the job sees only its batches")
def test_an_epoch_that_is_limited_to_a_share_can_be_resized(twice):
    def launch(leaves):
        loader = DataLoader(ROWS, 4 if leaves else 2, sampler=DistributedSampler(ROWS, 1, 0))
        return fit(Module(), loader, leaves, limit_train_batches=0.75).global_step

    assert twice(launch) == 18


def test_a_function_that_reads_global_step_resumes_with_no_word(twice):
    def counted(module, optimizer):
        return LambdaLR(optimizer, lambda _: 1 / (1 + module.global_step))

    stock = fit(Scheduled(counted), DataLoader(ROWS, 4), kind=pl.Trainer).ends
    ours = twice(lambda it: fit(Scheduled(counted), DataLoader(ROWS, 4), it)).ends
    assert ours[2].expected == stock[2]


def with_a_node_for_each_worker(_):
    trainer = Trainer(**QUIET, devices=1, num_nodes=2, max_steps=2)
    trainer.fit(Module(), points(32), points(8))
    return trainer.global_step


def test_lightning_takes_a_machines_workers_as_nodes(tmp_path):
    launcher = Launcher(tmp_path, "cotune")
    launcher.environment["LOCAL_WORLD_SIZE"] = 2
    assert launcher.run(hosting.as_torchrun, with_a_node_for_each_worker, None) == [2, 2]
