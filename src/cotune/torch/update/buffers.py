"""Keeps buffers and frozen parameters equal on all workers, as DDP does."""

from collections.abc import Iterable, Mapping

import msgspec
import torch
import xxhash
from torch import Tensor, nn

from cotune.core.errors import InputError
from cotune.torch.contents import raw
from cotune.torch.saving.trees import as_tensor

# What fits in a round's verdict, beside its tally.
ROOM_BYTES = 768 * 1024
# For a tensor's type, shape and hash.
ENTRY_BYTES = 40


class Value(msgspec.Struct, frozen=True, array_like=True):
    dtype: str
    shape: tuple[int, ...]
    digest: int
    # None if there was no room for it.
    data: bytes | None = None

    @classmethod
    def of(cls, tensor: Tensor, room: float) -> "Value":
        data, dtype = raw(tensor), str(tensor.dtype).removeprefix("torch.")
        digest = xxhash.xxh3_64_intdigest(data)
        return cls(dtype, tuple(tensor.shape), digest, bytes(data) if len(data) <= room else None)

    def equals(self, other: "Value | None") -> bool:
        return other is not None and self.without_data() == other.without_data()

    def without_data(self) -> "Value":
        return Value(self.dtype, self.shape, self.digest)

    def tensor(self) -> Tensor:
        assert self.data is not None
        tensor = torch.empty(self.shape, dtype=getattr(torch, self.dtype))
        if self.data:
            tensor.view(-1).view(torch.uint8).copy_(as_tensor(self.data))
        return tensor


class Buffers:
    """One worker offers all of them at the start, and after each step those that changed.

    A buffer that is not persistent and changes its shape is a cache, which each worker keeps.
    """

    def __init__(self, model: nn.Module) -> None:
        self.room: float = ROOM_BYTES
        self._model = model
        self._caches: set[str] = set()
        # As all workers held them after the last step; as this one began the step; and ended it.
        self._agreed: dict[str, Value] = {}
        self._before: dict[str, Value] = {}
        self._changed: dict[str, Value] = {}

    def offer_all(self) -> dict[str, Value]:
        parameters = self._model.named_parameters()
        frozen = {name: Value.of(p, ROOM_BYTES) for name, p in parameters if not p.requires_grad}
        return self._fit(self._read() | frozen)

    def adopt_all(self, offered: Mapping[str, Value]) -> None:
        self._write(offered)
        self._agreed = self._read()

    def begin(self) -> None:
        self._before = self._read(largest=ROOM_BYTES)

    def offer_changes(self) -> dict[str, Value]:
        self._changed = {}
        for name, value in self._read().items():
            agreed = self._agreed.get(name)
            if (agreed is None or agreed.shape != value.shape) and not self._is_persistent(name):
                self._caches.add(name)
            elif not value.equals(agreed):
                self._changed[name] = value
        return self._fit(self._changed)

    def too_large(self) -> dict[str, int]:
        """The hashes of the changed buffers that cannot be sent, and so must change alike."""
        offered = self._fit(self._changed)
        return {name: value.digest for name, value in offered.items() if value.data is None}

    def adopt(self, offered: Mapping[str, Value]) -> None:
        kept = {name: self._agreed[name] for name in self._changed.keys() & self._agreed.keys()}
        self._write(kept | dict(offered))
        self._agreed |= offered

    def undo(self) -> None:
        """A skipped step may have put NaN into running statistics."""
        self._write(self._before)

    def _read(self, largest: float = float("inf")) -> dict[str, Value]:
        return {
            name: Value.of(buffer, self.room)
            for name, buffer in self._model.named_buffers()
            if name not in self._caches and _is_plain(buffer) and buffer.nbytes <= largest
        }

    def _fit(self, values: Mapping[str, Value]) -> dict[str, Value]:
        room, fitted = self.room - sum(len(name) + ENTRY_BYTES for name in values), {}
        for name, value in sorted(values.items(), key=lambda item: len(item[1].data or b"")):
            room -= len(value.data or b"")
            fitted[name] = value if room >= 0 else value.without_data()
        return fitted

    def _write(self, values: Mapping[str, Value]) -> None:
        for name, value in values.items():
            if name in self._caches:
                continue
            # By name each time, since a module may replace its buffer rather than write to it.
            module, attribute = self._owner(name)
            held = getattr(module, attribute, None)
            if held is not None and value.equals(Value.of(held, 0)):
                continue
            if value.data is None:
                raise refuse_differing([name])
            new = value.tensor()
            if held is None:
                module.register_buffer(attribute, new, self._is_persistent(name))
            elif (held.shape, held.dtype) == (new.shape, new.dtype) and 0 not in held.stride():
                held.data.copy_(new)
            else:
                held.data = new

    def _is_persistent(self, name: str) -> bool:
        module, attribute = self._owner(name)
        return attribute not in module._non_persistent_buffers_set

    def _owner(self, name: str) -> tuple[nn.Module, str]:
        path, _, attribute = name.rpartition(".")
        return self._model.get_submodule(path), attribute


def refuse_differing(names: Iterable[str]) -> InputError:
    return InputError(
        f"the buffer or frozen parameter {min(names)} differs between workers, and at most "
        f"{ROOM_BYTES:,} bytes of these are shared; make it from the same seed on all ranks, or "
        "keep it as a plain attribute if each needs its own"
    )


def _is_plain(tensor: Tensor) -> bool:
    return tensor.layout == torch.strided and not tensor.is_quantized
