"""A launch that could not load the steps of one that is training must not make that one end."""

import asyncio
from collections.abc import Callable

from cotune.core.errors import InputError
from cotune.worker.context import Context
from cotune.worker.core.round_messages import Whereabouts
from cotune.worker.membership.controller_link import ask_about
from cotune.worker.membership.vacancy import knock
from cotune.worker.trainer import HasRecipe


class Vetting:
    """`on_passed` runs once a new group may ask for a generation. A misfit fails the worker."""

    def __init__(self, context: Context, on_passed: Callable[[], None]) -> None:
        self._context, self._on_passed = context, on_passed
        self._task: asyncio.Task[None] | None = None
        self._has_passed = False

    def has_passed(self) -> bool:
        """The first call begins it."""
        trainer = self._context.trainer
        if not (isinstance(trainer, HasRecipe) and self._context.placement.keeps_checkpoints):
            return True
        self._task = self._task or self._context.tasks.start(self._run(trainer))
        return self._has_passed

    def close(self) -> None:
        if self._task:
            self._task.cancel()

    async def _run(self, trainer: HasRecipe) -> None:
        ticket = self._context.placement.ticket
        while not (update := await ask_about(ticket)):
            pass
        doors = update.doors if update.entry and not update.entry.ending else ()
        found = await asyncio.gather(*(knock(ticket, door, asks_recipe=True) for door in doors))
        recipes = {it.rank: it.recipe for it in found if isinstance(it, Whereabouts) and it.recipe}
        if recipes:
            try:
                trainer.vet(recipes.get(self._context.placement.rank) or recipes[min(recipes)])
            except InputError as error:
                raise InputError(f"another launch of this job goes on, as {error}") from None
        self._has_passed = True
        self._on_passed()
