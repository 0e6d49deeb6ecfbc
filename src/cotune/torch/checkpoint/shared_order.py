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
        # A step has shown that the script does not seed its ranks apart.
        self._is_shared = False

    def observe(self, is_shared: bool) -> None:
        """A job that goes back to its start has no saved order to refuse a latecomer by."""
        if self._is_shared and not is_shared:
            raise InputError(_OTHER_ORDER)
        self._is_shared = is_shared

    def state_dict(self) -> dict[str, str]:
        return {"order": str(self._order)} if self._order and self._is_shared else {}

    def load_state_dict(self, state: Mapping[str, Any] | None) -> None:
        if state and state["order"] != str(self._order) and self._is_latecomer():
            raise InputError(_OTHER_ORDER)
