"""The prepared loaders other than the training one. A script may read those beside it."""

from collections import deque
from collections.abc import Callable, Iterator
from itertools import islice
from typing import Any

import msgspec
import torch
from accelerate import PartialState
from accelerate.data_loader import get_sampler

from cotune.torch.adapter import refuse
from cotune.torch.generators import Generators, States

Reading = Callable[[], Iterator[Any]]
_GLOBAL = Generators({})


class _Order(msgspec.Struct):
    """What decides a loader's next reading."""

    iteration: int
    generators: States


class _Pass(msgspec.Struct, eq=False):
    """One reading of a loader."""

    loader: int
    opening: _Order
    has_grad: bool
    workers: int
    given: int
    # What it had given at the last update; and the most that it has given for one.
    used: int = 0
    pace: int = 0


class _Saved(msgspec.Struct):
    orders: dict[int, _Order] = {}
    passes: list[_Pass] = []


class OtherLoaders:
    """A reading that is open at an update goes on from there in a relaunch."""

    def __init__(self) -> None:
        self._loaders: list[tuple[Any, Generators]] = []
        self._open: list[_Pass] = []
        # Those that were open at the last update; and a checkpoint's, until the script opens them.
        self._beside: list[_Pass] = []
        self.due: list[_Pass] = []
        self._resumed: list[_Pass] = []
        self._ran_out: set[int] = set()
        self._noted = _Saved()

    def add(self, loader: Any, is_late: bool) -> Callable[[Reading, int], Iterator[Any]]:
        """Gives what reads it. One that `is_late` may have another number in a relaunch."""
        number, stock = -1 if is_late else len(self._loaders), type(loader).__iter__
        order = getattr(loader, "synchronized_generator", None)
        order = order or getattr(get_sampler(loader), "generator", None)
        generators = Generators({"order": order, "seeds": loader.generator})
        if not is_late:
            self._loaders.append((loader, generators))

        def run(as_stock: Reading, skipped: int, has_grad: bool, due: Any) -> Iterator[Any]:
            if due := due or self._take_due(number, has_grad):  # `iter` may precede the resume.
                it, batches = self._go_on(due, lambda: stock(loader), skipped)
            else:
                opening = _Order(loader.iteration, generators.capture())
                it = _Pass(number, opening, has_grad, PartialState().num_processes, skipped)
                it.used, batches = skipped, as_stock()
            self._open.append(it)
            self._ran_out.discard(number)
            try:
                for batch in batches:
                    it.given += 1
                    yield batch
                self._ran_out |= {number} if it in self._beside else set()
            finally:
                self._open.remove(it)

        def read(as_stock: Reading, skipped: int) -> Iterator[Any]:
            # A `zip` that finds the training loader at its end never asks for a batch of this.
            has_grad = torch.is_grad_enabled()
            return run(as_stock, skipped, has_grad, self._take_due(number, has_grad))

        return read

    def _take_due(self, number: int, has_grad: bool) -> _Pass | None:
        due = next((it for it in self.due if (it.loader, it.has_grad) == (number, has_grad)), None)
        self.due = [it for it in self.due if it is not due]
        return due

    def _go_on(self, it: _Pass, whole: Reading, skipped: int) -> tuple[_Pass, Iterator[Any]]:
        (loader, generators), workers = self._loaders[it.loader], PartialState().num_processes
        done, rest = divmod(it.used * it.workers, workers)
        refuse(
            "another number of workers in the middle of a second loader's reading",
            rest or it.opening.generators.keys() != generators.capture().keys(),
            f"launch {it.workers} until that reading ends",
        )
        why = f"it goes on by itself, after {done}"
        refuse(f"skipping {skipped} batches of a second loader", skipped not in (0, done), why)
        present, loader.iteration = _GLOBAL.capture(), it.opening.iteration
        generators.restore(it.opening.generators)
        deque(islice(batches := whole(), done), maxlen=0)
        _GLOBAL.restore(present)
        it.pace, it.workers = -(-it.pace * it.workers // workers), workers
        it.given = it.used = done
        self._beside.append(it)
        self._resumed.append(it)
        return it, batches

    def before_update(self) -> None:
        why = (
            "a relaunch could not give those batches. Repeat it by `while True: yield from loader`"
        )
        refuse("training on after a second loader has run out, as `cycle` does", self._ran_out, why)
        is_late = any(it.loader < 0 for it in self._open)
        refuse(
            "training beside a loader that was prepared in the loop", is_late, "prepare it first"
        )
        is_early = {it.loader for it in self.due} & {it.loader for it in self._open}
        refuse("reading a second loader before the resume", is_early, "it would begin again")
        is_fast = any(it.given - it.used > it.pace for it in self._resumed)
        refuse("passing over a second loader's batches", is_fast, "it goes on by itself")
        self._beside, self._resumed = [*self._open], []
        for it in self._beside:
            it.used, it.pace = it.given, max(it.pace, it.given - it.used)

    def end_epoch(self) -> None:
        """A `zip` may have ended with its shorter loader."""
        self._ran_out.clear()

    def note(self) -> None:
        """A checkpoint may be of this place in the script."""
        orders = {}
        for number, (loader, generators) in enumerate(self._loaders):
            now = _Order(loader.iteration, _own(generators.capture()))
            unused = (it for it in self._open if it.loader == number and it not in self._beside)
            # A relaunch opens it again, if it was opened for the next step.
            orders[number] = next((it.opening for it in unused), now)
        beside = [it for it in self._beside if it in self._open or it.loader in self._ran_out]
        self._noted = _Saved(orders, [*map(msgspec.structs.replace, (*beside, *self.due))])

    def take_up(self) -> None:
        for number, (loader, generators) in enumerate(self._loaders):
            order = self._noted.orders.get(number)
            if order and all(it.loader != number for it in self._open):
                if order.iteration and loader.persistent_workers:  # They draw a seed only once.
                    with torch.random.fork_rng(devices=[]):
                        iter(loader.base_dataloader)
                loader.iteration = order.iteration
                generators.restore(_own(order.generators))

    def resume(self) -> None:
        self.due = [*map(msgspec.structs.replace, self._noted.passes)]
        self.take_up()

    def state_dict(self) -> Any:
        return msgspec.to_builtins(self._noted, builtin_types=[bytes])

    def load_state_dict(self, saved: Any, /) -> None:
        self._noted = msgspec.convert(saved or {}, _Saved, builtin_types=[bytes])


def _own(states: States) -> States:
    """Without the global generators."""
    return {name: it for name, it in states.items() if name in ("order", "seeds")}
