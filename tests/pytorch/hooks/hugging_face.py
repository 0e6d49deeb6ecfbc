"""A Hugging Face script drawn from a seed, launched twice under each trainer.

The stock trainer's second launch resumes from a checkpoint of the step at which ours did.
"""

import random
import signal
from contextlib import suppress

import torch
import transformers
from transformers.trainer_callback import ExportableState
from transformers.trainer_utils import get_last_checkpoint

from cotune.transformers import Trainer
from tests.pytorch.hooks import traces
from tests.pytorch.hooks.traces import assert_same, gradient_norm, names, preempt, weight_sum
from tests.pytorch.hosting import Crash, on_cluster
from tests.pytorch.test_holding import Average, averaging
from tests.pytorch.test_transformers import model_for, summed, texts

HOOKS = [name for name in vars(transformers.TrainerCallback) if name.startswith("on_")]
LOGGED = "loss", "eval_loss", "learning_rate", "grad_norm", "train_loss", "total_flos"


LOSSES = {
    "the model's": None,
    "by the tensor": lambda *a, num_items_in_batch: summed(*a) / num_items_in_batch,
    "by its number": lambda *a, num_items_in_batch: summed(*a) / int(num_items_in_batch),
    "only reads it": lambda *a, num_items_in_batch: summed(*a) / (50 + 0 * int(num_items_in_batch)),
    "ignores it": lambda *a, num_items_in_batch: summed(*a) / 50,
}


def draw(seed):
    draws = random.Random(seed)
    pick = draws.choice
    evaluation, every = pick(["no", "steps", "epoch"]), pick([2, 3])
    arguments = {
        "gradient_accumulation_steps": pick([1, 2, 3]),
        "optim": pick(["sgd", "adamw_torch"]),
        "adam_epsilon": 1e-3,  # Or it would make much of the rounding in a gradient of 0.
        "learning_rate": 0.05,
        "max_grad_norm": pick([0, 0.5]),
        "lr_scheduler_type": pick(["linear", "cosine"]),
        "warmup_steps": pick([0, 2]),
        "logging_strategy": pick(["steps", "epoch"]),
        "logging_steps": pick([1, 2, 5]),
        "eval_strategy": evaluation,
        "eval_steps": every,
        "eval_on_start": evaluation != "no" and pick([False, True]),
        "save_strategy": pick(["no", "steps", "epoch"]),
        "save_steps": every,
        "average_tokens_across_devices": pick([True, True, False]),
        "restore_callback_states_from_checkpoint": pick([False, True]),
        **pick([{"num_train_epochs": 3}, {"num_train_epochs": 2.5}, {"max_steps": 9}]),
    }
    patience = evaluation != "no" and pick([0, 0, 2])
    if patience:
        arguments |= {"load_best_model_at_end": True, "save_strategy": evaluation}
    script = {
        "arguments": arguments,
        "patience": patience,
        "rows": pick([20, 27]),
        "loss": pick(list(LOSSES)),
        "break": ["pause", "signal", "none"][seed % 3],
        "at": draws.randint(1, 4),
        "asks_to_resume": pick([False, True]),
    } | traces.later_draws(seed, draws)
    script["averages"] = bool(script["where"])  # No checkpoint of the stock trainer holds one.
    if script["where"]:
        script["patience"], arguments["load_best_model_at_end"] = 0, False
        arguments |= {"eval_strategy": "steps", "eval_on_start": False}
        arguments |= {"max_steps": -1, "num_train_epochs": 3}
    if script["where"] == "another size":  # Each token must weigh the same in any micro-batch.
        arguments |= {"gradient_accumulation_steps": 2, "average_tokens_across_devices": True}
        script |= {"rows": 24, "loss": "the model's"}
    elif "unlabelled rows" in script["troubles"]:
        arguments["per_device_train_batch_size"] = 1
    arguments["dataloader_num_workers"] = int("loader processes" in script["troubles"])
    return script


class Counting(transformers.TrainerCallback, ExportableState):
    def __init__(self, steps=0):
        self.steps, self.evaluations = steps, 0

    def on_step_end(self, *_, **__):
        self.steps += 1

    def on_evaluate(self, *_, **__):
        self.evaluations += 1

    def state(self):
        return {"args": {"steps": self.steps}, "attributes": {"evaluations": self.evaluations}}


class Recorder(transformers.TrainerCallback):
    def __init__(self, trace):
        self.trace = trace
        for hook in HOOKS:
            setattr(self, hook, lambda *given, hook=hook, **parts: self.note(hook, *given, **parts))

    def note(self, hook, args, state, control, model, optimizer, logs=None, **_):
        if hook == "on_init_end":
            return
        kept = "global_step", "epoch", "best_metric", "best_global_step", "max_steps"
        facts = {name: getattr(state, name) for name in kept}
        facts |= {"logs": len(state.log_history), "rate": optimizer.param_groups[0]["lr"]}
        facts |= {"weights": weight_sum(model)} | {key: (logs or {}).get(key) for key in LOGGED}
        if hook == "on_step_end":
            facts |= vars(control)
        if hook == "on_pre_optimizer_step":
            facts["gradient"] = gradient_norm(model)
        for callback in self.trainer.callback_handler.callbacks:
            if isinstance(callback, ExportableState):
                facts |= callback.state()["args"] | callback.state()["attributes"]
        self.trace.append((hook, facts))


class Breaking(transformers.TrainerCallback):
    def __init__(self, how, at):
        self.how, self.at = how, at

    def on_step_end(self, args, state, control, **_):
        if state.global_step == self.at and self.how == "pause":
            control.should_save = control.should_training_stop = True
        if state.global_step == self.at and self.how == "signal":
            preempt()

    def on_step_begin(self, args, state, control, **_):
        if state.global_step == self.at and self.how == "crash":
            raise Crash


class Stalling(transformers.TrainerCallback):
    def __init__(self, where, victims):
        self.where, self.victims = where, victims
        traces.make_group_for_stall()

    def on_prediction_step(self, args, state, control, **_):
        if self.where == "in a validation" and state.global_step:
            traces.stall(self.victims)

    def on_epoch_begin(self, args, state, control, **_):
        if self.where == "in a hook" and state.global_step:
            traces.stall(self.victims)


class Updating(transformers.TrainerCallback):
    def __init__(self, average):
        self.on_step_end = lambda *_, **__: average.update()


class Shrinking(transformers.TrainerCallback):
    def on_epoch_begin(self, args, state, control, model, optimizer, **_):
        traces.shrink(model, optimizer)


class Stock(transformers.Trainer):
    """It also saves, unheard, after each step and each whole epoch, as the cluster may."""

    def _maybe_log_save_evaluate(self, *arguments, **options):
        super()._maybe_log_save_evaluate(*arguments, **options)
        step, state = self.state.global_step, self.state
        if step == self.hands_over_at and (not self.handover or state.epoch % 1 == 0):
            folder, self.args.output_dir = self.args.output_dir, f"{self.args.output_dir}-handover"
            best, self.handover = state.best_model_checkpoint, self.args.output_dir
            strategy, self.args.save_strategy = self.args.save_strategy, "no"
            self._save_checkpoint(self.model, None)
            self.args.output_dir, self.args.save_strategy = folder, strategy
            assert state.best_model_checkpoint == best


def launch(script, output, stock, how=None, at=None, resume=None, hands_over_at=None, **more):
    trace = []
    recorder = Recorder(trace)
    stalls = how == "signal" and script["where"]
    breaking = Stalling(script["where"], script["victims"]) if stalls else Breaking(how, at)
    callbacks, rows = [recorder, breaking, Counting()], texts(script["rows"])
    if "unlabelled rows" in script["troubles"]:
        rows[7]["labels"].fill_(-100)
    if script["patience"]:
        callbacks.append(transformers.EarlyStoppingCallback(script["patience"], 9.0))
    arguments = {"use_cpu": True, "disable_tqdm": True, "per_device_train_batch_size": 2}
    arguments |= script["arguments"] | more
    pin = {"pin": (32, arguments["gradient_accumulation_steps"])}
    kind, model = Stock if stock else Trainer, model_for("still")
    if script["averages"]:
        pin["shared"] = {"average": (average := Average(model))}
        kind, callbacks = averaging(kind, average), [*callbacks, Updating(average)]
    if script["where"] == "in a hook":
        callbacks.insert(1, Shrinking())
    recorder.trainer = trainer = kind(
        model=model,
        args=transformers.TrainingArguments(str(output), **arguments),
        train_dataset=rows,
        eval_dataset=texts(4),
        callbacks=callbacks,
        compute_loss_func=LOSSES[script["loss"]] and _also_for_evaluation(LOSSES[script["loss"]]),
        **{} if stock else {"cotune": pin},
    )
    trainer.hands_over_at, trainer.handover = hands_over_at, None
    before = signal.signal(signal.SIGTERM, _crash)
    with suppress(Crash):
        trainer.train(resume)
    signal.signal(signal.SIGTERM, before)
    torch.distributed.barrier()
    return trace


def _also_for_evaluation(loss):
    return lambda *a, num_items_in_batch: loss(*a, num_items_in_batch=num_items_in_batch or 1)


def _crash(*_):
    raise Crash


def run(folder, seed):
    script, job = draw(seed), f"hf-hooks-{seed}"
    how, at, ours, stock = script["break"], script["at"], folder / job, folder / f"stock-{job}"
    with on_cluster(folder, job), traces.troubled(script):
        first = launch(script, ours, False, how, at)
    if script["where"]:
        larger = {"per_device_train_batch_size": 4}
        larger["gradient_accumulation_steps"] = 1 + script["doubles"]
        with on_cluster(folder, job), traces.troubled(script):
            second = launch(script, ours, False, **larger if how == "pause" else {})
        return first, second, launch(script, stock, True), None
    asks = script["asks_to_resume"] and how == "pause"
    with on_cluster(folder, job):
        second = launch(script, ours, False, resume=get_last_checkpoint(ours) if asks else None)
    step = second[0][1]["global_step"]
    trains_on = "on_step_end" in names(second)
    breaks = ("crash", step) if how == "signal" else (how, at)
    stock_first = launch(script, stock, True, *breaks, hands_over_at=step)
    stock_second = None
    if asks:
        stock_second = launch(script, stock, True, resume=get_last_checkpoint(stock))
    elif trains_on:
        handover = f"{stock}-handover/checkpoint-{step}"
        restores = {"restore_callback_states_from_checkpoint": True}
        stock_second = launch(script, stock, True, resume=handover, **restores)
    return first, second, stock_first, stock_second


def check(seed, first, second, stock_first, stock_second):
    script, step = draw(seed), second[0][1]["global_step"]
    if script["where"]:
        return _check_against_unbroken(script, first, second, stock_first)
    if names(stock_first)[-1] == "on_train_end":
        assert_same(first, stock_first)
    else:  # The stock launch crashed as it began a step.
        whole = len(stock_first) - 1 - (names(stock_first)[-2] == "on_epoch_begin")
        assert_same(first[:whole], stock_first[:whole])
    assert step == max(facts["global_step"] for _, facts in first)
    if stock_second:
        assert_same(second, stock_second)
    else:
        last = stock_first[-1][1]
        is_early = last.get("early_stopping_patience_counter", -1) >= script["patience"]
        assert is_early or step == last["max_steps"], "it did not go on"
        assert_same(
            [("end", {"weights": second[-1][1]["weights"]})],
            [("end", {"weights": last["weights"]})],
        )


def _check_against_unbroken(script, first, second, stock):
    if script["break"] == "signal":
        assert_same(first, stock[: len(first)])
        assert len(first) < len(stock)
    assert second[0][1]["global_step"] == max(facts["global_step"] for _, facts in first)
    if script["where"] == "another size" and script["doubles"]:
        # An epoch's short last step counts as a whole one, so there may be more.
        ended = [facts["global_step"] for hook, facts in first + second if hook == "on_step_end"]
        assert ended == list(range(1, len(ended) + 1))
        assert len(ended) >= stock[-1][1]["global_step"]
        return assert_same(*([("end", {"epoch": it[-1][1]["epoch"]})] for it in (second, stock)))
    first, second, stock = map(_milestones, (first, second, stock))
    if script["break"] == "signal":
        # The save is from before that step's first hook, so all of its hooks come again.
        first = [it for it in first if it[1]["global_step"] < first[-1][1]["global_step"]]
    assert_same(first + second, stock)


def _milestones(trace):
    kept, hooks = ("global_step", "epoch", "weights", "rate"), ("on_step_end", "on_evaluate")
    return [(hook, {key: facts[key] for key in kept}) for hook, facts in trace if hook in hooks]
