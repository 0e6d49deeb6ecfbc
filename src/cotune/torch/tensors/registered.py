"""Takes back the registering of a buffer, which has no earlier value to go back to."""

from collections.abc import Iterable, Mapping
from typing import Any

from torch import Tensor, nn

from cotune.torch.tensors.notes import ABSENT, changes, holders, owner_of


class Registered:
    """Its module then registers it anew. Until `remove`, the script finds it as under stock."""

    def __init__(self) -> None:
        # By the prefix of their buffers' names; with their attributes and buffers as a step began.
        self._modules: Mapping[str, nn.Module] = {}
        self._before: list[tuple[dict[str, Any], dict[str, Any]]] = []
        # A module's table and a key in it, with its value after the step, and before.
        self._due: list[tuple[dict[str, Any], str, object, object]] = []

    def begin(self, modules: Mapping[str, nn.Module]) -> None:
        self._modules = modules
        self._before = [(vars(it).copy(), dict(it._buffers.items())) for it in modules.values()]

    def added(self) -> list[str]:
        """The buffers that the modules lacked as the step began."""
        pairs = zip(self._modules.items(), self._before, strict=True)
        return [
            prefix + name
            for (prefix, module), (_, before) in pairs
            for name, buffer in module._buffers.items()
            if buffer is not None and before.get(name) is None
        ]

    def added_for_good(self) -> list[str]:
        """Of those `added`. One beside which its module has noted more than a flag is a cache."""
        modules = zip(self._modules.items(), self._before, strict=True)
        tables = {prefix[:-1]: (was, vars(module)) for (prefix, module), (was, _) in modules}
        return [name for name in self.added() if not _has_key(*tables[owner_of(name)])]

    def take_back(self, names: Iterable[str]) -> None:
        """With all else that their modules have registered or noted in this step."""
        owners = {owner_of(name): name for name in names}
        paths = holders(owners.values())
        for (prefix, module), before in zip(self._modules.items(), self._before, strict=True):
            if (path := prefix[:-1]) in paths:
                self._note(vars(module), changes(before[0], module))
            if path in owners:
                new = (name for name in module._buffers if before[1].get(name) is None)
                self._note(module._buffers, {name: before[1].get(name, ABSENT) for name in new})

    def _note(self, table: dict[str, Any], old: Mapping[str, object]) -> None:
        self._due += ((table, key, table.get(key, ABSENT), it) for key, it in old.items())

    def remove(self) -> None:
        """But for what the script has replaced since."""
        due, self._due = self._due, []
        for table, key, after, before in due:
            if table.get(key, ABSENT) is after:
                table[key] = before
                if before is ABSENT:
                    del table[key]


def _has_key(before: dict[str, Any], now: dict[str, Any]) -> bool:
    assigned = (it for name, it in now.items() if before.get(name, ABSENT) is not it)
    return not all(isinstance(it, bool | Tensor) for it in assigned)
