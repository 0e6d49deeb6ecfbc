"""`cotune.transformers.Trainer` beside the stock one."""

import importlib
import json
import os
import sys
from collections import Counter
from functools import partial
from unittest.mock import patch

import numpy as np
import peft
import pytest
import safetensors.torch
import torch
import transformers
from torch.nn.functional import cross_entropy
from transformers.integrations import TensorBoardCallback

from cotune.core.errors import CotuneError, InputError
from cotune.transformers import Seq2SeqTrainer, Trainer
from cotune.transformers.trainer_state import SavedTrainerState
from tests.pytorch import hosting
from tests.pytorch.hosting import on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import weights

GPT2 = {"n_layer": 1, "n_head": 2, "n_embd": 16, "n_positions": 16, "vocab_size": 32}
GPT2 |= {"bos_token_id": 0, "eos_token_id": 0, "pad_token_id": 0}
ARGUMENTS = {
    "use_cpu": True,
    "disable_tqdm": True,
    "per_device_train_batch_size": 3,
    "gradient_accumulation_steps": 2,
    "num_train_epochs": 2,
    # Adam would hide a gradient of the wrong size.
    "optim": "sgd",
    "learning_rate": 0.3,
    "warmup_steps": 2,
    "max_grad_norm": 1.5,
    "logging_steps": 3,
    "eval_strategy": "steps",
    "eval_steps": 3,
    "save_steps": 3,
}
CHECKPOINTING = "activation_checkpointing"
if not hasattr(transformers.TrainingArguments, CHECKPOINTING):
    CHECKPOINTING = "gradient_checkpointing"
CASES = {
    "tokens": {"include_num_input_tokens_seen": "non_padding"},
    "lora": {CHECKPOINTING: True, "optim": "adamw_torch", "learning_rate": 0.01},
    "bf16": {"bf16": True, "dataloader_drop_last": True, "num_train_epochs": 1.5},
    "classes": {"eval_strategy": "epoch", "lr_scheduler_type": "reduce_lr_on_plateau"}
    | {"lr_scheduler_kwargs": {"patience": 0, "threshold": 0.9}, "num_train_epochs": 3},
    "seq2seq": {"predict_with_generate": True, "max_steps": 4},
    "still": {"include_num_input_tokens_seen": "all"},
    "stream": {"max_steps": 5},
    "early": {"load_best_model_at_end": True, "num_train_epochs": 5},
}
LOCAL = "tokens", "classes", "early"
LONG = {"max_steps": 60, "eval_steps": 7, "save_steps": 7, "logging_steps": 7}


def texts(count, classes=False):
    draws = torch.Generator().manual_seed(count)
    rows = []
    for _ in range(count):
        tokens = torch.randint(1, 32, (12,), generator=draws)
        mask = torch.arange(12) < torch.randint(3, 12, (), generator=draws)
        labels = tokens[0] % 2 if classes else tokens.masked_fill(~mask, -100)
        rows.append({"input_ids": tokens * mask, "attention_mask": mask.long(), "labels": labels})
    return rows


class Stream(torch.utils.data.IterableDataset):
    def __iter__(self):
        return iter(texts(36))


def model_for(case):
    transformers.set_seed(0)
    if case == "seq2seq":
        sizes = {"d_model": 16, "d_kv": 8, "d_ff": 16, "num_layers": 1, "num_heads": 2}
        config = transformers.T5Config(vocab_size=32, decoder_start_token_id=0, **sizes)
        return transformers.T5ForConditionalGeneration(config)
    if case == "classes":
        return transformers.GPT2ForSequenceClassification(transformers.GPT2Config(**GPT2))
    # Dropout draws other numbers if a stream is opened in another way, or batches change ranks.
    still = {
        f"{part}_pdrop": 0.0 for part in ("resid", "embd", "attn") if case in ("stream", "still")
    }
    model = transformers.GPT2LMHeadModel(transformers.GPT2Config(**GPT2, **still))
    if case == "lora":
        lora = peft.LoraConfig(task_type="CAUSAL_LM", fan_in_fan_out=True)
        return peft.get_peft_model(model, lora)
    return model


class Listener(transformers.TrainerCallback):
    def __init__(self, after_step):
        self.heard, self.after_step = Counter(), after_step
        self.updated_to = []
        events = "epoch_begin epoch_end step_begin substep_end evaluate save"
        for event in events.split():
            setattr(self, f"on_{event}", lambda *_, event=event, **__: self.heard.update([event]))

    def on_optimizer_step(self, args, state, control, model, **_):
        self.heard["optimizer_step"] += 1
        self.updated_to.append(weights(model).sum())

    def on_step_end(self, args, state, control, **_):
        self.heard["step_end"] += 1
        self.after_step(state.global_step)


class Board(TensorBoardCallback):
    """Stands in for the writer too."""

    def __init__(self):
        self.tb_writer, self.scalars = self, {}

    def add_scalar(self, name, value, step):
        self.scalars.setdefault(name, {})[step] = value

    def on_train_begin(self, *_, **__):
        pass

    on_train_end = flush = on_train_begin


def build(output, case="tokens", stock=False, after_step=int, cotune=None, **arguments):
    masked, subclass = arguments.pop("masked", ()), arguments.pop("subclass", None)
    stream, loss = arguments.pop("stream", Stream), arguments.pop("loss", None)
    kind, settings = transformers.Trainer if stock else Trainer, transformers.TrainingArguments
    if case == "seq2seq":
        kind = transformers.Seq2SeqTrainer if stock else Seq2SeqTrainer
        settings = transformers.Seq2SeqTrainingArguments
    listener = Listener(after_step)
    rows = texts(40, case == "classes")
    for number in masked:
        rows[number]["labels"].fill_(-100)
    trainer = (subclass(kind) if subclass else kind)(
        model=model_for(case),
        args=settings(str(output), **ARGUMENTS | CASES[case] | arguments),
        train_dataset=stream() if case == "stream" else rows,
        compute_loss_func=loss,
        eval_dataset=texts(7, case == "classes"),
        callbacks=[listener] + [transformers.EarlyStoppingCallback(2, 9.0)] * (case == "early"),
        **{} if stock else {"cotune": cotune or {"pin": (32, 2)}},
    )
    return trainer, listener.heard


def train(output, *case, resume=None, **options):
    trainer, heard = build(output, *case, **options)
    trainer.add_callback(board := Board())
    trainer.train(resume)
    kept = "step", "epoch", "loss", "eval_loss", "learning_rate", "grad_norm"
    logs = [{k: v for k, v in log.items() if k in kept} for log in trainer.state.log_history]
    return {
        "weights": weights(trainer.model),
        "heard": heard,
        "updated to": trainer.pop_callback(Listener).updated_to,
        "logs": logs,
        "board": board.scalars,
        "tokens": trainer.state.num_input_tokens_seen,
        "saved": sorted(int(path.name.partition("-")[2]) for path in output.glob("checkpoint-*")),
        "outcome": getattr(trainer, "job", None) and trainer.job.outcome,
    }


def beside_stock(cases, folder):
    runs = {}
    for case in cases:
        runs[f"stock {case}"] = train(folder / f"stock-{case}", case, stock=True)
        with on_cluster(folder, f"hf-{case}"):
            runs[case] = train(folder / case, case)
    return runs


def resumed_and_streamed(folder):
    runs = {f"stock {case}": train(folder / f"stock-{case}", case, stock=True) for case in LOCAL}
    with on_cluster(folder, "hf-resumed"):
        runs["resumed"] = train(folder / "resumed", resume=folder / "stock-tokens/checkpoint-6")
    for case in LOCAL:
        with on_cluster(folder, f"hf-local-{case}"):
            runs[f"local {case}"] = train(
                folder / f"local-{case}", case, cotune={"pin": (32, 2, 2)}
            )
    return runs


def unevenly(folder):
    runs = {"stock still": train(folder / "stock-still", "still", stock=True)}
    runs["uneven"] = hosting.uneven(folder, "hf-uneven", lambda output: train(output, "still"))
    runs["resized"] = hosting.resized(
        folder, "hf-resized", lambda output: train(output, "still", cotune=hosting.RESIZING)
    )
    return runs


def through(change, folder):
    def run(name, hook, options):
        return train(folder / name, after_step=hook, cotune=options, **LONG)

    stock = train(folder / "stock", stock=True, **LONG)
    make = {"restarted": hosting.restarted, "changed": partial(hosting.changed, accumulation=8)}
    return {"stock": stock, change: make[change](folder, f"hf-{change}", run)}


def summed(outputs, labels):
    logits = outputs.logits[:, :-1].flatten(0, 1)
    return cross_entropy(logits, labels[:, 1:].flatten(), reduction="sum")


def guarded(outputs, labels, num_items_in_batch):
    if (labels == -100).all():
        return 0 * outputs.logits.sum()
    return summed(outputs, labels) / max(1, int(num_items_in_batch))


def with_penalty(outputs, labels, num_items_in_batch):
    return summed(outputs, labels) / num_items_in_batch + outputs.logits.square().mean()


class Unseeded(Stream):
    def __iter__(self):
        return iter(texts(36 + int(os.environ["RANK"])))


IN_ORDER = {"train_sampling_strategy": "sequential", "num_train_epochs": 1}
ODD = {
    # Rank 0's first micro-batch has no label.
    "guarded": {"loss": guarded, "masked": range(3), **IN_ORDER},
    # Nor has the second step, on any rank.
    "masked": {"masked": range(12, 24), "logging_steps": 1, **IN_ORDER},
    "penalty": {"loss": with_penalty, "average_tokens_across_devices": False},
}
REFUSED = {
    "num_items_in_batch": {"loss": with_penalty},
    "different orders": {"case": "stream", "stream": Unseeded},
}


def odd_losses_and_data(folder):
    runs = {}
    for name, options in ODD.items():
        runs[f"stock {name}"] = train(folder / f"stock-{name}", stock=True, **options)
        with on_cluster(folder, f"hf-{name}"):
            runs[name] = train(folder / name, **options)
    for number, (words, options) in enumerate(REFUSED.items()):
        trainer, heard = build(folder / "refused", **options)
        with on_cluster(folder, f"hf-refused-{number}"), pytest.raises(CotuneError, match=words):
            trainer.train()
        assert not heard["optimizer_step"]
    return runs


def assert_alike(ours, stock, tolerance=1e-5):
    np.testing.assert_allclose(ours["weights"], stock["weights"], atol=tolerance)
    assert ours["tokens"] == stock["tokens"]


EXPORTED = "tokens", "lora"


@pytest.mark.parametrize("case", [case for case in CASES if case not in EXPORTED])
def test_on_two_workers_it_equals_the_stock_trainer(on_two_workers, case):
    ranks = on_two_workers("hf-", [case], partial(beside_stock, [case]))
    check_weights_events_and_logs_are_the_stock_trainers(ranks, case)


def test_on_two_workers_an_export_holds_the_stock_weights(on_two_workers, cotune, tmp_path):
    ranks = on_two_workers("hf-", EXPORTED, partial(beside_stock, EXPORTED))
    for case in EXPORTED:
        check_weights_events_and_logs_are_the_stock_trainers(ranks, case)
        check_plain_pytorch_loads_an_export_with_tied_weights(ranks, cotune, tmp_path, case)
    check_an_export_resumes_with_the_cluster_switched_off(ranks, tmp_path)


def test_on_two_workers_it_resumes_and_streams(on_two_workers, tmp_path):
    jobs = "resumed", *(f"local-{case}" for case in LOCAL)
    ranks = on_two_workers("hf-", jobs, resumed_and_streamed)
    check_it_resumes_from_a_stock_checkpoint_in_mid_epoch(ranks)
    check_streaming_keeps_the_events_and_saves_what_the_pods_agree_on(ranks, tmp_path / "runs")


def test_on_two_workers_unevenly(on_two_workers):
    check_uneven_workers_give_the_stock_weights(
        on_two_workers("hf-", ["uneven", "resized"], unevenly)
    )


def test_on_two_workers_through_a_restart(on_two_workers):
    ranks = on_two_workers("hf-", ["restarted"], partial(through, "restarted"))
    check_a_restart_goes_on_from_the_clusters_checkpoint(ranks)


def test_on_two_workers_through_a_change(on_two_workers):
    ranks = on_two_workers("hf-", ["changed"], partial(through, "changed"))
    check_a_larger_accumulation_keeps_the_owners_steps_and_misses_no_evaluation(ranks)


def test_on_two_workers_with_odd_losses_and_data(on_two_workers):
    ranks = on_two_workers("hf-", (*ODD, "refused-0", "refused-1"), odd_losses_and_data)
    for case in ODD:
        check_weights_events_and_logs_are_the_stock_trainers(ranks, case)


def check_weights_events_and_logs_are_the_stock_trainers(ranks, case):
    for runs in ranks:
        ours, stock = runs[case], runs[f"stock {case}"]
        tolerance = 2e-3 if case == "bf16" else 1e-5
        assert_alike(ours, stock, tolerance)
        assert np.abs(ours["weights"] - weights(model_for(case))).max() > 10 * tolerance
        assert (ours["outcome"], ours["heard"]) == ("finished", stock["heard"])
        logs = [pytest.approx(log, rel=10 * tolerance, nan_ok=True) for log in stock["logs"]]
        assert ours["logs"] == logs
    board = ranks[0][case]["board"]
    assert board["train/cotune/bits"] == dict.fromkeys(board["train/loss"], 32)
    assert board["train/cotune/waiting_s"]
    assert ranks[0][case]["saved"] == ranks[0][f"stock {case}"]["saved"] != []
    assert (ranks[0][case]["weights"] == ranks[1][case]["weights"]).all()


def check_it_resumes_from_a_stock_checkpoint_in_mid_epoch(ranks):
    assert ranks[0]["resumed"]["heard"]["step_end"] == 2
    assert_alike(ranks[0]["resumed"], ranks[0]["stock tokens"])


def check_streaming_keeps_the_events_and_saves_what_the_pods_agree_on(ranks, folder):
    for case in LOCAL:
        ours, stock = ranks[0][f"local {case}"], ranks[0][f"stock {case}"]
        assert (ours["heard"], ours["saved"]) == (stock["heard"], stock["saved"])
        assert (ours["weights"] == ranks[1][f"local {case}"]["weights"]).all()
        assert ours["updated to"] == ranks[1][f"local {case}"]["updated to"] != []
    last = transformers.GPT2LMHeadModel.from_pretrained(folder / "local-tokens/checkpoint-8")
    assert (weights(last) == ranks[0]["local tokens"]["weights"]).all()


def check_uneven_workers_give_the_stock_weights(ranks):
    ours, stock = ranks[0]["uneven"], ranks[0]["stock still"]
    assert_alike(ours, stock)
    assert ours["saved"] == stock["saved"]
    assert ours["heard"]["substep_end"] > ranks[1]["uneven"]["heard"]["substep_end"]
    assert ours["heard"]["evaluate"] == stock["heard"]["evaluate"]
    assert_alike(resized := ranks[0]["resized"], stock)
    assert resized["heard"] == stock["heard"]
    assert max(resized["sizes"]) > max(ranks[1]["resized"]["sizes"])


def check_a_restart_goes_on_from_the_clusters_checkpoint(ranks):
    ours, stock = ranks[0]["restarted"], ranks[0]["stock"]
    assert ours["heard"]["step_end"] == 60 - hosting.SAVED_STEP
    assert_alike(ours, stock, 1e-4)
    assert [log["step"] for log in ours["logs"]] == [log["step"] for log in stock["logs"]]


def check_a_larger_accumulation_keeps_the_owners_steps_and_misses_no_evaluation(ranks):
    ours, stock = ranks[0]["changed"], ranks[0]["stock"]
    assert ours["heard"]["optimizer_step"] < 60 == ours["heard"]["step_end"]
    for event in ("step_begin", "epoch_begin", "epoch_end"):
        assert ours["heard"][event] == stock["heard"][event]
    for due in stock["saved"]:
        assert any(due <= step < due + 4 for step in ours["saved"])
        assert any(due <= log["step"] < due + 4 for log in ours["logs"] if "eval_loss" in log)
    assert ours["tokens"] == stock["tokens"]


def check_plain_pytorch_loads_an_export_with_tied_weights(ranks, cotune, tmp_path, case):
    cotune("export", f"hf-{case}", tmp_path / case)
    cotune("export", f"hf-{case}", alone := tmp_path / f"{case} alone", "--weights-only")
    files = {it.name for it in (tmp_path / case).iterdir() if it.suffix != ".shard"}
    assert {it.name for it in alone.iterdir()} == files
    model = type(model_for("tokens" if case == "lora" else case)).from_pretrained(alone)
    assert (weights(model) == ranks[0][case]["weights"]).all()
    if case != "lora":
        model = model_for(case)
        model.load_state_dict(safetensors.torch.load_file(tmp_path / case / "model.safetensors"))
        assert (weights(model) == ranks[0][case]["weights"]).all()


def check_an_export_resumes_with_the_cluster_switched_off(ranks, tmp_path):
    launcher = Launcher(tmp_path, "ddp")
    launcher.environment["COTUNE_RESUME"] = tmp_path / "lora"
    ours, _ = launcher.run(train, tmp_path, "lora")
    assert ours["heard"]["step_end"] == 0
    assert (ours["weights"] == ranks[0]["lora"]["weights"]).all()


def test_with_no_ticket_it_is_the_stock_trainer(tmp_path):
    ours, stock = train(tmp_path / "ours"), train(tmp_path / "stock", stock=True)
    assert ours["outcome"] is None
    assert_alike(ours, stock, 0)


def test_an_aborted_step_takes_the_trainer_back_an_epoch(tmp_path):
    stock = train(tmp_path / "stock", "early", stock=True)
    with hosting.ticket(tmp_path), hosting.aborting(saves_before=5, aborts=9):
        ours = train(tmp_path / "ours", "early")
    assert ours["heard"]["step_end"] == stock["heard"]["step_end"] + 4
    assert_alike(ours, stock)
    assert [log["step"] for log in ours["logs"]] == [log["step"] for log in stock["logs"]]


def test_the_notes_in_a_checkpoint_of_format_1_are_taken_up(tmp_path):
    trainer, _ = build(tmp_path, "early")
    state = {"epoch": 1.5, "global_step": 9, "num_input_tokens_seen": 0, "best_metric": 2.0}
    callbacks = {"0 EarlyStoppingCallback": {"early_stopping_patience_counter": 1}}
    trainer_state = SavedTrainerState(trainer, resumes=False)
    trainer_state.load_state_dict({"json": json.dumps([state, callbacks, True, 1])})
    stopping = trainer.pop_callback(transformers.EarlyStoppingCallback)
    assert (trainer.state.global_step, stopping.early_stopping_patience_counter) == (9, 1)
    assert (trainer_state.stops, trainer_state.open_epoch) == (False, 1)


@pytest.mark.parametrize("version", ["4.57.6", "5.4.0", "6.0.0"])
def test_an_untested_version_is_refused(version, monkeypatch):
    monkeypatch.setattr("importlib.metadata.version", lambda _: version)
    with pytest.raises(InputError, match=f"transformers {version}: pip install"):
        importlib.reload(sys.modules["cotune.transformers"])


def overriding(name):
    return lambda kind: type("Theirs", (kind,), {name: lambda *_: None})


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("FSDP", {"fsdp": True}),
        ("auto_find_batch_size", {"auto_find_batch_size": True}),
        ("split_batches", {"accelerator_config": {"split_batches": True}}),
        ("would ignore it", {"stock": True}),
        ("_clip_grad_norm", {"subclass": overriding("_clip_grad_norm")}),
        ("_load_rng_state", {"subclass": overriding("_load_rng_state")}),
    ],
)
def test_what_cannot_work_is_refused_by_name(tmp_path, name, options):
    with hosting.ticket(tmp_path), pytest.raises(InputError, match=name):
        train(tmp_path, **options)


def test_a_trainer_that_does_not_know_of_the_other_workers_is_refused(tmp_path):
    trainer, _ = build(tmp_path)
    launched = patch.dict(os.environ, RANK="0", WORLD_SIZE="2")
    with hosting.ticket(tmp_path), launched, pytest.raises(InputError, match="use_cpu"):
        trainer.train()
