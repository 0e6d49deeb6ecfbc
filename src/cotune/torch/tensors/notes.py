"""The plain attributes in which modules note what their buffers hold, such as a cache's length.

A buffer that went back without its note would stay empty for good. So a note is any number or
tensor that changes along with a buffer of its module, and it goes wherever that buffer does. So
does a record: a small list, set, dictionary or object of plain values.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import Any

from torch import Tensor, nn
from torch.nn.modules.batchnorm import _NormBase
from torch.utils._pytree import tree_leaves

from cotune.torch.tensors import records

ABSENT = object()
_Attributes = dict[str, Any]
_Records = dict[str, tuple[object, records.Contents]]
_STOCK = frozenset(vars(nn.Module()))
# After the name of a record, among a module's saved notes.
_CONTENTS = "[]"


class Notes:
    """Modules go by their paths, and buffers by their names in the model."""

    def __init__(self) -> None:
        # Those that have buffers, or hold one that does.
        self._modules: dict[str, nn.Module] = {}
        # Their attributes when the buffers were last read; and with their buffers as a step began.
        self._seen: dict[str, _Attributes] = {}
        self._before: dict[str, tuple[_Attributes, _Attributes]] = {}
        # The notes that have been found, as they were until then.
        self._first: dict[str, _Attributes] = {}
        # The same three for records.
        self._seen_records: dict[str, _Records] = {}
        self._records_before: dict[str, _Records] = {}
        self._first_records: dict[str, dict[str, records.Contents]] = {}

    def watch(self, modules: Mapping[str, nn.Module]) -> None:
        owners = (at for at, it in modules.items() if it._buffers and not isinstance(it, _NormBase))
        self._modules = {path: modules[path] for path in holders(f"{at}." for at in owners)}

    def look(self, changed: Iterable[str]) -> None:
        """These buffers have, since the last call."""
        for path in {*map(owner_of, changed)} & self._seen.keys() & self._modules.keys():
            if found := changes(self._seen[path], self._modules[path]):
                self._first[path] = found | self._first.get(path, {})
            for name, (record, was) in self._seen_records[path].items():
                if records.has_changed(record, was):
                    self._first_records.setdefault(path, {}).setdefault(name, was)
                    self._first.setdefault(path, {})
        self._seen = {path: vars(it).copy() for path, it in self._modules.items()}
        self._seen_records = {path: _records_in(held) for path, held in self._seen.items()}

    def begin(self) -> None:
        """Just after a `look`."""
        modules = self._modules.items()
        self._before = {path: (self._seen[path], dict(it._buffers.items())) for path, it in modules}
        self._records_before = self._seen_records

    def undo(self, changed: Iterable[str]) -> None:
        """Before these buffers get the values back that they had at `begin`."""
        for path in holders(changed) & self._before.keys() & self._modules.keys():
            module, (attributes, buffers) = self._modules[path], self._before[path]
            _set(module, changes(attributes, module))
            for record, was in self._records_before[path].values():
                if records.has_changed(record, was):
                    records.refill(record, was)
            for name, new in [*module._buffers.items()]:  # It may be one that the module keeps too.
                old = buffers.get(name)
                if old is not None and new is not None and old.shape == new.shape:
                    module._buffers[name] = old

    def saved(self) -> dict[str, _Attributes | None]:
        """None stands for a module that keeps more than numbers, and so is left alone."""
        found: dict[str, _Attributes | None] = {}
        for path in sorted(self._first.keys() & self._modules.keys()):
            held = vars(self._modules[path])
            notes = {name: held[name] for name in sorted(self._first[path]) if name in held}
            is_whole = all(map(_is_number, notes.values())) and not _has_cache(held)
            for name, first in sorted(self._first_records.get(path, {}).items()):
                # One that has outgrown a record was a log, and the others are saved without it.
                if (to_save := records.to_save(held.get(name), first)) is not None:
                    notes[name + _CONTENTS] = to_save
            found[path] = notes if is_whole else None
        return found

    def load(self, saved: Mapping[str, _Attributes | None], without: Collection[str]) -> None:
        for path in (self._first.keys() | saved.keys()) & self._modules.keys():
            if path not in without and (notes := saved.get(path, {})) is not None:
                module = self._modules[path]
                notes = self._load_records(path, notes)
                first = {name: vars(module).get(name, ABSENT) for name in notes}
                self._first[path] = first | self._first.get(path, {})
                _set(module, self._first[path] | notes)
        self.look(())

    def _load_records(self, path: str, notes: _Attributes) -> _Attributes:
        """Returns the other notes."""
        saved = {n.removesuffix(_CONTENTS): it for n, it in notes.items() if n.endswith(_CONTENTS)}
        first = self._first_records.setdefault(path, {})
        for name, (record, now) in _records_in(vars(self._modules[path])).items():
            if name in saved or name in first:
                was = first.setdefault(name, now)
                held = saved.get(name, was)
                records.refill(record, was | held if isinstance(was, dict) else held)
        return {name: it for name, it in notes.items() if not name.endswith(_CONTENTS)}


def owner_of(name: str) -> str:
    return name.rpartition(".")[0]


def holders(names: Iterable[str]) -> set[str]:
    owners = {*map(owner_of, names)}
    return owners | holders(owners - {""}) if owners else owners


def changes(old: _Attributes, module: nn.Module) -> _Attributes:
    """With their old values."""
    new = vars(module)
    names = (old.keys() | new.keys()) - {"training"}
    pairs = ((name, old.get(name, ABSENT), new.get(name, ABSENT)) for name in names)
    return {n: was for n, was, now in pairs if was is not now and _is_note(was) and _is_note(now)}


def _records_in(attributes: _Attributes) -> _Records:
    names = (name for name in attributes.keys() - _STOCK if not _is_number(attributes[name]))
    found = ((name, attributes[name], records.contents(attributes[name])) for name in names)
    return {name: (record, held) for name, record, held in found if held is not None}


def _set(module: nn.Module, attributes: _Attributes) -> None:
    for name, value in attributes.items():
        if value is ABSENT:
            vars(module).pop(name, None)
        else:
            vars(module)[name] = value


def _has_cache(attributes: _Attributes) -> bool:
    """No checkpoint holds it, so none may hold its length."""
    own = (it for name, it in attributes.items() if name not in ("_parameters", "_buffers"))
    held = tree_leaves([it for it in own if isinstance(it, tuple | list | dict)])
    return any(isinstance(it, Tensor) and it.ndim for it in held)


def _is_note(value: object) -> bool:
    return value is ABSENT or isinstance(value, Tensor | tuple | list | dict) or _is_number(value)


def _is_number(value: object) -> bool:
    if isinstance(value, Tensor):
        return type(value) is Tensor and not (value.ndim or value.requires_grad)
    if isinstance(value, tuple):
        return all(map(_is_number, value))
    return value is None or type(value) in (bool, int, float)
