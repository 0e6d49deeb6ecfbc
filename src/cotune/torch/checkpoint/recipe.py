"""What a script asks for that a checkpoint would overrule, so that no change to it goes unheard."""

import math
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from typing import Any

import msgspec
import xxhash
from torch import nn

from cotune.core.errors import InputError
from cotune.core.tickets import Ticket
from cotune.torch.checkpoint.functions import Function, Point, as_text, functions_of, is_close
from cotune.torch.source import Identity
from cotune.torch.update.rates import Rates
from cotune.torch.update.several import members

# These say which parameters, and by what code; not what becomes of them.
_NOT_RECIPE = {"params", "param_names", "foreach", "fused", "capturable", "differentiable"}
_JOBS, _SCRIPTS = "the scheduler", "the scheduler named "
_STATEFUL = ". If the function is the same, but reads your state, pass stateful_schedule=True"

Facts = dict[str, str]

# Of the jobs that this process has made, by the ticket's job and key, and the stage.
_seeds: dict[tuple[str, bytes, str | None], int] = {}


class Recipe:
    def __init__(
        self, schedule: Rates, data: Identity, rank: int, workers: int, stage: str | None = None
    ) -> None:
        self.schedule, self._data, self._place = schedule, data, (rank, workers)
        self._schedulers = {_label(name): it for name, it in schedule.scripts.named.items()}
        every = {_JOBS: schedule.scheduler, **self._schedulers}.items()
        self._functions = [function for each in every for function in functions_of(*each)]
        self.workers = workers
        # The job's stages so far, of which the last is this launch's. The first needs no name.
        self.stages = [stage] if stage else []
        self._opening = self._facts()
        self._latest = dict(self._opening)
        self._noted = {each.name: it for each in self._functions if (it := each.noted())}
        # Until this process has loaded or made a step, its functions are as the script built them.
        self._is_new = True
        # Those that gave their first value again, and so may read what the load has yet to restore.
        self._doubted: list[tuple[str, Callable[[int], Any], Point]] = []

    def state_dict(self) -> dict[str, Any]:
        self._latest = self._facts() | {name: it.last for name, it in self._noted.items()}
        return self.as_last_saved()

    def as_last_saved(self) -> dict[str, Any]:
        """From any thread."""
        # A dozen for each parameter group, and a rank's own part must fit in one message.
        later = {name: it for name, it in self._latest.items() if it != self._opening.get(name)}
        facts = zlib.compress(msgspec.msgpack.encode((self._opening, later)))
        return {
            "place": self._place,
            "facts": facts,
            "lr": self.schedule.last_call and [*self.schedule.last_call],
            "lr batch": self.schedule.own_batch,
            "reads steps": self.schedule.count_was_read,
            "stages": self.stages,
        } | self._data.state_dict()

    def digest(self, model: nn.Module, max_grad_norm: float | None) -> str:
        """Equal for jobs that differ only in their seed, which may also draw or split the data."""
        shapes = [(tuple(p.shape), p.requires_grad) for p in model.parameters()]
        rates = self.schedule.given_rates if self.schedule.lr else []
        size = self._data.size if self._data.is_whole else ""  # A part's size differs by rank.
        # Without the script's own schedulers, so that the evidence in a ledger stays valid.
        known = sorted(each for each in self._opening.items() if not each[0].startswith(_SCRIPTS))
        facts = shapes, known, rates, self.schedule.own_batch, size, max_grad_norm
        return xxhash.xxh3_64_hexdigest(as_text((*facts, *self.stages[-1:])).encode())

    def is_saved_whole(self, scheduler: str) -> bool:
        """Of the script's, by name. No state dict holds a function."""
        return not any(functions_of(scheduler, self._schedulers[_label(scheduler)]))

    def has_unknown_function(self, saved: Mapping[str, Any], scheduler: str | None = None) -> bool:
        """The job's scheduler, or the script's of that name: could its lengths change unseen?"""
        owner, known = _JOBS if scheduler is None else _label(scheduler), _facts_in(saved)[0]
        own = (it for it in self._functions if f"{it.path}'s".startswith(f"{owner}'s"))
        return any(_arguments_of(it) not in known or it.arguments is None for it in own)

    def confirm(self) -> None:
        """Before an update. All state is back by now, a trainer's counters too."""
        doubted, self._doubted, self._is_new = self._doubted, [], False
        for name, call, point in doubted:
            if not is_close(value := _value_of(call, point), point.value):
                raise _other_recipe(_other_value(name, point, value), _STATEFUL)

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
        self.stages, self._is_new = saved.get("stages", []), False
        self.schedule.count_was_read |= saved.get("reads steps", False)
        if saved.get("lr") and not other_batch:
            self.schedule.last_call = Point(*saved["lr"])
        latest = {} if other_batch else _facts_in(saved)[1]
        for name, noted in self._noted.items():
            noted.last = latest.get(name, "")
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
        # A script that makes a second Job from the same optimizer brings the latest values.
        changes = {
            name: f"{name} was {opening[name]}, and is now {value}"
            for name, value in self._opening.items()
            if name in opening and value not in (opening[name], latest.get(name))
        }
        if other_batch:
            kept = tuple(f"{_label(name)}'s" for name in restored)
            changes = {name: it for name, it in changes.items() if not name.startswith(kept)}
        free = "the scheduler's", *(f"{_label(name)}'s" for name in refittable)
        refitted = [name for name in changes if other_batch and name.startswith(free)]
        refused = [change for name, change in changes.items() if name not in refitted]
        refused += self._data.differences(saved)
        if refused:
            raise _other_recipe(refused[0])
        self._data.refuse_doubt(saved)
        if self._is_new and not self.schedule.is_stateful:
            may_differ = other_batch and self.schedule.is_fitted is not False
            self._check_functions(self._last_calls(saved, latest, free if may_differ else ()))
        return None if refitted else opening

    def _last_calls(
        self, saved: Mapping[str, Any], latest: Facts, excused: tuple[str, ...]
    ) -> Iterator[tuple[str, Callable[[int], Any], Point]]:
        # With another batch, `lr` may be scaled to suit it.
        if self.schedule.lr and saved.get("lr") and saved["lr batch"] == self.schedule.own_batch:
            yield "lr", self.schedule.lr, Point(*saved["lr"])
        for each in self._functions:
            if not f"{each.path}'s".startswith(excused) and (point := each.last_call(latest)):
                yield each.name, each.call, point

    def _check_functions(self, calls: Iterable[tuple[str, Callable[[int], Any], Point]]) -> None:
        """Only a step that is past is asked for, as a function may keep state, or end.

        One that differs only later is followed, as in an unbroken run of the new script.
        """
        self._doubted = []
        for name, call, point in calls:
            if not is_close(value := _value_of(call, point), point.value):
                if not (math.isnan(value + point.first) or is_close(value, point.first)):
                    raise _other_recipe(_other_value(name, point, value), _STATEFUL)
                self._doubted.append((name, call, point))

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
        stock = ((_arguments_of(it), it.arguments) for it in self._functions)
        return facts | {name: its for name, its in stock if its is not None}


def refuse_other_seed(ticket: Ticket, stage: str | None, seed: int | None) -> None:
    """In one process that is a loop over seeds. A relaunch may take its seed from the clock."""
    first = seed if seed is None else _seeds.setdefault((ticket.job, ticket.key, stage), seed)
    if first != seed:
        raise InputError(
            f"this process has run the job {ticket.job} with seed={first}, so with seed={seed} it "
            "would only resume that. Take a ticket under a new name for each seed"
        )


def _label(name: str) -> str:
    return f'{_SCRIPTS}"{name}"'


def _arguments_of(function: Function) -> str:
    return f"{function.name}'s arguments"


def _value_of(call: Callable[[int], Any], point: Point) -> float:
    with suppress(Exception):  # It may end sooner now, or need what a later hook gives it.
        return float(call(point.argument))
    return math.nan


def _other_value(name: str, point: Point, value: float) -> str:
    return f"{name} gave {point.value:.6g} for {point.argument}, and now gives {value:.6g}"


def _other_recipe(change: str, advice: str = "") -> InputError:
    return InputError(
        f"the checkpoint is of another recipe: {change}. Undo that to resume; or, to go on from "
        f'its weights with this recipe, pass stage="NAME"{advice}'
    )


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
