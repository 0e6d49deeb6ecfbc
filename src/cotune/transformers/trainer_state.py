"""What a trainer notes down as it trains, for the job's checkpoints."""

import json
from collections import ChainMap, Counter
from collections.abc import Callable
from dataclasses import fields
from operator import ne
from typing import Any, NamedTuple

import torch
from transformers import EarlyStoppingCallback
from transformers.trainer_callback import ExportableState

from cotune.torch.adapter import TrainerAdapter
from cotune.torch.holding import copied

FORMAT = 2
REQUESTS = "should_log", "should_evaluate", "should_save"
# These fields of a TrainerState follow from the arguments, or from the rank.
_DERIVED = {"max_steps", "num_train_epochs", "train_batch_size"}
_DERIVED |= {"logging_steps", "eval_steps", "save_steps"}
_DERIVED |= {"is_local_process_zero", "is_world_process_zero"}


class _Books(NamedTuple):
    """All that is saved of the trainer and its callbacks, and so all that an abort takes back."""

    state: dict[str, Any]
    callbacks: dict[str, Any]
    # Only for a save, as the script's handler of a signal may have set these in the step.
    control: dict[str, bool]


class SavedTrainerState:
    """`resumes` if the script has asked for a resume, which then goes by the stock rules."""

    def __init__(self, trainer: Any, resumes: bool) -> None:
        self._trainer, self._resumes = trainer, resumes
        self.has_begun = self.was_restored = False
        # Its name; and whether that is the checkpoint's, which a fork's is not.
        self.job, self.is_same_job = "", False
        # A callback has asked to stop before the last step.
        self.stops = False
        # For a log that a save left due: the step of the last, and the ranks' mean loss since.
        self.unlogged: tuple[int, float] | None = None
        # By the step of the last log: how far the ranks' mean loss since is above this rank's.
        self.loss_gaps: dict[int, float] = {}
        # What that save left due, and how long each early stop had waited by then.
        self._requests: list[str] = []
        self._waits: list[tuple[Any, int]] = []
        # Callbacks have heard it begin, but not end.
        self.open_epoch: int | None = None
        self.step_is_open = False
        # The steps that are committed, but whose `on_step_end` is still to come.
        self.unended = 0
        # Of the latest step, for a log that is still to come.
        self.grad_norm: float | None = None
        self.rate: float | None = None
        # The last step's input tokens have yet to be added up over the ranks.
        self.owes_tokens = False
        # Until a step is committed: from before `on_step_begin`, and from before its passes.
        self._before_step: _Books | None = None
        self._before_passes: _Books | None = None

    def begin_step(self) -> None:
        """Call it before `on_step_begin` and after. Only a relaunch repeats that hook."""
        state, callbacks, control = self._books()
        lists = {name: [*it] for name, it in state.items() if isinstance(it, list)}
        self._before_passes = _Books(state | lists, copied(callbacks) if callbacks else {}, control)
        self._before_step = self._before_step or self._before_passes

    def take_back_step(self) -> None:
        self._put_back(self._before_passes)

    def end_step(self) -> None:
        self._before_step = self._before_passes = None

    def _books(self) -> _Books:
        state, control = self._trainer.state, self._trainer.control
        kept = {f.name: getattr(state, f.name) for f in fields(state) if f.name not in _DERIVED}
        callbacks = {name: each.state() for name, each in self._callbacks().items()}
        return _Books(kept, callbacks, dict(vars(control)))

    def _put_back(self, books: _Books | None) -> None:
        if not books:
            return
        for name, value in books.state.items():
            setattr(self._trainer.state, name, [*value] if isinstance(value, list) else value)
        for name, callback in self._callbacks().items():
            before = books.callbacks.get(name, {})
            if json.dumps(before, default=_plain) != json.dumps(callback.state(), default=_plain):
                _restore(callback, copied(before))

    def state_dict(self) -> dict[str, Any]:
        kept, callbacks, control = self._before_step or self._books()
        # A signal may fall inside an evaluation.
        requests = [name for name in REQUESTS if control[name]]
        notes = [kept, callbacks, self.stops, self.open_epoch, requests]
        saved = {"format": FORMAT, "json": json.dumps(notes, default=_plain)}
        log = json.dumps([self.grad_norm, self.rate], default=_plain)
        ends_epoch = control["should_epoch_stop"] and not control["should_training_stop"]
        left = {"unended": self.unended, "owes tokens": self.owes_tokens, "ends epoch": ends_epoch}
        return saved | left | {"log": log, "job": self.job}

    def load_state_dict(self, saved: Any) -> None:
        self.step_is_open = False  # The optimizer is back where `on_step_begin` found it.
        self._put_back(self._before_step)
        self.end_step()
        if self.has_begun and saved == self.state_dict():
            return
        trainer, notes = self._trainer, json.loads(saved["json"])
        if "format" not in saved:
            notes = _from_format_1(*notes)
        state, callbacks, stops, open_epoch, requests = notes
        is_stock_resume = self._resumes and not self.has_begun
        # At any other time, the script's may be from before an evaluation or the epoch's end.
        has_stopped = stops and not requests
        if is_stock_resume and has_stopped and state["global_step"] == trainer.state.global_step:
            return  # The script's own checkpoint is as new, and has been loaded.
        self.unended, self.owes_tokens = saved.get("unended", 0), saved.get("owes tokens", False)
        self.grad_norm, self.rate = json.loads(saved.get("log", "[null, null]"))
        trainer.state.stateful_callbacks |= state.pop("stateful_callbacks", {})
        vars(trainer.state).update(state)
        self.stops, self.open_epoch, self._requests = stops, open_epoch, requests
        vars(trainer.control).update({name: name in requests for name in REQUESTS})
        trainer.control.should_training_stop = False
        trainer.control.should_epoch_stop = not self.has_begun and saved.get("ends epoch", False)
        # As after the trainer's own resume, the means of the loss and the speed begin here.
        trainer._initial_global_step = trainer._globalstep_last_logged = state["global_step"]
        trainer._initial_num_input_tokens_seen = state["num_input_tokens_seen"]
        trainer._tr_loss, trainer._total_loss_scalar = torch.zeros(()), 0.0
        self.loss_gaps = {}
        if not is_stock_resume or trainer.args.restore_callback_states_from_checkpoint:
            for name, callback in self._callbacks().items():
                _restore(callback, callbacks.get(name, {}))
        if not self.has_begun:
            # A stop was a pause, unless the run has converged and nobody asks to go on.
            self.stops &= not self._resumes and any(map(_has_converged, self._callbacks().values()))
            self.is_same_job = saved.get("job", self.job) == self.job
        self.was_restored = True
        stoppers = (
            it for it in self._callbacks().values() if isinstance(it, EarlyStoppingCallback)
        )
        self._waits = [(it, it.early_stopping_patience_counter) for it in stoppers]

    def callbacks_states(self) -> dict[str, object]:
        """What may have copied the weights before a new stage has loaded its own."""
        reference = getattr(self._trainer, "ref_model", None)
        is_shared = getattr(self._trainer.args, "sync_ref_model", False)
        return {} if reference is None or is_shared else {"reference model": reference.state_dict()}

    def weights_used(self) -> dict[str, list[torch.Tensor]]:
        """With no reference model, TRL takes the model as it was given, but for its adapter."""
        trainer = self._trainer
        precomputes = getattr(trainer.args, "precompute_ref_log_probs", False)
        if not precomputes or getattr(trainer, "ref_model", None) is not None:
            return {}
        has_adapter = bool(getattr(trainer.model, "peft_config", None))
        used = [it for it in trainer.model.parameters() if not (has_adapter and it.requires_grad)]
        return {"precompute_ref_log_probs": used}

    def overlook_eval_on_start(self) -> None:
        """An unbroken run has no evaluation here, so it stands in for none, and ends no run."""
        control = self._trainer.control
        vars(control).update(dict.fromkeys(self._requests, True))
        for stopper, waited in () if self._resumes else self._waits:
            if stopper.early_stopping_patience_counter != waited and _has_converged(stopper):
                control.should_training_stop = False
            stopper.early_stopping_patience_counter = waited

    def _callbacks(self) -> dict[str, Any]:
        callbacks = self._trainer.callback_handler.callbacks
        kept = [each for each in callbacks if isinstance(each, ExportableState)]
        return dict(zip(_numbered([type(each).__name__ for each in kept]), kept, strict=True))


class Flops:
    """This rank's operations and loss, which the trainer gathers only at a log or a save."""

    def __init__(self, trainer: Any, trainer_state: SavedTrainerState) -> None:
        self._trainer, self._trainer_state = trainer, trainer_state

    def state_dict(self) -> dict[str, float]:
        trainer = self._trainer
        saved = {"unstored": trainer.current_flos}
        may_log = trainer.control.should_log or self._trainer_state.unended
        if self._trainer_state.has_begun and may_log:  # The save came before the log.
            # The mean, as a rank that has died, or is new, gets another's.
            gap = self._trainer_state.loss_gaps.get(logged := trainer._globalstep_last_logged, 0.0)
            saved |= {"logged": logged, "loss": float(trainer._tr_loss) + gap}
        return saved

    def load_state_dict(self, saved: Any) -> None:
        if saved and self._trainer_state.was_restored:
            self._trainer.current_flos = saved["unstored"]
            if "logged" in saved and not self._trainer_state.has_begun:
                self._trainer_state.unlogged = saved["logged"], saved["loss"]


class Tokens:
    """The last step's input tokens, in case a rank dies before the ranks have added them up."""

    def __init__(self, trainer: Any, trainer_state: SavedTrainerState) -> None:
        self._trainer, self._trainer_state = trainer, trainer_state
        # By step, and then by rank. In a mirrored step, a worker counts other pods' too.
        self._counts: dict[int, dict[int, int]] = {}

    def note(self, job: TrainerAdapter, by_rank: dict[int, int]) -> None:
        """Before a commit. Until that ends, either step may be the one to be saved."""
        step = job.progress.step
        self._counts = {step: self._counts.get(step, {}), step + 1: by_rank}
        if job.workers > 1:
            job.back_up({"tokens": self._counts})

    def add_up(self, own: int) -> None:
        self._add(int(self._trainer.accelerator.gather(torch.tensor(own)).sum()))

    def of_all(self, _: Any, of_rank: Callable[[int], Any], had: int, at: Any) -> Any:
        """A rank whose count has reached no other is taken to have had the others' mean."""
        counts = [(of_rank(rank) or {}).get(at.step, {}) for rank in range(had)]
        known = dict(ChainMap(*counts))
        return {"sum": round(sum(known.values()) * had / (len(known) or 1))}

    def state_dict(self) -> dict[Any, Any]:
        return self._counts

    def load_state_dict(self, saved: Any) -> None:
        if self._trainer_state.owes_tokens:
            self._add(saved["sum"])

    def _add(self, tokens: int) -> None:
        self._trainer.state.num_input_tokens_seen += tokens
        self._trainer_state.owes_tokens = False


def _plain(value: Any) -> Any:
    """A metric may be an array, or anything at all."""
    if hasattr(value, "tolist"):
        return value.tolist()
    return float(value) if hasattr(value, "__float__") else str(value)


def _restore(callback: Any, saved: dict[str, Any]) -> None:
    """In place, as the script may hold the callback."""
    present = callback.state().get("args", {})
    args = (
        json.loads(json.dumps(it, default=_plain)) for it in (saved.get("args", present), present)
    )
    if ne(*args):
        vars(callback).update(vars(type(callback)(**saved["args"])))
    for name, value in saved.get("attributes", {}).items():
        setattr(callback, name, value)


def _has_converged(callback: Any) -> bool:
    return isinstance(callback, EarlyStoppingCallback) and (
        callback.early_stopping_patience_counter >= callback.early_stopping_patience
    )


def _numbered(names: list[str]) -> list[str]:
    """The stock resume reorders callbacks, but not those of one class."""
    seen: Counter[str] = Counter()
    numbered = []
    for name in names:
        numbered.append(f"{seen[name]} {name}")
        seen[name] += 1
    return numbered


def _from_format_1(state: Any, callbacks: dict[str, Any], *rest: Any) -> list[Any]:
    names = _numbered([key.partition(" ")[2] for key in callbacks])
    states = ({"attributes": each} for each in callbacks.values())
    return [state, dict(zip(names, states, strict=True)), *rest, []]
