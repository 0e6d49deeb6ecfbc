"""Copies from before a step or an epoch began, which an abort puts back and a save uses.

A trainer's hooks or a forward pass may have changed what a relaunch would change again.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from copy import copy, deepcopy
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import starmap
from operator import attrgetter
from typing import Any

import torch
from torch import Tensor, nn

from cotune.core.errors import CotuneError
from cotune.torch.checkpoint.copies import copied as copied
from cotune.torch.checkpoint.copies import is_same as is_same
from cotune.torch.checkpoint.optimizer_undo import simple_state
from cotune.torch.checkpoint.state import Stateful
from cotune.torch.learner import Learner
from cotune.torch.pass_writes import put_back
from cotune.torch.tensors import memory
from cotune.torch.tensors.hashes import Hashed
from cotune.torch.tensors.memory import are_equal, places_among
from cotune.torch.tools import swapped
from cotune.torch.update.optimizers import tensors_in
from cotune.torch.update.several import Options, swap_options

_TRAINERS = "shared trainer"
# Untrained weights that have not moved are copied if they exceed the trained ones by at most this.
_SPARE_BYTES = 256 << 20


@dataclass(frozen=True)
class Copies:
    # By part. The model's only names its parameters, which the job's hash must see.
    states: dict[str, Any] = field(default_factory=dict)
    weights: dict[Tensor, Tensor] = field(default_factory=dict)
    # The optimizer's.
    options: Options = ()

    def before(self, later: "Copies") -> "Copies":
        states, weights = later.states | self.states, later.weights | self.weights
        return Copies(states, weights, self.options or later.options)


class Holding:
    """What it holds lapses when the job takes a step, or loads a checkpoint."""

    def __init__(self, learner: Learner[Any], model: nn.Module) -> None:
        self._learner, self._weights = learner, list(model.parameters())
        self._optimizer = learner.updater.schedule.optimizer
        self._parts: dict[str, Stateful] = {}
        self._progress, self._step = learner.state.progress, -1
        # For a save, and for an abort of the step under way.
        self._held = self._undo = Copies()
        # An epoch or a step has begun since the last commit.
        self._has_begun = self._is_in_step = self._is_final = False
        self.untrained = _Untrained(learner.gradients.frozen, learner.gradients.parameters)
        self._trained = _InStepWrites(self._mark_weights)
        self._optimizer_state = _InStepWrites(partial(_mark, self._count_writes))
        self._hashed, self._jobs_digest = Hashed(learner.gradients.parameters), 0
        # What has changed since the last commit, though there is no copy of it.
        self._lost = ""
        # The hash of the weights before the passes under way, unless they were copied.
        self._uncopied: int | None = None
        # The parts that hold themselves back.
        self.frozen: list[str] = []
        learner.state.wrap_parts(self._wrap)
        learner.state.own["untrained"] = self.untrained

    def add_trainer(self, own: Mapping[str, Stateful]) -> None:
        saved = self._learner.state.own
        saved |= {name: self._wrap(f"own {name}", it) for name, it in own.items()}
        saved |= {"weights written": self._trained, "optimizer written": self._optimizer_state}
        self.frozen += (f"own {name}" for name in own)
        self._learner.state.of_all |= {
            n: it.of_all for n, it in own.items() if hasattr(it, "of_all")
        }

    def _wrap(self, name: str, part: Stateful) -> Stateful:
        self._parts[name] = part
        return _Held(self, name, part)

    @contextmanager
    def over_opening(self, untrained: bool = False) -> Iterator[Copies]:
        """Of an epoch. What changes in here is held until the epoch's first step is committed.

        It gives those copies, which it fills as it ends.
        """
        now, before, changed = self._copy(self.frozen, untrained), self._holds(), Copies()
        self._held, self._has_begun = before.before(now), True
        yield changed
        states, weights = now.states.items(), now.weights.items()
        changed.states.update({name: it for name, it in states if not is_same(it, self._now(name))})
        changed.weights.update({it: old for it, old in weights if not are_equal(it, old)})
        self._held = before.before(replace(changed, options=now.options))

    @contextmanager
    def set_aside(self) -> Iterator[None]:
        """In here, the script's objects give their present state."""
        before, self._held = self._holds(), Copies()
        try:
            yield
        finally:
            self._held = before

    def hold(self, copies: Copies) -> None:
        self._held = self._holds().before(copies)

    def hold_everything(self) -> None:
        self.hold(self._copy(without=(), untrained=True))

    def hold_model(self) -> None:
        others = self._parts.keys() - {"model", "buffers"}
        self.hold(replace(self._copy(others, untrained=True), options=()))

    @contextmanager
    def to_the_end(self) -> Iterator[None]:
        """The job ends in here, as the copies have it. They outlast its last, empty round."""
        self._holds()
        with swapped(self, _is_final=True), self.earlier_weights():
            yield
        self._step = self._progress.step

    @property
    def has_other_model(self) -> bool:
        """Than its copy: the script has merged an adapter, say, or cast the weights."""
        if not (held := self._holds().states.get("model")):
            return False
        is_renamed = held["rest"].keys() != self._now("model")["rest"].keys()
        return is_renamed or not all(starmap(_is_alike, self._held.weights.items()))

    def begin_step(self, streams: bool) -> None:
        """Before a step's hooks. A streaming pod looks after what a step writes by itself."""
        if self._learner.is_twin:  # It takes nothing back.
            return
        self._look()
        self._is_in_step, names = True, [*filter(_is_scripts, self._parts)]
        weights = self.untrained.weights * self.untrained.moves
        if not streams:
            names += ["optimizer"] * self._optimizer_state.begin()
            weights += self._learner.gradients.parameters * self._trained.begin()
        states = {name: copied(self._now(name)) for name in names}
        options = copied(swap_options(self._optimizer))
        self.hold(now := Copies(states, self._as_they_are(weights), options))
        self._undo, self._has_begun = now, True

    def begin_passes(
        self, writes_trained: bool, digest: int | None, made: Mapping[Tensor, Tensor]
    ) -> dict[Tensor, Tensor]:
        """Where no trainer has begun the step. A forward pass may move a frozen teacher.

        Returns the copies. `digest` is the job's last, and shows a write that they lack. Copies
        that have just been `made` serve until the step ends.
        """
        self._holds()
        self._uncopied, self._is_in_step = None if writes_trained else digest, True
        if (self.untrained.weights or writes_trained) and not self._undo.options:
            self._look()
            moving = self.untrained.weights * self.untrained.moves
            moving += self._learner.gradients.parameters * writes_trained
            lent = {it: made[it].detach() for it in moving if it in made} if made else {}
            rest = self._as_they_are([it for it in moving if it not in lent] if lent else moving)
            self.hold(now := Copies(weights=lent | rest))
            options = copied(swap_options(self._optimizer))
            self._undo, self._has_begun = replace(now, options=options), True
        return self._undo.weights

    def take_back_passes(self) -> None:
        """They were aborted. What the script does until it begins them again is its own affair."""
        self._refuse_new_buffers()
        digest = self._uncopied
        if self._undo.options:
            self.take_back_step()
            self.release()
        if digest not in (None, self._learner.state.digest()):
            self._lost = "trained parameters"
            self.take_back_step()

    def note_writes(self) -> None:
        """Just before a commit. What this step has written is copied before each later one."""
        self._jobs_digest = 0
        self._find_writes()
        self._learner.voted_digest = self._jobs_digest

    def _find_writes(self) -> None:
        if self._trained.is_first():
            self._lost = "trained parameters"
        if self._optimizer_state.is_first():
            self._lost = "the optimizer's state"

    def uncopied_change(self) -> str:
        """What has changed since the last commit, and cannot be taken back. Empty if nothing."""
        self._holds()
        if self._has_begun:
            self._look()
            self._find_writes()
        return self._lost or self._new_buffer()

    def _new_buffer(self) -> str:
        """It has no earlier value, and whatever registered it may not do so again."""
        self._holds()
        added = self._is_in_step and self._learner.buffers.added()
        return f"the buffer {min(added)}" if added else ""

    def _refuse_new_buffers(self) -> None:
        if buffer := self._new_buffer():
            raise CotuneError(
                f"a step was aborted after it had registered {buffer}, which the job cannot take "
                "back: launch it again. To avoid that, register it when its module is made"
            )

    def take_back_step(self) -> None:
        """It was aborted, so its hooks will be called again."""
        self._refuse_new_buffers()
        if lost := self.uncopied_change():
            raise CotuneError(
                f"a step was aborted just as the script first changed {lost} inside one, and the "
                "job has no copy to take that back with: launch it again"
            )
        undo, self._undo = self._undo, Copies()
        if not is_same(undo.options, swap_options(self._optimizer)):
            swap_options(self._optimizer, deepcopy(undo.options))
        put_back(undo.weights)
        for name, state in undo.states.items():
            if not is_same(state, self._now(name)):
                self._parts[name].load_state_dict(copied(state))

    def _count_writes(self) -> int:
        """PyTorch counts each tensor's changes in place. A hash would read all the moments."""
        held = simple_state(self._optimizer) or [*tensors_in(self._optimizer.state)]
        return hash((*map(id, held), *map(attrgetter("_version"), held)))

    @contextmanager
    def earlier_weights(self) -> Iterator[None]:
        """A script that leaves from in here keeps them."""
        self._holds()
        if self._has_begun:
            self._look()
        held = self._held.weights
        recast = {it: it.data for it, old in held.items() if not _is_alike(it, old)}
        for weight in recast:
            weight.data = held[weight].clone()
        later = _copies(it for it, old in held.items() if not are_equal(it, old))
        for weight in later:
            weight.data.copy_(held[weight])
        yield
        for weight, old in self._holds().weights.items():
            new = later.get(weight)
            if not are_equal(weight, old):  # A streaming job may have moved them meanwhile.
                new = new if new is None or self._is_final else new + (weight.data - old)
                old.data = weight.detach().clone()
            if weight in recast:
                weight.data = recast[weight]
            elif new is not None:
                weight.data.copy_(new)

    def state_of(self, name: str) -> Mapping[str, Any]:
        part, held = self._parts[name], self._holds().states.get(name)
        if name == "model" and held:
            state: Any = copy(held["rest"])
            weights = ((key, self._weights[at]) for key, at in held["weights"].items())
            state.update({key: it.detach() for key, it in weights})
            return state  # type: ignore[no-any-return]
        if name == "optimizer" and held is None and self._held.options:
            present = swap_options(self._optimizer, self._held.options)
            try:
                return part.state_dict()
            finally:
                swap_options(self._optimizer, present)
        return part.state_dict() if held is None or name == "model" else held

    def release(self) -> None:
        self._held = self._undo = Copies()
        self._has_begun, self._is_in_step, self._lost, self._uncopied = False, False, "", None
        self._trained.end()
        self._optimizer_state.end()

    def _look(self) -> None:
        """Untrained weights that have just moved for the first time are held as they were."""
        self._holds()
        moved = self.untrained.look()
        if moved is None and self._has_begun:
            is_held = all(it in self._held.weights for it in self.untrained.weights)
            self._lost = self._lost if is_held and not self._undo.options else "frozen parameters"
        elif moved and self._has_begun:
            first = Copies(weights=moved)
            self._held, self._undo = self._held.before(first), self._undo.before(first)

    def _copy(self, without: Collection[str], untrained: bool = False) -> Copies:
        """Of what is not held yet."""
        self._look()
        held, weights = self._held, self._learner.gradients.parameters
        if untrained or self.untrained.moves:
            weights = weights + self.untrained.weights
        names = [name for name in self._parts if name not in (*held.states, *without)]
        return Copies(
            {name: copied(self._now(name)) for name in names},
            self._as_they_are([each for each in weights if each not in held.weights]),
            copied(swap_options(self._optimizer)),
        )

    def _as_they_are(self, weights: Sequence[Tensor]) -> dict[Tensor, Tensor]:
        """A machine's shared weights last as long as anything is held. Never write to these."""
        if not (weights and (shared := self._learner.updater.sharding.unwritten())):
            return _copies(weights)
        trained: Sequence[Tensor] = self._learner.gradients.parameters
        views = dict(zip(trained, shared.shaped, strict=True))
        return {it: views[it].detach() if it in views else it.detach().clone() for it in weights}

    def _mark_weights(self) -> Callable[[], bool]:
        sharding, weights = self._learner.updater.sharding, self._learner.gradients.parameters
        if not (shared := sharding.unwritten()):
            return _mark(self._digest)
        return lambda: sharding.unwritten() is shared or all(map(_is_copy, weights, shared.shaped))

    def _digest(self) -> int:
        """Of the trained weights. If those are all, it is the job's hash, which a commit needs."""
        if self._learner.gradients.frozen:
            return self._hashed.digest()
        self._jobs_digest = self._learner.state.digest()
        return self._jobs_digest

    def _now(self, name: str) -> Mapping[str, Any]:
        state = self._parts[name].state_dict()
        if name != "model":
            return state
        weights = places_among(self._weights, state)
        rest: Any = copy(state)
        rest.update(dict.fromkeys(weights))
        return {"weights": weights, "rest": rest}

    def _holds(self) -> Copies:
        progress = self._learner.state.progress
        if progress is not self._progress or (progress.step != self._step and not self._is_final):
            self._progress, self._step = progress, progress.step
            self.release()
        return self._held


class _InStepWrites:
    """Finds out whether the script writes to something inside a step. Few do, and copies cost."""

    def __init__(self, mark: Callable[[], Callable[[], bool]]) -> None:
        self._mark, self._are_known = mark, False
        self._is_unchanged: Callable[[], bool] | None = None

    def begin(self) -> bool:
        """Whether the step needs a copy."""
        if self._is_unchanged is None and not self._are_known:
            self._is_unchanged = self._mark()
        return self._are_known

    def is_first(self) -> bool:
        if self._is_unchanged is None or self._is_unchanged():
            return False
        self._are_known, self._is_unchanged = True, None
        return True

    def end(self) -> None:
        self._is_unchanged = None

    def state_dict(self) -> dict[str, bool]:
        return {"known": self._are_known}

    def load_state_dict(self, saved: Any, /) -> None:
        self._are_known |= bool(saved and saved["known"])


class _Untrained:
    """Parameters that the optimizer lacks. A teacher's move, and a backbone's are copied once."""

    def __init__(self, weights: list[nn.Parameter], trained: Sequence[Tensor]) -> None:
        self.weights = [it for it in weights if it.layout == torch.strided and all(it.stride())]
        self.moves = False
        # A subclass, such as a quantized tensor, may have no memory to read.
        plain = [it for it in self.weights if type(it) is nn.Parameter or memory.is_sharded(it)]
        plain = [it for it in plain if it.is_cpu]
        self._hashed = Hashed(plain)
        self._seen: int | None = None
        room = memory.dense_bytes(trained) + _SPARE_BYTES
        self._kept = plain if memory.dense_bytes(plain) <= room else []
        self._unmoved: dict[Tensor, Tensor] = {}

    def look(self) -> dict[Tensor, Tensor] | None:
        """At their first move: those that have moved, as they were; None if there is no copy."""
        if self.moves:
            return {}
        before, self._seen = self._seen, self._hashed.digest()
        if before is None:
            self._unmoved = _copies(self._kept)
        if before in (None, self._seen):
            return {}
        unmoved, self._unmoved, self.moves = self._unmoved, {}, True
        if not unmoved:
            return None
        return {it: old for it, old in unmoved.items() if not are_equal(it, old)}

    def state_dict(self) -> dict[str, bool]:
        return {"moves": self.moves}

    def load_state_dict(self, saved: Any, /) -> None:
        self.moves, self._seen = self.moves or bool(saved and saved["moves"]), None
        self._unmoved = {}


class _Held:
    def __init__(self, holding: Holding, name: str, part: Stateful) -> None:
        self._holding, self._name, self._part = holding, name, part

    def state_dict(self) -> Mapping[str, Any]:
        return self._holding.state_of(self._name)

    def load_state_dict(self, saved: Any, /) -> None:
        self._holding.release()
        self._part.load_state_dict(saved)


def _is_scripts(name: str) -> bool:
    return name.startswith(("state ", "shared ")) and name != _TRAINERS


def _mark(digest: Callable[[], int]) -> Callable[[], bool]:
    """Gives a test of whether it is still as it is now."""
    before = digest()
    return lambda: digest() == before


def _is_copy(one: Tensor, other: Tensor) -> bool:
    return memory.digest(one) == memory.digest(other)


def _copies(weights: Iterable[Tensor]) -> dict[Tensor, Tensor]:
    return {each: each.detach().clone() for each in weights}


def _is_alike(one: Tensor, other: Tensor) -> bool:
    return (one.dtype, one.shape, one.device) == (other.dtype, other.shape, other.device)
