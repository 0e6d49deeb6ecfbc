"""What a script prepares or registers once it trains. A relaunch does so again as it catches up."""

import linecache
import logging
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import torch
from torch import nn
from xxhash import xxh3_64_hexdigest

from cotune.core.errors import InputError
from cotune.torch import script_code
from cotune.torch.checkpoint.parts import ModelPart
from cotune.torch.checkpoint.trees import fingerprint
from cotune.torch.holding import copied

_KINDS = "_models", "_optimizers", "_schedulers", "_custom_objects"

_log = logging.getLogger(__name__)


class LateParts:
    def __init__(self, accelerator: Any) -> None:
        # The accelerator's own lists, which grow.
        self._lists = [(its := getattr(accelerator, kind), len(its)) for kind in _KINDS]
        self._jobs_models = nn.ModuleList(accelerator._models)
        self._jobs = set(self._jobs_models.parameters())
        self._models: dict[nn.Module, _Model] = {}
        # A checkpoint's, until this launch has all the parts for it.
        self._awaited: Any = None
        self._lacks_any = False
        # The script comes to that line again only if it is given its past batches.
        self.came_with_a_batch = False
        self._before_batch: int | None = None
        self._hooks = ExitStack()

    def has(self, optimizer: object) -> bool:
        return any(it.optimizer is optimizer for it in self._late()[1])

    def is_jobs(self, model: nn.Module) -> bool:
        """Any other gets its weights only at the checkpoint's place."""
        return self._jobs.issuperset(model.parameters())

    def add_model(self, model: nn.Module) -> None:
        if model not in self._models and model not in self._jobs_models.modules():
            self._models[model] = _Model(model, self._jobs_models)
            self._models[model].came_with_a_batch = self._before_batch is not None

    @contextmanager
    def over_batch(self) -> Iterator[None]:
        self._before_batch = sum(map(len, self._late()[1:]))
        for each in self._saved()[2] if self._models else ():
            each.watch(self._hooks)
        try:
            yield
        finally:
            self.end_forward()
            self._look()
            self._before_batch = None

    def end_forward(self) -> None:
        self._hooks.close()

    def _look(self) -> None:
        self.came_with_a_batch |= self._before_batch not in (None, sum(map(len, self._late()[1:])))

    def require_all(self) -> None:
        """It does without a model that has only evaluated, which a script may well skip."""
        if self._lacks_any:
            raise InputError(
                "the checkpoint holds other models or objects than this launch has prepared in its "
                "loop: prepare those on every rank, and while accelerator.is_catching_up too"
            )
        self._awaited = None

    def state_dict(self) -> Any:
        self._look()
        parts, weights, untrained = self._saved()
        states = [it.state_dict() for it in untrained]
        self.came_with_a_batch |= any(it.came_with_a_batch and it.matters for it in untrained)
        return self._awaited or {
            "parts": [it.state_dict() for it in parts],
            "weights": weights,
            "untrained": states,
            "with a batch": self.came_with_a_batch,
        }

    def load_state_dict(self, saved: Any, /) -> None:
        parts, weights, untrained = self._saved()
        self.came_with_a_batch |= saved.get("with a batch", False)
        fits = (len(parts), len(weights)) == (len(saved["parts"]), len(saved["weights"]))
        if fits:
            for part, state in zip(parts, saved["parts"], strict=True):
                part.load_state_dict(copied(state))
            for weight, value in zip(weights, saved["weights"], strict=True):
                weight.copy_(value)
        left = _load_models(untrained, saved.get("untrained", []))
        self._lacks_any = bool(saved["parts"] and not fits) or any(it["matters"] for it in left)
        self._awaited = saved if self._lacks_any or left else None

    def _late(self) -> list[list[Any]]:
        return [its[first:] for its, first in self._lists]

    def _saved(self) -> tuple[list[Any], list[Any], list["_Model"]]:
        """The parts; the trained weights that no model holds; and the models with none."""
        models, optimizers, schedulers, objects = self._late()
        groups = (group for it in optimizers for group in it.param_groups)
        new = {it: None for group in groups for it in group["params"] if it not in self._jobs}
        models = [it for it in models if not new.keys().isdisjoint(it.parameters())]
        held = {it for model in models for it in model.parameters()}
        loose = [it.detach() for it in new if it not in held]
        untrained = [its for it, its in self._models.items() if it not in models]
        return models + optimizers + schedulers + objects, loose, untrained


class _Model:
    """Such as an average, a teacher, or a copy to evaluate."""

    def __init__(self, model: nn.Module, jobs: nn.Module) -> None:
        self._model, self._jobs, self._has_warned = model, jobs, False
        self._part: Any = model if isinstance(model, torch.jit.ScriptModule) else ModelPart(model)
        # The lines that prepared it, by their text, as an edit elsewhere changes their numbers.
        frames = script_code.frames()
        own = (
            it for it in frames if not script_code.is_installed(str(it.f_globals.get("__name__")))
        )
        lines = (linecache.getline(it.f_code.co_filename, it.f_lineno).strip() for it in own)
        self.origin = xxh3_64_hexdigest("\n".join(lines).encode())
        # A later batch has called it before its backward pass, or it has changed since one began.
        self.matters = False
        self._first: int | None = None
        self.came_with_a_batch = False

    def watch(self, hooks: ExitStack) -> None:
        if not self.matters:
            self._first = self._look()
        if not (self.matters or isinstance(self._model, torch.jit.ScriptModule)):
            hooks.enter_context(self._model.register_forward_pre_hook(lambda *_: self._hear_call()))

    def _look(self) -> int:
        """To be filled with the job's weights again is no change: that is done to evaluate."""
        if self._first not in (None, digest := self._digest()) and not self.matters:
            own, jobs = [*self._model.parameters()], [*self._jobs.parameters()]
            self.matters = len(own) != len(jobs) or not all(map(torch.equal, own, jobs))
            self._first = digest
        return digest

    def _hear_call(self) -> None:
        self.matters = True

    def _digest(self) -> int:
        """0 if no checkpoint can hold it, as if it is quantized. That must not fail a save."""
        try:
            return fingerprint(self._own(), "its state")[0]
        except (InputError, ValueError, RuntimeError) as error:
            if not self._has_warned:
                words = "the %s that was prepared in the loop is not saved: %s"
                _log.warning(words, type(self._model).__name__, error)
            self._has_warned = True
            return 0

    def _own(self) -> dict[str, Any]:
        """Without what it shares with the job's model."""
        shared = {*map(id, self._jobs.state_dict(keep_vars=True).values())}
        held = self._model.state_dict(keep_vars=True).values()
        pairs = zip(self._part.state_dict().items(), held, strict=True)
        return dict(item for item, it in pairs if id(it) not in shared)

    def state_dict(self) -> dict[str, Any]:
        state = self._own() if self._look() else {}
        return {"origin": self.origin, "matters": self.matters, "state": state}

    def load_state_dict(self, saved: Any, /) -> None:
        self.matters, self._first = saved["matters"], None
        if saved["state"] and fingerprint(saved["state"], "its state")[0] != self._digest():
            (state := self._part.state_dict()).update(copied(saved["state"]))
            with torch.inference_mode(any(it.is_inference() for it in self._model.parameters())):
                self._part.load_state_dict(state)


def _load_models(models: list[_Model], saved: list[Any]) -> list[Any]:
    """Returns the states for which this launch has no model."""
    groups = defaultdict[str, tuple[list[_Model], list[Any]]](lambda: ([], []))
    by_origin, left = len(models) != len(saved), []
    for model in models:
        groups[model.origin * by_origin][0].append(model)
    for state in saved:
        groups[state["origin"] * by_origin][1].append(state)
    for own, states in groups.values():
        # If it has skipped some, its last stands for the last.
        skipped = max(0, len(states) - len(own))
        left += states[:skipped]
        for model, state in zip(own, states[skipped:], strict=False):
            model.load_state_dict(state)
    return left
