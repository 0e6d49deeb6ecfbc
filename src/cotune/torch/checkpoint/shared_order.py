"""Refuses a replacement that would stride through another order than the job's workers do."""

from collections.abc import Callable, Mapping
from typing import Any

from cotune.core.errors import InputError

_OTHER_ORDER = (
    "a new worker's DistributedSampler has another seed, size or shuffle than those of the workers "
    "that it joins, so samples would be lost or repeated"
)


class SharedOrder:
    """`order` is as in `Source`. A whole launch may change it, and checks that by itself."""

    def __init__(self, order: int, is_latecomer: Callable[[], bool]) -> None:
        self._order, self._is_latecomer = order, is_latecomer
        # Whether a step has shown that the script seeds its ranks alike. None: none has compared.
        self._is_shared: bool | None = None
        # One worker has dealt a whole step from its own order, as when it mirrors.
        self._is_assumed = False

    @property
    def shared(self) -> int:
        """The order that the job's steps have followed, or 0 if each rank may have its own."""
        return self._order * (self._is_assumed if self._is_shared is None else self._is_shared)

    def observe(self, is_shared: bool) -> None:
        """A job that goes back to its start has no saved order to refuse a latecomer by."""
        if self._is_shared and not is_shared:
            raise InputError(_OTHER_ORDER)
        self._is_shared = is_shared

    def assume(self) -> None:
        self._is_assumed = True

    def require(self, order: int) -> None:
        if order and order != self._order and self._is_latecomer():
            raise InputError(_OTHER_ORDER)

    def state_dict(self) -> dict[str, str]:
        return {"order": str(self.shared)} if self.shared else {}

    def load_state_dict(self, state: Mapping[str, Any] | None) -> None:
        self.require(int(state["order"]) if state else 0)
