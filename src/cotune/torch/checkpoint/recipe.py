"""What a script asks for that a checkpoint would overrule, so that no change to it goes unheard."""

import zlib
from collections.abc import Iterable, Iterator, Mapping
from functools import partial
from types import FunctionType, MethodType
from typing import Any

import msgspec
import xxhash
from torch import nn

from cotune.core.errors import InputError
from cotune.torch.checkpoint.functions import as_text, numbers_in, operations_in
from cotune.torch.source import Identity
from cotune.torch.update.rates import Rates
from cotune.torch.update.several import members

# These say which parameters, and by what code; not what becomes of them.
_NOT_RECIPE = {"params", "param_names", "foreach", "fused", "capturable", "differentiable"}
_RATE = "lr's numbers"
_SCRIPTS = "the scheduler named "

Facts = dict[str, str]


class Recipe:
    def __init__(
        self, schedule: Rates, data: Identity, rank: int, workers: int, stage: str | None = None
    ) -> None:
        self.schedule, self._data, self._place = schedule, data, (rank, workers)
        self._schedulers = {_label(name): it for name, it in schedule.scripts.named.items()}
        every = {"the scheduler": schedule.scheduler, **self._schedulers}.items()
        self._functions = dict(pair for name, it in every for pair in _functions(name, it))
        self.workers = workers
        # The job's stages so far, of which the last is this launch's. The first needs no name.
        self.stages = [stage] if stage else []
        # No state dict holds a function.
        self._numbers = {
            f"{name}'s numbers": as_text(numbers_in(each)) for name, each in self._functions.items()
        }
        self._opening = self._facts()
        self._latest = dict(self._opening)
        # Kept apart from those, by which the tuner has always known a recipe.
        functions = self._functions | {"lr": schedule.lr}
        self._forms = {_RATE: as_text(numbers_in(schedule.lr, exact=True))} | {
            f"{name}'s arithmetic": as_text(operations_in(each)) for name, each in functions.items()
        }

    def state_dict(self) -> dict[str, Any]:
        self._latest = self._facts()
        return self.as_last_saved()

    def as_last_saved(self) -> dict[str, Any]:
        """From any thread."""
        # A dozen for each parameter group, and a rank's own part must fit in one message.
        later = {name: it for name, it in self._latest.items() if it != self._opening.get(name)}
        facts = zlib.compress(msgspec.msgpack.encode((self._opening, later)))
        return {
            "place": self._place,
            "facts": facts,
            "forms": self._forms,
            "stages": self.stages,
        } | self._data.state_dict()

    def digest(self, model: nn.Module, max_grad_norm: float | None) -> str:
        """Equal for jobs that differ only in their seed, which may also draw or split the data."""
        shapes = [(tuple(p.shape), p.requires_grad) for p in model.parameters()]
        rates = numbers_in(self.schedule.lr)
        size = self._data.size if self._data.is_whole else ""  # A part's size differs by rank.
        # Without the script's own schedulers, so that the evidence in a ledger stays valid.
        known = sorted(each for each in self._opening.items() if not each[0].startswith(_SCRIPTS))
        facts = shapes, known, rates, self.schedule.own_batch, size, max_grad_norm
        return xxhash.xxh3_64_hexdigest(as_text((*facts, *self.stages[-1:])).encode())

    def is_saved_whole(self, scheduler: str) -> bool:
        """Of the script's, by name. No state dict holds a function."""
        return not any(_functions(scheduler, self._schedulers[_label(scheduler)]))

    def lacks_functions(self, saved: Mapping[str, Any], scheduler: str | None = None) -> bool:
        """Up to 0.5.0 a recipe said nothing of methods, nor of the script's own schedulers."""
        owner = "the scheduler" if scheduler is None else _label(scheduler)
        unknown = self._numbers.keys() - _facts_in(saved)[0].keys()
        return "facts" in saved and any(name.startswith(f"{owner}'s") for name in unknown)

    def begins_stage(self, saved: Mapping[str, Any]) -> bool:
        """Whether the checkpoint is from before this launch's stage."""
        stages, own = saved.get("stages", []), self.stages[-1:]
        if own and own[0] not in stages:
            return True
        if stages[-1:] != own:
            raise InputError(
                f"the job has gone on to its stage {stages[-1]!r}: launch that, or fork from before"
            )
        return False

    def require_same_optimizer(self, saved: Mapping[str, Any]) -> None:
        was, now = _facts_in(saved)[0]["the optimizer"], self._opening["the optimizer"]
        if was != now:
            raise InputError(f"{now} cannot keep the state of {was}: leave it out of `keep`")

    def admit(
        self,
        saved: Mapping[str, Any],
        other_batch: bool,
        refittable: Iterable[str] = (),
        restored: Iterable[str] = (),
    ) -> bool:
        """Refuses another recipe. True if the script has fitted its schedule to another batch."""
        opening = self.vet(saved, other_batch, refittable, restored)
        self.stages = saved.get("stages", [])
        if opening is not None:
            self._opening = {name: opening.get(name, own) for name, own in self._opening.items()}
        return opening is None

    def vet(
        self,
        saved: Mapping[str, Any],
        other_batch: bool,
        refittable: Iterable[str] = (),
        restored: Iterable[str] = (),
    ) -> Facts | None:
        """Only refuses. Returns the saved facts that still stand, unless it has been refitted.

        With another batch, the job's scheduler may differ, and the script's `refittable` ones.
        So may those that are `restored` with their saved lengths.
        """
        opening, latest = _facts_in(saved)
        if saved["place"][0] != self._place[0] and not other_batch:  # A function may name its rank.
            opening = {name: was for name, was in opening.items() if name not in self._numbers}
        # A script that makes a second Job from the same optimizer brings the latest values.
        changes = {
            name: f"{name} was {opening[name]}, and is now {value}"
            for name, value in self._opening.items()
            if name in opening and value not in (opening[name], latest.get(name))
        }
        if other_batch:
            kept = tuple(f"{_label(name)}'s" for name in restored)
            changes = {name: it for name, it in changes.items() if not name.startswith(kept)}
            changes |= self._changed_values(opening, latest)
        free = "the scheduler's", *(f"{_label(name)}'s" for name in refittable)
        refitted = [name for name in changes if other_batch and name.startswith(free)]
        refused = [change for name, change in changes.items() if name not in refitted]
        refused += self._changed_forms(saved, other_batch)
        refused += self._data.differences(saved)
        if refused:
            raise InputError(
                f"the checkpoint is of another recipe: {refused[0]}. Undo that to resume; or, "
                'to go on from its weights with this recipe, pass stage="NAME"'
            )
        self._data.refuse_doubt(saved)
        return None if refitted else opening

    def _changed_forms(self, saved: Mapping[str, Any], other_batch: bool) -> Iterator[str]:
        # The numbers of `lr` may hold the batch, or the rank.
        excused = _RATE if other_batch or saved["place"] != self._place else None
        for name, was in saved.get("forms", {}).items():
            if name != excused and (now := self._forms.get(name, was)) != was:
                yield f"{name} was {was}, and is now {now}"

    def _changed_values(self, opening: Facts, latest: Facts) -> Facts:
        """0.2.0 knew a function by its values. Only steps that are past may be asked for again."""
        reached, changes = float(latest.get("the scheduler's last_epoch", 0)), {}
        for name, was in opening.items():
            function, is_value, step = name.partition(" at step ")
            is_past = is_value and function in self._functions and int(step) <= reached
            if is_past and (value := as_text(self._functions[function](int(step)))) != was:
                changes[name] = f"{name} was {was}, and is now {value}"
        return changes

    def _facts(self) -> Facts:
        optimizer, scheduler = self.schedule.optimizer, self.schedule.scheduler
        facts = {"the optimizer": " and ".join(type(it).__name__ for it in members(optimizer))}
        facts["the scheduler"] = type(scheduler).__name__ if scheduler else "none"
        for number, group in enumerate(optimizer.param_groups):
            options = {name: value for name, value in group.items() if name not in _NOT_RECIPE}
            options["lr"] = options.pop("initial_lr", group.get("lr"))
            if self.schedule.lr:
                del options["lr"]
            options["dtype"] = sorted({str(parameter.dtype) for parameter in group["params"]})
            facts |= _leaves(f"parameter group {number}", options)
        if scheduler:
            facts |= _leaves("the scheduler", scheduler.state_dict())
        for name, each in self._schedulers.items():
            facts |= {name: type(each).__name__, **dict(_leaves(name, each.state_dict()))}
        return facts | self._numbers


def _label(name: str) -> str:
    return f'{_SCRIPTS}"{name}"'


def _functions(name: str, scheduler: object) -> Iterator[tuple[str, Any]]:
    for number, inner in enumerate(getattr(scheduler, "_schedulers", ())):
        yield from _functions(f"{name}'s part {number}", inner)
    for number, function in enumerate(getattr(scheduler, "lr_lambdas", ())):
        if isinstance(function, FunctionType | MethodType | partial):
            yield f"{name}'s function {number}", function


def _facts_in(saved: Mapping[str, Any]) -> tuple[Facts, Facts]:
    """At the opening, and the latest. Up to 0.3.0 they were not packed."""
    if "facts" not in saved:
        return saved["opening"], saved["latest"]
    opening, later = msgspec.msgpack.decode(zlib.decompress(saved["facts"]))
    return opening, opening | later


def _leaves(name: str, value: object) -> Iterator[tuple[str, str]]:
    if isinstance(value, Mapping) and all(isinstance(key, str) for key in value):
        for key, item in value.items():
            yield from _leaves(f"{name}'s {key}", item)
    elif isinstance(value, list | tuple) and any(isinstance(item, Mapping) for item in value):
        for number, item in enumerate(value):
            yield from _leaves(f"{name} {number}", item)
    else:
        yield name, as_text(value)
