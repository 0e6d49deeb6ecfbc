"""Gives all workers the same buffers and frozen parameters before a forward pass, as DDP does."""

from collections.abc import Iterable, Mapping
from itertools import chain, filterfalse, starmap
from math import inf
from operator import attrgetter, methodcaller
from typing import Any, NamedTuple, TypeAlias

import msgspec
import torch
import xxhash
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _NormBase
from torch.nn.modules.module import register_module_forward_pre_hook
from torch.utils.hooks import RemovableHandle

from cotune.core.errors import InputError
from cotune.torch.checkpoint.trees import as_tensor
from cotune.torch.tensors.extra_state import ExtraState
from cotune.torch.tensors.flat import Places
from cotune.torch.tensors.memory import address, is_flat, local, raw
from cotune.torch.tensors.notes import Notes
from cotune.torch.tensors.registered import Registered

# What fits in a round's verdict, beside its tally.
ROOM_BYTES = 768 * 1024
# For a tensor's type, shape and hash.
ENTRY_BYTES = 40
RUNNING_AVERAGES = "running_mean", "running_var"
# Among the dynamic buffers, it stands for those that not all workers know of yet.
_ANY_NEW = "*"
_TABLES = attrgetter("_modules", "_buffers")
_KEYS, _VALUES = methodcaller("keys"), methodcaller("values")


class Value(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    dtype: str
    shape: tuple[int, ...]
    digest: int
    # None if there was no room for it.
    data: bytes | None = None
    # In the first offer of a buffer that was added in training, and is not persistent.
    is_late: bool = False
    # Only such an offer says so, as the others may lack both its data and the buffer.
    is_non_finite: bool = False

    @classmethod
    def of(cls, tensor: Tensor, room: float) -> "Value":
        return _View.of(tensor).value(room)

    def equals(self, other: "Value | None") -> bool:
        return other is not None and self.digest == other.digest and self.is_shaped_as(other)

    def is_shaped_as(self, other: "Value") -> bool:
        return self.shape == other.shape and self.dtype == other.dtype

    def without_data(self) -> "Value":
        return Value(self.dtype, self.shape, self.digest, None, self.is_late, self.is_non_finite)

    def tensor(self) -> Tensor:
        assert self.data is not None
        tensor = torch.empty(self.shape, dtype=getattr(torch, self.dtype))
        if self.data:
            tensor.view(-1).view(torch.uint8).copy_(as_tensor(self.data))
        return tensor


class _View(NamedTuple):
    """Finding a small tensor's bytes costs more than reading them, so this is kept."""

    data: memoryview
    dtype: str
    shape: tuple[int, ...]

    @classmethod
    def of(cls, tensor: Tensor) -> "_View":
        return cls(raw(tensor), str(tensor.dtype).removeprefix("torch."), tuple(tensor.shape))

    def value(self, room: float) -> Value:
        data, dtype, shape = self
        kept = bytes(data) if len(data) <= room else None
        return Value(dtype, shape, xxhash.xxh3_64_intdigest(data), kept)


# By name; or the bytes alone, by its place in the first offer, if type and shape are still those.
Offered: TypeAlias = dict[str | int, Value | bytes]
_decode = msgspec.msgpack.Decoder(Offered).decode


class Buffers:
    """One worker offers all of them at the start, and with each vote those that changed.

    The others take those only before their next forward pass, as the script may first use its own.
    What it has written meanwhile comes from the lead, in a broadcast. journal/buffers.md says why.
    A buffer that is not persistent is a cache, which each worker keeps, if it changes its shape or
    is added with another shape than the lead's.
    """

    def __init__(self, model: nn.Module) -> None:
        self.room: float = ROOM_BYTES
        self._model = model
        self._caches: set[str] = set()
        # Added in training, and not persistent. The module of a new process makes such a buffer
        # again, so that is given only the ones that training has `updated` since.
        self._late: set[str] = set()
        self.updated: set[str] = set()
        # And those that it makes once, which then get the saved values.
        self.lasting: set[str] = set()
        # False if no step can come again, so that a broadcast cannot wait until it is needed.
        self.may_redo = True
        # As all workers held them after the last step; as this one began the step; and ended it.
        self._agreed: dict[str, Value] = {}
        self._before: dict[str, Value] = {}
        self._changed: dict[str, Value] = {}
        self._too_large: dict[str, int] = {}
        # Those that this worker has changed otherwise than was agreed.
        self.overruled: set[str] = set()
        # Those that an offer has changed, but for normalisation layers'. The same on all workers.
        self.dynamic: set[str] = set()
        # The agreed values that this worker has yet to take, and how each buffer was at its vote.
        self._pending: dict[str, Value] = {}
        self._at_vote: dict[str, tuple[Value, object]] = {}
        self._hook: RemovableHandle | None = None
        # The first offer, which all workers have, without its data.
        self._first: list[tuple[str, Value]] = []
        self._places: dict[str, int] = {}
        # By the prefix of their buffers' names.
        self._modules: dict[str, nn.Module] = {}
        # By name, of the flat buffers: each with where and how it lay.
        self._views: dict[str, tuple[Tensor, object, _View]] = {}
        self._parts: tuple[object, object] | None = None
        self._named: dict[str, Tensor] = {}
        # All the views stand while those are the same, lie where they did, and none is a new cache.
        self._all: list[tuple[str, Tensor, _View]] = []
        self._viewed: object = None
        self._viewed_at: tuple[object, int] | None = None
        # With the buffers as they were when it last looked.
        self.notes, self._noted = Notes(), dict[str, Value]()
        self._registered = Registered()
        self.added, self._extra_state = self._registered.added, ExtraState()

    def offer_all(self, untrained: Iterable[Tensor]) -> Offered:
        self.catch_up()
        parameters, still = self._model.named_parameters(), set(untrained)
        frozen = {name: Value.of(p, ROOM_BYTES) for name, p in parameters if p in still}
        return dict(self._fit(self._read() | frozen).items())

    def adopt_all(self, offered: Offered) -> None:
        self.catch_up()
        self.dynamic.clear()
        values, self._modules, self._parts = self._in_full(offered), {}, None
        self.write(values)
        self._agreed = self._read()
        self._first = [(name, value.without_data()) for name, value in values.items()]
        self._places = {name: place for place, name in enumerate(values)}

    def begin(self) -> None:
        self.catch_up()
        before, self._before = self._before, {}
        for name, _, view in self._all_views():
            # A large one is copied again only if it has changed.
            is_same = len(view.data) > ROOM_BYTES and view.value(0).equals(before.get(name))
            self._before[name] = before[name] if is_same else view.value(inf)
        self._note(self._before)
        self.notes.begin()
        self._registered.begin(self._modules)
        self._extra_state.begin()

    def find_notes(self, was_loaded: bool = False) -> None:
        """Between steps. What a load has changed tells nothing."""
        self._noted = {} if was_loaded else self._noted
        self._note(self._hashes())

    def _note(self, now: dict[str, Value]) -> None:
        before, self._noted = self._noted, now
        self.notes.look(n for n in _differing(now, before) if now[n].shape == before[n].shape)

    def _hashes(self) -> dict[str, Value]:
        return {name: view.value(0) for name, _, view in self._all_views()}

    def unshared_writes(self) -> dict[str, int]:
        """The hashes of those that began this step otherwise than agreed, with no broadcast."""
        if self.dynamic:
            return {}
        written = ((n, it) for n, it in self._before.items() if not it.equals(self._agreed.get(n)))
        return {name: it.digest for name, it in written if self._is_shared(name, it)}

    def broadcastable(self) -> set[str]:
        """The same on all workers."""
        return {name for name, value in self._agreed.items() if self._is_shared(name, value)}

    def begin_broadcasts(self) -> None:
        """The workers have begun a step with different buffers, and will do it again."""
        if not self.may_redo:
            raise InputError(
                "a buffer that was added between two steps differs between workers: register it "
                "before the job starts, or keep it as a plain attribute if each needs its own"
            )
        self.dynamic |= self.broadcastable() | {_ANY_NEW}

    def _is_shared(self, name: str, value: Value) -> bool:
        is_reshaped = value.shape != self._agreed.get(name, value).shape
        is_cache = is_reshaped and not self._is_persistent(name)
        return not (is_cache or isinstance(self._owner(name)[0], _NormBase))

    def offer_changes(self) -> Offered:
        self._changed, self._at_vote = {}, {}
        for name, buffer, view in self._all_views():
            value, agreed = view.value(self.room), self._agreed.get(name)
            self._at_vote[name] = value, _version(buffer)
            if agreed is None and not self._is_persistent(name):
                self._changed[name] = msgspec.structs.replace(
                    value, is_late=True, is_non_finite=_is_spoiled(buffer)
                )
            elif agreed and agreed.shape != value.shape and not self._is_persistent(name):
                self._caches.add(name)
            elif not value.equals(agreed):
                self._changed[name] = value
        fitted = self._fit(self._changed).items() if self._changed else ()
        self._too_large = {name: value.digest for name, value in fitted if _is_unsent(value)}
        return dict(self._in_brief(name, value) for name, value in fitted)

    def too_large(self) -> dict[str, int]:
        """The hashes of the changed buffers that cannot be sent, and so must change alike."""
        return self._too_large

    def without_unsent(self, offered: Offered) -> Offered:
        """So that `adopt` leaves those alone which could not be sent, though they may differ."""
        for name in self._too_large:
            self._changed.pop(name, None)
        return {key: it for key, it in offered.items() if not _is_unsent(it)}

    def adopt(self, offered: Offered) -> None:
        """After a step. Normalisation layers get theirs at once: only an evaluation reads them."""
        if not (offered or self._changed or self._pending):
            return
        values = self._in_full(offered)
        due = self._agree_on(values)
        others = {name for name in due if not isinstance(self._owner(name)[0], _NormBase)}
        self.dynamic |= others & {
            n for n, it in values.items() if not (it.is_late and self.may_redo)
        }
        self._pending = {name: due.pop(name) for name in others}
        self.write(due, unless_written=True)
        is_behind = any(not it.equals(self._changed.get(n)) for n, it in self._pending.items())
        if is_behind and not self._hook:
            # On the model itself, it would get into the script's copies of that.
            self._hook = register_module_forward_pre_hook(self._before_forward)

    def catch_up(self) -> None:
        """Takes the agreed values, where the script has written nothing since the vote."""
        if self._hook:
            self._hook.remove()
        pending, self._pending, self._hook = self._pending, {}, None
        self.write(pending, unless_written=True)
        self._registered.remove()

    def offer_broadcast(self) -> bytes:
        self.catch_up()
        return msgspec.msgpack.encode(self.without_unsent(self.offer_changes()))

    def adopt_broadcast(self, packed: bytes) -> None:
        """One that is too large to be in it is left for the vote, which compares it."""
        self.offer_broadcast()  # Finds what this worker has written.
        self.write(self._agree_on(self._in_full(_decode(packed))))

    def _agree_on(self, values: dict[str, Value]) -> dict[str, Value]:
        """Returns them, with the old values of what only this worker has changed."""
        self._sort_out_late(values)
        kept = {name: self._agreed[name] for name in self._changed.keys() & self._agreed.keys()}
        self._agreed |= values
        changed = self._changed.items()
        self.overruled |= {name for name, own in changed if not own.equals(self._agreed.get(name))}
        return kept | values

    def _sort_out_late(self, values: dict[str, Value]) -> None:
        late = {name for name, it in chain(self._changed.items(), values.items()) if it.is_late}
        self.updated |= self._late & values.keys() - late
        self._late |= late
        for name in late:
            own, theirs = self._changed.get(name), values.get(name)
            if not (own and theirs and own.is_shaped_as(theirs)):
                self._caches.add(name)
                self._changed.pop(name, None)

    def _before_forward(self, module: nn.Module, _: object) -> None:
        """An evaluation between two steps may call only parts of the model."""
        if torch.compiler.is_compiling():
            return
        if module is self._model or (not self._model.training and module in self._modules.values()):
            self.catch_up()

    def _is_written(self, name: str, buffer: Tensor | None, now: Value | None) -> bool:
        """Since the vote. The version shows a write that has left the value as it was."""
        if name not in self._at_vote:
            return False
        value, version = self._at_vote[name]
        return buffer is None or not value.equals(now) or version != _version(buffer)

    def running_averages(self, offered: Offered) -> dict[str, dict[int, bytes]]:
        """By attribute and place: those in fp32 that only this step's normalisation has moved."""
        found: dict[str, dict[int, bytes]] = {}
        for place, data in offered.items():
            if isinstance(place, int) and isinstance(data, bytes):
                name, first = self._first[place]
                (module, attribute), agreed = self._owner(name), self._agreed.get(name, first)
                is_average = isinstance(module, _NormBase) and attribute in RUNNING_AVERAGES
                is_usual = first.dtype == "float32" and agreed.is_shaped_as(first) and agreed.data
                if is_average and module.training and is_usual and agreed == self._before.get(name):
                    found.setdefault(attribute, {})[place] = data
        return found

    def agreed(self, place: int) -> bytes:
        return self._agreed[self._first[place][0]].data or b""

    def momentum(self, place: int) -> float | None:
        """Of one of the `running_averages`."""
        return getattr(self._owner(self._first[place][0])[0], "momentum", None)

    def skip(self, offered: Offered, is_alone: bool, keeps: bool) -> None:
        """Stock `keeps` what such a step wrote, but that may be NaN in running statistics."""
        values, own = self._in_full(offered), self._hashes()
        new = {name: it for name, it in own.items() if name not in self._before}
        if is_alone:
            values = _differing(own, self._before)
        # Those that only this worker has spoiled are replaced, unless the step is taken back.
        spoiled = {name for name in new if self._is_spoiled(name, values.get(name, own[name]))}
        is_sound = not (spoiled if is_alone else spoiled & values.keys())
        if keeps and values and is_sound and all(starmap(self._is_finite, values.items())):
            self.adopt(offered)
        else:
            self._undo_buffers()
            self._registered.take_back(spoiled | {n for n in new if self._is_spoiled(n, own[n])})

    def _is_spoiled(self, name: str, value: Value) -> bool:
        if value.is_late:
            return value.is_non_finite
        return _is_spoiled(getattr(*self._owner(name)) if value.data is None else value.tensor())

    def _is_finite(self, name: str, value: Value) -> bool:
        """The same on all workers, as they have compared any that was too large to send."""
        if value.data is None and value.is_late:
            return not value.is_non_finite
        tensor = getattr(*self._owner(name)) if value.data is None else value.tensor()
        return _all_finite(tensor)

    def undo(self) -> None:
        self._undo_buffers()
        self._extra_state.undo()

    def _undo_buffers(self) -> None:
        old = {name: it for name, it in self._before.items() if not self._has_grown(name)}
        self.notes.undo(_differing(self._hashes(), old))
        self.write(old)

    @property
    def has_some(self) -> bool:
        return bool(self._named)

    def tables(self) -> list[dict[str, Any]]:
        """Each module's attributes and buffers. A scripted one has no `dict` for those."""
        modules = self._modules.values()
        held = [*map(vars, modules), *map(attrgetter("_buffers"), modules)]
        return [it for it in held if type(it) is dict]

    def written(self) -> dict[str, Value]:
        """Since the step began."""
        views, before = self._all_views() if self._before else (), self._before
        known = ((name, view) for name, _, view in views if name in before)
        return {name: it.value(inf) for name, it in known if not it.value(0).equals(before[name])}

    def present(self) -> dict[str, Value]:
        """Inside a step."""
        return self._before | self.written()

    def take_back(self, names: Iterable[str]) -> None:
        self.write({name: self._before[name] for name in names})

    def _has_grown(self, name: str) -> bool:
        """As a cache does, whose module may have noted its new length."""
        held = getattr(*self._owner(name), None)
        before = self._before[name]
        return held is not None and held.shape != before.shape and not self._is_persistent(name)

    def _in_brief(self, name: str, value: Value) -> tuple[str | int, Value | bytes]:
        place = self._places.get(name)
        if place is None or value.data is None or not value.is_shaped_as(self._first[place][1]):
            return name, value
        return place, value.data

    def _in_full(self, offered: Offered) -> dict[str, Value]:
        values = {}
        for key, value in offered.items():
            if isinstance(value, bytes):
                key, first = self._first[int(key)]
                value = Value(first.dtype, first.shape, xxhash.xxh3_64_intdigest(value), value)
            values[str(key)] = value
        return values

    def _named_buffers(self) -> dict[str, Tensor]:
        """As the model's own method. It is the same object for as long as the model's parts are."""
        if self._parts is None or self._parts[0] != self._parts_now()[0]:
            modules = self._model.named_modules()
            self._modules = {name and f"{name}.": module for name, module in modules}
            self._parts, first = self._parts_now(), dict[int, tuple[str, Tensor]]()
            for prefix, module in self._modules.items():
                for name, buffer in module._buffers.items():
                    if buffer is not None:
                        first.setdefault(id(buffer), (prefix + name, buffer))
            self._named = dict(first.values())
            self.lasting.update(filterfalse(self._is_persistent, self._registered.added_for_good()))
            self._extra_state.watch(self._modules.values())
            self.notes.watch({prefix[:-1]: module for prefix, module in self._modules.items()})
        return self._named

    def _parts_now(self) -> tuple[object, object]:
        """What shows any change, and what keeps its ids apart. No Python runs for each module."""
        tables = [*chain.from_iterable(map(_TABLES, self._modules.values()))]
        held = [*filter(None, tables)]
        names, parts = ([*chain.from_iterable(map(it, held))] for it in (_KEYS, _VALUES))
        return ([*map(len, tables)], names, [*map(id, parts)]), parts

    def _read(self) -> dict[str, Value]:
        remade = self._late - self.updated
        return {n: view.value(self.room) for n, _, view in self._all_views() if n not in remade}

    def _all_views(self) -> list[tuple[str, Tensor, _View]]:
        named = self._named_buffers()
        if named is not self._viewed:
            self._viewed, self._lying, self._viewed_at = named, Places([*named.values()]), None
        at = self._lying.addresses(), len(self._caches)
        if not self._viewed_at or at[0] is not self._viewed_at[0] or at[1] != self._viewed_at[1]:
            kept = ((name, buffer) for name, buffer in named.items() if name not in self._caches)
            self._all = [(name, it, view) for name, it in kept if (view := self._view(name, it))]
            self._viewed_at = None if at[0] is None else at
        return self._all

    def _view(self, name: str, buffer: Tensor) -> _View | None:
        kept, place, view = self._views.get(name, (None, None, None))
        if kept is buffer and place == _place(buffer) and view:
            return view
        self._views.pop(name, None)
        if not _is_plain(buffer):
            return None
        view = _View.of(buffer)
        if is_flat(buffer):
            self._views[name] = buffer, _place(buffer), view
        return view

    def _fit(self, values: Mapping[str, Value]) -> dict[str, Value]:
        room, fitted = self.room - sum(len(name) + ENTRY_BYTES for name in values), {}
        for name, value in sorted(values.items(), key=lambda item: len(item[1].data or b"")):
            room -= len(value.data or b"")
            fitted[name] = value if room >= 0 else value.without_data()
        return fitted

    def write(self, values: Mapping[str, Value], unless_written: bool = False) -> None:
        for name, value in values.items():
            if name in self._caches:
                continue
            # By name each time, since a module may replace its buffer rather than write to it.
            module, attribute = self._owner(name)
            held = getattr(module, attribute, None)
            view = None if held is None else self._view(name, held)
            if value.equals(now := view and view.value(0)):
                continue
            if unless_written and self._is_written(name, held, now):
                continue
            if value.data is None:
                raise refuse_differing([name])
            if view and now and name in self._views and value.is_shaped_as(now):
                view.data[:] = value.data
                continue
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
        path, dot, attribute = name.rpartition(".")
        known = self._modules.get(path + dot)
        if known is None and name in self._late:  # Only another worker may have its module.
            known = nn.Module()
        return self._model.get_submodule(path) if known is None else known, attribute


def refuse_differing(names: Iterable[str]) -> InputError:
    return InputError(
        f"the buffer or frozen parameter {min(names)} differs between workers, and at most "
        f"{ROOM_BYTES:,} bytes of these are shared; make it from the same seed on all ranks, or "
        "keep it as a plain attribute if each needs its own"
    )


def _differing(now: Mapping[str, Value], before: Mapping[str, Value]) -> dict[str, Value]:
    return {name: it for name, it in now.items() if it.digest != before.get(name, it).digest}


def _is_unsent(value: Value | bytes) -> bool:
    """A late one may be a cache, so its hash counts only where the shape is the same."""
    return isinstance(value, Value) and value.data is None and not value.is_late


def _all_finite(tensor: Tensor) -> bool:
    return tensor.itemsize == 1 or bool(local(tensor).isfinite().all())


def _is_spoiled(new: Tensor) -> bool:
    """A new buffer may well be a mask, with its `-inf`."""
    return not (_all_finite(new) or (new.is_floating_point() and bool((local(new) < inf).all())))


def _version(tensor: Tensor) -> object:
    return id(tensor), tensor.is_inference() or tensor._version


def _place(tensor: Tensor) -> object:
    return address(tensor), tensor.shape, tensor.dtype, tensor.is_contiguous()


def _is_plain(tensor: Tensor) -> bool:
    return tensor.layout == torch.strided and not tensor.is_quantized
