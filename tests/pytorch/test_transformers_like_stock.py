"""Ordinary Hugging Face scripts end as under the stock trainer, or are refused by name."""

from contextlib import suppress
from functools import partial
from itertools import count
from types import SimpleNamespace

import numpy as np
import pytest
import torch
import transformers
from accelerate.data_loader import BatchSamplerShard
from torch.utils.data import DataLoader

from cotune.accelerate.data import unprepare
from cotune.core.errors import CotuneError, InputError
from cotune.transformers.counts import Counts
from cotune.transformers.trainer_state import SavedTrainerState
from tests.pytorch import hosting
from tests.pytorch.hooks.hugging_face import Breaking
from tests.pytorch.launching import Launcher
from tests.pytorch.test_trainer_relaunches import Counting
from tests.pytorch.test_transformers import CHECKPOINTING, assert_alike, build, summed, texts, train
from tests.pytorch.toys import weights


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


class Staged(list):
    """On several workers, accelerate tells it no epoch."""

    def set_epoch(self, epoch):
        self.reverse()


def counting_epochs(kind):
    return type("Sampling", (kind,), {"_get_train_sampler": lambda *_: Counting()})


def staged(kind):
    return lambda **parts: kind(**parts | {"train_dataset": Staged(parts["train_dataset"])})


ON_TWO = {
    "staged": {"subclass": staged},
    "own-count": counting(lambda accelerator, own: accelerator.gather(own).sum()),
    "clamped": {"subclass": clamping},
}


def beside_stock(folder):
    runs = {}
    for name, options in ON_TWO.items():
        stock = train(folder / f"stock-{name}", "still", stock=True, **options)
        with hosting.on_cluster(folder, f"hf-{name}"):
            runs[name] = train(folder / name, "still", **options), stock
    stock = train(folder / "stock-counts", "still", stock=True, subclass=counting_epochs)
    with hosting.on_cluster(folder, "hf-counts"):
        first, _ = build(folder / "counts", "still", subclass=counting_epochs)
        first.add_callback(Breaking("pause", 4))
        first.train()
    with hosting.on_cluster(folder, "hf-counts"):
        runs["counts"] = train(folder / "counts", "still", subclass=counting_epochs), stock
    options = counting(lambda accelerator, own: 3 * accelerator.gather(own).sum())
    with hosting.on_cluster(folder, "hf-odd-count"), pytest.raises(InputError, match="this count"):
        train(folder / "odd", "still", **options)
    return runs


def test_on_two_workers_a_count_or_a_hook_of_its_own_gives_the_stock_weights(on_two_workers):
    for ours, stock in on_two_workers("hf-", [*ON_TWO, "counts", "odd-count"], beside_stock)[
        0
    ].values():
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
    trainer_state = SavedTrainerState(trainer, resumes=False)
    trainer_state.load_state_dict(trainer_state.state_dict())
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
    def __init__(self, rows):
        self.rows = rows

    def __iter__(self):
        return iter(texts(self.rows))


def ragged(rows, **options):
    stream = {"case": "stream", "stream": partial(Ragged, rows), "max_steps": 3}
    return stream | {"gradient_accumulation_steps": 3, "warmup_steps": 0} | options


# A round is two batches of three rows.
DISPATCHED = {
    "one-batch": ragged(15, subclass=ignoring_the_count),
    "one-row": ragged(13),
    "even": ragged(16, subclass=ignoring_the_count),
    "short-batch": ragged(17),
    "indexed": {
        "case": "still",
        "per_device_train_batch_size": 7,
        "train_sampling_strategy": "sequential",
        "accelerator_config": {"dispatch_batches": True},
        "subclass": ignoring_the_count,
    },
}


def dispatched(folder):
    runs = []
    for name, options in DISPATCHED.items():
        stock = train(folder / f"stock-{name}", stock=True, **options)
        pin = {"pin": (32, options.get("gradient_accumulation_steps", 2))}
        with hosting.on_cluster(folder, f"hf-{name}"):
            runs.append((train(folder / name, cotune=pin, **options), stock))
    return runs


def test_a_streams_short_last_round_is_shared_as_stock_does(on_two_workers):
    for runs in on_two_workers("hf-", DISPATCHED, dispatched):
        for ours, stock in runs:
            assert_alike(ours, stock)
            assert ours["heard"] == stock["heard"]


class Penalty(torch.autograd.Function):
    """As the routers of some mixtures of experts add theirs."""

    @staticmethod
    def forward(context, values, size):
        context.size = size
        return values.clone()

    @staticmethod
    def backward(context, gradient):
        return gradient + context.size, None


def hooked(values, size):
    if values.requires_grad:
        values.register_hook(lambda gradient: gradient + size)
    return values


def penalised(add, size, **options):
    def subclass(kind):
        def make(**parts):
            layer = parts["model"].transformer.h[0].ln_2
            layer.register_forward_hook(lambda _, __, values: add(values, size))
            return kind(**parts)

        return make

    return {"subclass": subclass, **options}


def with_buffer(change):
    def subclass(kind):
        def make(**parts):
            model = parts["model"]
            model.register_buffer("seen", torch.zeros(()))
            model.lm_head.register_forward_hook(lambda _, __, out: change(model.seen, out.detach()))
            return kind(**parts)

        return make

    # Rank 0 would wait in the count's gather for a rank that has refused, and here does not exit.
    uncounted = {"include_num_input_tokens_seen": "no"}
    return {"subclass": subclass, "ddp_broadcast_buffers": False, **uncounted}


def counts_passes(seen, _):
    seen += 1


def sums_outputs(seen, outputs):
    seen += outputs.sum()


def from_the_fifth_pass(values, passes):
    return Penalty.apply(values, 1e-3) if values.requires_grad and next(passes) > 4 else values


def later(kind):
    return penalised(from_the_fifth_pass, count(1))["subclass"](kind)


REENTRANT = {CHECKPOINTING: True, f"{CHECKPOINTING}_kwargs": {"use_reentrant": True}}
FOLLOWED = {
    "own-counts": penalised(Penalty.apply, 1e-3, average_tokens_across_devices=False),
    "by-function": penalised(Penalty.apply, 1e-3, masked=[7], per_device_train_batch_size=1),
    "by-hook": penalised(hooked, 1e-3),
    "checkpointed": penalised(Penalty.apply, 1e-3, **REENTRANT),
    "later": {"subclass": later},
    "like-buffers": with_buffer(counts_passes),
}
REFUSED = {"own-buffers": ("ddp_broadcast_buffers=False", with_buffer(sums_outputs))}


def followed_or_refused(folder):
    runs = []
    for name, options in FOLLOWED.items():
        stock = train(folder / f"stock-{name}", stock=True, **options)
        with hosting.on_cluster(folder, f"hf-{name}"):
            runs.append((train(folder / name, **options), stock))
    for name, (words, options) in REFUSED.items():
        with hosting.on_cluster(folder, f"hf-{name}"), pytest.raises(CotuneError, match=words):
            train(folder / name, **options)
    return runs


def test_a_gradient_or_a_buffer_of_a_workers_own_is_followed_or_refused(on_two_workers):
    for ours, stock in on_two_workers("hf-", [*FOLLOWED, *REFUSED], followed_or_refused)[0]:
        assert_alike(ours, stock)


def asks_alone(_):
    torch.distributed.init_process_group("gloo")
    counts, rank, totals = Counts(), torch.distributed.get_rank(), []
    counts.begin(0)
    for labels in [[3.0, 5.0], [4.0]][rank]:
        counts.post(labels)
        totals.append(counts.total(bool))
    counts.end()
    torch.distributed.barrier()
    if rank == 0:
        counts.begin(1)
        counts.post(2.0)
        totals.append(counts.total(iter([False, False, True]).__next__))
    torch.distributed.barrier()
    return totals


def test_no_rank_waits_for_a_count_that_will_not_come(tmp_path):
    assert Launcher(tmp_path, "ddp").run(asks_alone, None) == [[7, 5, None], [7]]


def test_a_micro_batch_with_no_backward_pass_weighs_as_under_stock(tmp_path):
    def subclass(kind):
        class Skipping(kind):
            def training_step(self, model, inputs, *others):
                if inputs["input_ids"].sum() % 3:
                    return super().training_step(model, inputs, *others)
                return torch.zeros(())

        return Skipping

    stock = train(tmp_path / "stock", stock=True, subclass=subclass)
    with hosting.ticket(tmp_path):
        assert_alike(train(tmp_path / "ours", subclass=subclass), stock)


def test_clipping_by_a_parameter_that_the_optimizer_lacks_is_refused(tmp_path):
    def run(stock=False, **options):
        trainer, _ = build(tmp_path, stock=stock, **options)
        trainer.optimizer = torch.optim.SGD(trainer.model.transformer.h.parameters(), lr=0.3)
        trainer.train()
        return pytest.approx(weights(trainer.model).tolist(), abs=1e-5)

    stock = run(stock=True, max_grad_norm=0)
    with hosting.ticket(tmp_path):
        assert run(max_grad_norm=0).expected == stock
        with pytest.raises(InputError, match="that the optimizer lacks"):
            run()


def test_an_epoch_that_is_ended_between_micro_batches_is_refused(tmp_path):
    class Cutting(transformers.TrainerCallback):
        def on_substep_end(self, args, state, control, **_):
            control.should_epoch_stop = True

    with hosting.ticket(tmp_path), pytest.raises(InputError, match="should_epoch_stop"):
        trainer, _ = build(tmp_path)
        trainer.add_callback(Cutting())
        trainer.train()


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
