"""A model that comes back as it was saved, beyond what PyTorch restores."""

from collections.abc import Mapping
from itertools import product
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.utils import prune

from cotune.core.errors import InputError
from cotune.storage.checkpoints.weights import uncompiled_name
from cotune.torch.checkpoint.built_buffers import BuiltBuffers
from cotune.torch.checkpoint.compiled import named_like, uncompiled
from cotune.torch.tensors import late_buffers
from cotune.torch.tensors.buffers import ROOM_BYTES, Buffers
from cotune.torch.tensors.notes import owner_of

# Before the name of a buffer that a new process's model may lack.
_ADDED = "added "
# Before that of one which no step has updated since, and which its module makes only once.
_LATE = "late "
NOTES = "modules' notes"


class ModelPart:
    def __init__(self, model: nn.Module) -> None:
        self._model = model

    def state_dict(self) -> Any:
        return uncompiled(self._model.state_dict())

    def load_state_dict(self, saved: Any) -> None:
        self._prune_as(uncompiled(saved))
        saved = named_like(saved, self._model.state_dict())
        for name, buffer in self._model.named_buffers(remove_duplicate=False):
            if name in saved and saved[name].shape != buffer.shape:
                owner, _, attribute = name.rpartition(".")  # It changed size in training.
                setattr(
                    self._model.get_submodule(owner), attribute, buffer.new_empty(saved[name].shape)
                )
        # Its own `state_dict` may leave out a part, such as a frozen backbone.
        parameters = {name for name, _ in self._model.named_parameters(remove_duplicate=False)}
        known = parameters | {name for name, _ in self._model.named_buffers(remove_duplicate=False)}
        is_part = saved.keys() <= known and parameters - saved.keys()
        if is_part and saved.keys() == self._model.state_dict().keys():
            self._model.load_state_dict(saved, strict=False)
        else:
            self._model.load_state_dict(saved)

    def _prune_as(self, saved: Mapping[str, Any]) -> None:
        """PyTorch's pruning renames a parameter, and gives it a mask."""
        for path, module in self._model.named_modules(remove_duplicate=False):
            prefix = uncompiled_name(path and f"{path}.")
            for name, _ in [*module._parameters.items()]:  # TorchScript's cannot be iterated.
                plain = name.removesuffix("_orig")
                if {f"{prefix}{name}_orig", f"{prefix}{name}_mask"} <= saved.keys():
                    prune.identity(module, name)  # type: ignore[no-untyped-call]
                elif (
                    plain != name and f"{plain}_mask" in module._buffers and prefix + plain in saved
                ):
                    prune.remove(module, plain)  # type: ignore[no-untyped-call]


class PassingBuffers:
    """The buffers that a state dict leaves out, though training may change them.

    They all come from one rank, as must the `dynamic` ones, which may differ between steps.
    """

    def __init__(self, model: nn.Module, buffers: Buffers) -> None:
        self._model, self._dynamic, self._added = model, buffers.dynamic, buffers.updated
        self._buffers, self.built = buffers, BuiltBuffers(lambda: by_path(self._tensors()))

    def admit(self, built: Mapping[str, int] | None, saved: Mapping[str, Any]) -> None:
        self.built.admit(built or {}, by_path(saved))

    def state_dict(self) -> dict[str, Any]:
        self._buffers.find_notes()
        notes = {_path(path): its for path, its in self._buffers.notes.saved().items()}
        tensors = {
            _LATE + key if key.removeprefix(".") in self._buffers.lasting else key: buffer
            for key, buffer in self._tensors().items()
        }
        for prefix, module in self._model.named_modules():
            due = late_buffers.expected(module).items()
            tensors |= {f"{_LATE}{prefix}.{name}": saved for name, saved in due}
        return tensors | ({NOTES: notes} if notes else {})

    def _tensors(self) -> dict[str, Any]:
        return {
            self._key(f"{prefix}.{name}"): buffer
            for prefix, module in self._model.named_modules()
            for name, buffer in module.named_buffers(recurse=False)
            if buffer.layout == torch.strided
            if name in module._non_persistent_buffers_set or self._may_differ(prefix, name, buffer)
        }

    def _key(self, path: str) -> str:
        return _ADDED + path if path.removeprefix(".") in self._added else path

    def _may_differ(self, prefix: str, name: str, buffer: Tensor) -> bool:
        return f"{prefix}.{name}".removeprefix(".") in self._dynamic and buffer.nbytes <= ROOM_BYTES

    def load_state_dict(self, saved: Mapping[str, Any]) -> None:
        self._buffers.find_notes()
        notes = (tensors := dict(saved)).pop(NOTES, {})
        self._load_late(tensors)
        unloaded = {*map(owner_of, self._load_tensors(tensors))}
        self._buffers.find_notes(was_loaded=True)  # A module may have been given its first buffer.
        paths = {path: _path(path) for path, _ in self._model.named_modules()}
        self._buffers.notes.load(
            {path: notes[plain] for path, plain in paths.items() if plain in notes},
            without={path for path, plain in paths.items() if plain in unloaded},
        )

    def _load_late(self, saved: Mapping[str, Tensor]) -> None:
        late_buffers.forget(self._model.modules())
        late = by_path({key: it for key, it in saved.items() if key.startswith(_LATE)})
        # Of the wrappers that have one path, the innermost module comes last.
        modules = {_path(prefix): it for prefix, it in self._model.named_modules() if late}
        for path, value in late.items():
            owner, _, name = path.rpartition(".")
            if owner in modules and modules[owner]._buffers.get(name) is None:
                late_buffers.expect(modules[owner], name, value)

    def _load_tensors(self, saved: Mapping[str, Tensor]) -> set[str]:
        """Returns the names of those that the model has no place for."""
        added = [_path(name) for name in saved if name.startswith(_ADDED)]
        saved = by_path(saved)
        for path, (prefix, module) in product(added, self._model.named_modules()):
            name = path.rpartition(".")[2]
            if _path(f"{prefix}.{name}") == path:
                self._added.add(f"{prefix}.{name}".removeprefix("."))
                if getattr(module, name, None) is None:
                    module.register_buffer(name, saved[path].clone(), persistent=False)
        unloaded = set(saved)
        for key, buffer in self._model.named_buffers(remove_duplicate=False):
            name = _path(key)
            # One of another size is a cache, which its module fills again.
            fits = name in saved and saved[name].shape == buffer.shape
            if fits and not torch.equal(buffer, saved[name].to(buffer.dtype)):
                buffer.detach().copy_(saved[name])
            unloaded -= {name} if fits else set()
        return unloaded


def require_same_order(saved: Mapping[str, Any], present: Mapping[str, Any]) -> None:
    """Of two states of a model. What streaming pods hold of a weight goes by its place."""
    was, now = ([it for it in one if it in saved and it in present] for one in (saved, present))
    if moved := [pair for pair in zip(was, now, strict=True) if pair[0] != pair[1]]:
        raise InputError(
            "the checkpoint is of a job that streamed, and its model had {} where this one has "
            "{}: register the layers in that order".format(*moved[0])
        )


def by_path(named: Mapping[str, Tensor]) -> dict[str, Tensor]:
    return {_path(name): value for name, value in named.items()}


def _path(name: str) -> str:
    return uncompiled_name(name.removeprefix(_ADDED).removeprefix(_LATE)).removeprefix(".")
