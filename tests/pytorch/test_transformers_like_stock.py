"""Ordinary Hugging Face scripts end as under the stock trainer, or are refused by name."""

from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pytest
import torch
import transformers
from accelerate.data_loader import BatchSamplerShard
from torch.utils.data import DataLoader

from cotune.core.errors import InputError
from cotune.transformers.books import Books
from cotune.transformers.data import unprepare
from tests.pytorch import hosting
from tests.pytorch.test_transformers import assert_alike, build, summed, texts, train


class Endless(torch.utils.data.IterableDataset):
    def __len__(self):
        return 12

    def __iter__(self):
        return iter(texts(60))


def ignoring_the_count(kind):
    class Ignoring(kind):
        def __init__(self, **options):
            super().__init__(**options)
            self.model_accepts_loss_kwargs = False

    return Ignoring


@pytest.mark.parametrize(
    "options",
    [
        {
            "case": "still",
            "masked": [7],
            "subclass": ignoring_the_count,
            "per_device_train_batch_size": 1,
        },
        {"case": "stream", "stream": Endless, "max_steps": -1, "eval_strategy": "epoch"},
    ],
    ids=["a row with no label", "a stream longer than its length"],
)
def test_it_ends_as_the_stock_trainer(tmp_path, options):
    stock = train(tmp_path / "stock", stock=True, **options)
    with hosting.ticket(tmp_path):
        ours = train(tmp_path / "ours", **options)
    assert_alike(ours, stock)
    assert ours["heard"] == stock["heard"]
    assert ours["logs"] == [pytest.approx(log, rel=1e-4) for log in stock["logs"]]


def counting(total):
    """Tokens by a mask, in `get_batch_samples`. `total` makes the number of this worker's."""

    def subclass(kind):
        class Counting(kind):
            def get_batch_samples(self, *arguments):
                batches, _ = super().get_batch_samples(*arguments)
                own = sum(batch["attention_mask"][:, 2:].sum() for batch in batches)
                return batches, total(self.accelerator, own)

        return Counting

    def loss(*given, num_items_in_batch):
        return summed(*given) / (num_items_in_batch or 1)

    return {"subclass": subclass, "loss": loss}


def clamping(kind):
    """At a bound that the stock trainer's gradients stay within."""

    def make(**options):
        for parameter in options["model"].parameters():
            parameter.register_hook(lambda gradient: gradient.clamp(-2, 2))
        return kind(**options)

    return make


ON_TWO = {
    "own-count": counting(lambda accelerator, own: accelerator.gather(own).sum()),
    "clamped": {"subclass": clamping},
}


def beside_stock(folder):
    runs = {}
    for name, options in ON_TWO.items():
        stock = train(folder / f"stock-{name}", "still", stock=True, **options)
        with hosting.on_cluster(folder, f"hf-{name}"):
            runs[name] = train(folder / name, "still", **options), stock
    options = counting(lambda accelerator, own: 3 * accelerator.gather(own).sum())
    with hosting.on_cluster(folder, "hf-odd-count"), pytest.raises(InputError, match="this count"):
        train(folder / "odd", "still", **options)
    return runs


def test_on_two_workers_a_count_or_a_hook_of_its_own_gives_the_stock_weights(on_two_workers):
    for ours, stock in on_two_workers("hf-", [*ON_TWO, "odd-count"], beside_stock)[0].values():
        assert_alike(ours, stock)


def test_a_hook_that_changes_the_clipping_is_refused(tmp_path):
    with hosting.ticket(tmp_path), pytest.raises(InputError, match="changing max_grad_norm"):
        trainer, _ = build(
            tmp_path, after_step=lambda _: vars(trainer.args).update(max_grad_norm=9)
        )
        trainer.train()


def test_an_array_among_the_metrics_is_saved(tmp_path):
    trainer, _ = build(tmp_path)
    trainer.state.log_history.append({"by class": np.array([0.5, 1.0])})
    books = Books(trainer, resumes=False)
    books.load_state_dict(books.state_dict())
    assert trainer.state.log_history == [{"by class": [0.5, 1.0]}]


def test_an_interrupted_evaluation_that_uses_up_the_patience_ends_the_run(tmp_path, monkeypatch):
    single = {"gradient_accumulation_steps": 1, "cotune": {"pin": (32, 1)}}  # No stop in a step.
    stock, _ = build(tmp_path / "stock", "early", stock=True, **single)
    stock.train()

    class Interrupts(transformers.TrainerCallback):
        def on_prediction_step(self, args, state, control, **_):
            if state.global_step == stock.state.global_step:
                first.job.export(tmp_path / "export")
                raise hosting.Crash

    with hosting.ticket(tmp_path), suppress(hosting.Crash):
        first, _ = build(tmp_path / "ours", "early", **single)
        first.add_callback(Interrupts())
        first.train()
    monkeypatch.setenv("COTUNE_RESUME", str(tmp_path / "export"))
    second, _ = build(tmp_path / "ours", "early", **single)
    second.train()
    assert second.state.global_step == stock.state.global_step


@pytest.mark.parametrize(("strategy", "step"), [("steps", 3), ("epoch", 7)])
def test_an_evaluation_that_a_save_left_due_draws_as_in_an_unbroken_run(
    tmp_path, monkeypatch, strategy, step
):
    def interrupt(at):
        if at == step:
            first.job.export(tmp_path / "export")
            raise hosting.Crash

    stock = train(tmp_path / "stock", stock=True, eval_strategy=strategy)
    with hosting.ticket(tmp_path), suppress(hosting.Crash):
        first, _ = build(tmp_path / "ours", after_step=interrupt, eval_strategy=strategy)
        first.train()
    monkeypatch.setenv("COTUNE_RESUME", str(tmp_path / "export"))
    assert_alike(ours := train(tmp_path / "ours", eval_strategy=strategy), stock)
    assert [log["step"] for log in ours["logs"]] == [log["step"] for log in stock["logs"]]
    assert ours["logs"][0]["loss"] == pytest.approx(stock["logs"][0]["loss"], rel=1e-4)


class Ragged(torch.utils.data.IterableDataset):
    def __iter__(self):
        return iter(texts(15))


def on_a_ragged_stream(folder):
    options = {"case": "stream", "stream": Ragged, "subclass": ignoring_the_count, "max_steps": 1}
    options |= {"gradient_accumulation_steps": 3, "warmup_steps": 0}
    stock = train(folder / "stock", stock=True, **options)
    with hosting.on_cluster(folder, "hf-ragged"):
        return train(folder / "ours", cotune={"pin": (32, 3)}, **options), stock


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the job deals whole batches")
def test_a_streams_short_last_round_is_weighed_as_stock_does(on_two_workers):
    assert_alike(*on_two_workers("hf-", ["ragged"], on_a_ragged_stream)[0])


class OwnBatches:
    batch_size = 3

    def __init__(self, drop_last):
        self.drop_last = drop_last

    def __len__(self):
        return 7 - self.drop_last

    def __iter__(self):
        return (list(range(start, min(start + 3, 20))) for start in range(0, 3 * len(self), 3))


@pytest.mark.parametrize("drop_last", [False, True])
def test_a_batch_sampler_of_its_own_gives_each_worker_what_accelerate_would(drop_last):
    shards = [BatchSamplerShard(OwnBatches(drop_last), 4, rank) for rank in range(4)]
    prepared = SimpleNamespace(base_dataloader=DataLoader(range(20), batch_sampler=shards[0]))
    batches = list(unprepare(prepared)[0].batch_sampler)
    assert [batches[rank::4] for rank in range(4)] == list(map(list, shards))
