"""Lightning's own checkpoint, as a part of the job's. The stock code makes it and takes it up."""

import io
import pickle
import threading
from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from copy import copy, deepcopy
from functools import partial
from typing import Any

import torch
from lightning.pytorch.callbacks import EarlyStopping
from lightning.pytorch.strategies import ModelParallelStrategy, Strategy
from lightning.pytorch.trainer import call
from torch import Tensor
from torch.utils._pytree import tree_leaves

from cotune.core.errors import CotuneError, InputError
from cotune.lightning.checkpoint_files import CheckpointFiles
from cotune.torch.adapter import has_own_hook
from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.parts import ModelPart
from cotune.torch.generators import Generators
from cotune.torch.holding import copied, is_same
from cotune.torch.tensors.memory import address, is_sharded
from cotune.torch.tools import swapped

FORMAT = 2
# A tensor that the job saves anyway stands in the checkpoint as {_HELD: its name}.
_HELD, _SHARDED = "the job's tensor", "a sharded tensor"
_GIVEN = "hyper_parameters", "hparams_type"
# These need no copy, or get theirs item by item.
_PLAIN = {dict, OrderedDict, list, str, int, float, bool, type(None)}
# As a pickle names that class.
_DTENSOR = b"torch.distributed.tensor\nDTensor\n"


class SavedTrainerState:
    """Make it while the trainer holds any checkpoint that the script gave to `fit`."""

    def __init__(self, trainer: Any, files: CheckpointFiles) -> None:
        connector, self._files = trainer._checkpoint_connector, files
        self._trainer, self._weights_only = trainer, connector.weights_only
        self._own_step: int | None = connector._loaded_checkpoint.get("global_step")
        # Until the hooks that begin training have run, callbacks may have nothing to save.
        self.has_begun = self.was_restored = False
        # The stock trainer restores its counters only after `on_fit_start`.
        self._counters: dict[str, Any] = {}
        self._latest: dict[str, Any] | None = None
        self._is_checked = self.is_frozen = False
        # Objects with their states, from before a step that has yet to be committed.
        self._noted: list[tuple[Any, dict[str, Any]]] = []
        # Lightning's checkpoint from before that step, if the script's hooks keep state in it.
        self._boundary: dict[str, Any] | None = None
        self._has_boundary = False
        self.asker, self._thread = _Asker(self), threading.get_ident()

    def outdate(self) -> None:
        """Call it whenever hooks have run."""
        if not self.is_frozen:
            self._latest = None

    def freeze(self) -> None:
        """Until the next commit. Only some ranks may hear an epoch begin before a signal's save."""
        self._latest = None
        self._latest, self.is_frozen = deepcopy(self.state_dict()), True

    def thaw(self) -> None:
        self.is_frozen, self._latest, self._noted = False, None, []
        self.drop_boundary()

    def drop_boundary(self) -> None:
        self._boundary, self._has_boundary = None, False

    def note_boundary(self) -> None:
        """Between steps, on all ranks if it can be, as `on_save_checkpoint` may meet the others."""
        if self._has_boundary:
            return
        self._has_boundary = True
        if self._is_read and self.is_heard("on_save_checkpoint"):
            with suppress(InputError):  # A save will say so, if the hook still fails by then.
                checkpoint, is_whole = self._dump()
                self._boundary = self._copy_of(checkpoint) if is_whole else None

    def _copy_of(self, checkpoint: dict[str, Any]) -> dict[str, Any]:
        """But for the tensors that the job takes back by itself, or that no pass changes."""
        stock = (it for it in self._trainer.callbacks if not _has_own_state(it))
        states = [checkpoint.get("callbacks", {}).get(it.state_key) for it in stock]
        tensors = (it for it in tree_leaves(states) if isinstance(it, Tensor))
        kept = {*map(_place, self._held().values()), *map(_place, tensors)}

        def copy_leaf(value: Any) -> Any:
            is_kept = type(value) in _PLAIN or (isinstance(value, Tensor) and _place(value) in kept)
            return value if is_kept else copied(value)

        given = {key: it for key, it in checkpoint.items() if key.endswith(_GIVEN)}
        rest = {key: it for key, it in checkpoint.items() if key not in given}
        return dict(_mapped(rest, copy_leaf)) | given

    def begin_step(self) -> None:
        """If the step is given up, its hooks are called again, maybe by the next launch."""
        self.note_boundary()
        trainer = self._trainer
        owners = [it for it in (*trainer.callbacks, trainer.datamodule) if it is not None]
        # A validation may come between its micro-batches.
        owners = [it for it in owners if _has_own_state(it) or isinstance(it, EarlyStopping)]
        self._noted = [(each, copied(each.state_dict())) for each in owners]

    def take_back_step(self) -> None:
        """The job keeps the batches that it has read, so the data module stays as it is."""
        if before := self._boundary:
            model = ModelPart(self._trainer.lightning_module)
            weights, checkpoint = deepcopy(model.state_dict()), self._copy_of(before)
            call._call_lightning_module_hook(self._trainer, "on_load_checkpoint", checkpoint)
            call._call_callbacks_on_load_checkpoint(self._trainer, checkpoint)
            model.load_state_dict(weights)
        for owner, state in self._noted:
            if owner is not self._trainer.datamodule:
                with suppress(InputError):  # Only a pickle can hold it.
                    if is_same(state, owner.state_dict()):
                        continue
                owner.load_state_dict(copied(state))

    def callbacks_states(self) -> dict[str, object]:
        """Of the script's own. Lightning's averages overwrite their first copy of the weights."""
        states: dict[str, object] = {}
        for callback in filter(_has_own_state, self._trainer.callbacks):
            with suppress(Exception):  # It may need what `on_train_start` will give it.
                states[f"callback {callback.state_key}"] = callback.state_dict()
        return states

    def state_dict(self) -> dict[str, Any]:
        """Each rank calls the hooks once for a checkpoint: they may meet in the process group."""
        if self._latest is None and self.has_begun:
            trainer, loop = self._trainer, self._trainer.fit_loop
            checkpoint, is_whole = self._dump()
            self._latest = {
                "format": FORMAT,
                "step": trainer.global_step,
                "checkpoint": self._pack(checkpoint, is_whole),
                "is_whole": is_whole,
                "files": self._files.state_dict(),
                "should_stop": trainer.should_stop,
                "epoch": (loop.open_epoch, loop.epoch_loop.has_ended_epoch),
                "is_validating": loop.epoch_loop.is_validating,
                "sizes": [trainer.val_check_batch, loop.max_batches],
                "counted_in": loop.epoch_loop.counted_in,
                "first_counts": loop.epoch_loop.first_counts,
                # The end of an epoch may go by what was logged before the checkpoint.
                "metrics": dict(trainer._logger_connector._callback_metrics),
            }
        return self._latest or {}

    def load_state_dict(self, saved: Any) -> None:
        trainer, loop = self._trainer, self._trainer.fit_loop
        if not saved:
            return
        is_latest = self._latest and snapshots.pack(saved) == snapshots.pack(self._latest)
        if is_latest and (not self.has_begun or saved["epoch"][0] == loop.open_epoch):
            return  # Nothing has happened since, so there is no resume for hooks to hear of.
        self._files.load_state_dict(saved.get("files"))
        # At any other time, the script's may be from before a validation or the epoch's end.
        has_stopped = saved["should_stop"] and not saved.get("is_validating")
        if not self.has_begun and has_stopped and saved.get("step", -1) == self._own_step:
            self._latest = saved
            return  # The script's own checkpoint is as new, and has been loaded.
        if "format" in saved:
            self._restore(self._unpack(saved["checkpoint"]), saved.get("is_whole", True))
            trainer._logger_connector._callback_metrics = dict(saved["metrics"])
        else:
            call._call_callbacks_load_state_dict(trainer, saved)
            loop.epoch_loop.batch_progress.total.load_state_dict(saved["batches"])
        loop.open_epoch, loop.epoch_loop.has_ended_epoch = saved["epoch"]
        loop.epoch_loop.is_validating = saved.get("is_validating", False)
        sizes = loop.epoch_loop.saved_sizes = saved.get("sizes", [])
        loop.epoch_loop.counted_in = saved.get("counted_in", (sizes[0], 1.0) if sizes else None)
        loop.epoch_loop.first_counts = saved.get("first_counts", loop.epoch_loop.first_counts)
        # A stop was a pause, unless the run has converged and nobody asks to go on.
        stops = (_has_converged(each, saved.get("metrics", {})) for each in trainer.callbacks)
        has_converged = self._own_step is None and any(stops)
        trainer.should_stop = saved["should_stop"] and (self.has_begun or has_converged)
        self.was_restored = True
        self.thaw()
        if "format" in saved and loop.open_epoch is None:  # As they were when they were saved.
            self._latest, self.is_frozen = deepcopy(saved), True
        if self.has_begun:
            self.restore_counters()
            loop.forget_restart()

    def restore_counters(self) -> None:
        connector = self._trainer._checkpoint_connector
        connector._loaded_checkpoint, self._counters = self._counters, {}
        if connector._loaded_checkpoint:
            connector.restore_precision_plugin_state()
            connector.restore_loops()
        connector._loaded_checkpoint = {}

    def _dump(self) -> tuple[dict[str, Any], bool]:
        """And whether it has what `on_save_checkpoint` adds, which may need a later metric."""
        if self._boundary:
            return self._boundary, True
        trainer = self._trainer
        dump = trainer._checkpoint_connector.dump_checkpoint
        with ExitStack() as stack:
            if isinstance(strategy := trainer.strategy, ModelParallelStrategy):
                # Its own may gather the model, and steps an optimizer that has no state yet.
                names = "lightning_module_state_dict", "optimizer_state"
                plain = {name: partial(getattr(Strategy, name), strategy) for name in names}
                stack.enter_context(swapped(strategy, **plain))
            if any(map(_is_sharded, trainer.optimizers)):
                stack.enter_context(swapped(strategy, optimizer_state=_common_state))
            for owner, state in self._noted:
                stack.enter_context(swapped(owner, state_dict=partial(copy, state)))
            if self.may_meet and threading.get_ident() == self._thread:
                # The stock trainer makes no checkpoint here, so what hooks draw must not count.
                stack.callback((generators := Generators({})).restore, generators.capture())
            try:
                return dict(dump(False)), True
            except Exception as error:
                with self._without("on_save_checkpoint"):
                    checkpoint = dict(dump(False))
                if trainer.global_step and self._is_read:  # Else a relaunch loses nothing.
                    raise InputError(
                        f"on_save_checkpoint raised {error!r} for the cluster's checkpoint of step "
                        f"{trainer.global_step}, which on_load_checkpoint would need: let it work "
                        "after any step"
                    ) from error
                return checkpoint, False

    @property
    def _hearers(self) -> list[Any]:
        return [self._trainer.lightning_module, *self._trainer.callbacks]

    @property
    def may_meet(self) -> bool:
        """The script has hooks for a checkpoint, which the stock trainer calls on all ranks."""
        owners = [it for it in (*self._trainer.callbacks, self._trainer.datamodule) if it]
        has_states = has_own_hook(owners, "state_dict", "lightning")
        return has_states or self.is_heard("on_save_checkpoint")

    @property
    def _is_read(self) -> bool:
        return self.is_heard("on_load_checkpoint")

    def is_heard(self, hook: str) -> bool:
        return has_own_hook(self._hearers, hook, "lightning")

    @contextmanager
    def _without(self, hook: str) -> Iterator[None]:
        """Lightning's own callbacks keep theirs."""
        with ExitStack() as stack:
            for each in self._hearers:
                if has_own_hook([each], hook, "lightning"):
                    stack.enter_context(swapped(each, **{hook: lambda *_: None}))
            yield

    def _restore(self, checkpoint: dict[str, Any], is_whole: bool) -> None:
        """The job has restored the model, the optimizer and the schedulers, and they stay so."""
        if self.has_begun and not is_whole and self._is_read and self._trainer.global_step:
            raise CotuneError(
                "the job must go back to its start, for which on_save_checkpoint raised: launch it "
                "again"
            )
        trainer, model = self._trainer, ModelPart(self._trainer.lightning_module)
        connector, weights = trainer._checkpoint_connector, deepcopy(model.state_dict())
        self._files.claim(checkpoint)
        connector._loaded_checkpoint = self._counters = checkpoint
        with nullcontext() if is_whole else self._without("on_load_checkpoint"):
            call._call_lightning_module_hook(trainer, "on_load_checkpoint", checkpoint)
            trainer.strategy.load_model_state_dict(checkpoint, strict=False)
            connector.restore_datamodule()
            connector.restore_callbacks()
        model.load_state_dict(weights)

    def _pack(self, checkpoint: dict[str, Any], is_whole: bool) -> dict[str, Any]:
        names = {_place(tensor): name for name, tensor in self._held().items() if tensor.numel()}

        def refer(value: Any) -> Any:
            name = isinstance(value, Tensor) and names.get(_place(value))
            return {_HELD: name} if name else value

        def lift(value: Any) -> Any:
            """A pickle comes from one rank, but each has its own shard to save."""
            if not (isinstance(value, Tensor) and is_sharded(value)):
                return value
            sharded.append(value)
            return {_SHARDED: len(sharded) - 1}

        plain, pickled, sharded = {}, {}, list[Tensor]()
        for key, value in _mapped(checkpoint, refer).items():
            is_storable = _is_storable(value)
            if key.endswith(_GIVEN) and not is_storable:
                continue  # The script gives them again.
            if is_storable and self._weights_only is not False:
                plain[key] = value
            else:
                pickled[key] = self.pickled(_mapped(value, lift))
                if _DTENSOR in pickled[key]:
                    raise InputError(
                        f"{key!r} in the trainer's checkpoint has a sharded tensor inside an "
                        "object, of which one rank's shard would be saved: keep it in a "
                        "dictionary or a list"
                    )
        if not self._is_checked:
            self._is_checked = is_whole
            self._unpickle(pickled)
        return {"plain": plain, "pickled": pickled} | ({"sharded": sharded} if sharded else {})

    def _unpack(self, packed: dict[str, Any]) -> dict[str, Any]:
        held = self._held()

        def resolve(value: Any) -> Any:
            if type(value) is dict and _SHARDED in value:
                return packed["sharded"][value[_SHARDED]]
            return held[value[_HELD]].clone() if type(value) is dict and _HELD in value else value

        checkpoint = _mapped(packed["plain"] | self._unpickle(packed["pickled"]), resolve)
        for owner in self._trainer.lightning_module, self._trainer.datamodule:
            if owner and owner.hparams:
                checkpoint.setdefault(owner.CHECKPOINT_HYPER_PARAMS_KEY, dict(owner.hparams))
        return dict(checkpoint)

    def _unpickle(self, pickled: dict[str, bytes]) -> dict[str, Any]:
        return {key: self.unpickled(repr(key), content) for key, content in pickled.items()}

    @staticmethod
    def pickled(value: object) -> bytes:
        torch.save(value, file := io.BytesIO())
        return file.getvalue()

    def unpickled(self, name: str, content: bytes) -> Any:
        """With as much trust as the script gives to its own checkpoints."""
        try:
            return torch.load(io.BytesIO(content), weights_only=self._weights_only)
        except pickle.UnpicklingError as error:
            raise InputError(
                f"{name} in the trainer's checkpoint holds an object that a restart cannot "
                "load: allow its class with torch.serialization.add_safe_globals, or call "
                "fit(..., weights_only=False)"
            ) from error

    def _held(self) -> dict[str, Tensor]:
        held = {f"model {k}": v for k, v in self._trainer.lightning_module.state_dict().items()}
        for number, state in _common_state(self._trainer.optimizers[0])["state"].items():
            if isinstance(state, dict):
                held |= {f"optimizer {number} {name}": value for name, value in state.items()}
        return {name: value for name, value in held.items() if isinstance(value, Tensor)}


class _Asker:
    """Has the ranks that upload nothing make the checkpoint too."""

    def __init__(self, trainer_state: SavedTrainerState) -> None:
        self._trainer_state = trainer_state

    def state_dict(self) -> dict[str, Any]:
        self._trainer_state.state_dict()
        return {}

    def load_state_dict(self, saved: Any) -> None:
        """It holds nothing."""


def _has_own_state(owner: object) -> bool:
    return has_own_hook([owner], "state_dict", "lightning")


def _is_sharded(optimizer: object) -> bool:
    """By Lightning's own test."""
    return hasattr(optimizer, "consolidate_state_dict")


def _common_state(optimizer: torch.optim.Optimizer) -> dict[str, Any]:
    """The job saves a sharded one's moments. To gather them would need all ranks at once."""
    if not _is_sharded(optimizer):
        return optimizer.state_dict()
    return torch.optim.Optimizer.state_dict(optimizer) | {"state": {}}


def _mapped(value: Any, change: Callable[[Any], Any]) -> Any:
    value = change(value)
    if type(value) in (dict, OrderedDict):
        changed = copy(value)  # A module's versions are an attribute.
        changed.update({key: _mapped(item, change) for key, item in value.items()})
        return changed
    return [_mapped(item, change) for item in value] if type(value) is list else value


def _place(tensor: Tensor) -> object:
    if tensor.layout != torch.strided:
        return id(tensor)
    return address(tensor), tensor.dtype, tensor.shape, tensor.stride()


def _is_storable(value: object) -> bool:
    try:
        snapshots.check_storable({"value": value})
    except InputError:
        return False
    return True


def _has_converged(callback: object, metrics: dict[str, Tensor]) -> bool:
    """`stopped_epoch` cannot tell of a stop in epoch 0."""
    if not isinstance(callback, EarlyStopping):
        return False
    if callback.wait_count >= max(1, callback.patience) or callback.stopped_epoch > 0:
        return True
    if (last := metrics.get(callback.monitor)) is None:
        return False
    good, bad, is_better = (
        callback.stopping_threshold,
        callback.divergence_threshold,
        callback.monitor_op,
    )
    return bool(
        (callback.check_finite and not last.isfinite())
        or (good is not None and is_better(last, good))
        or (bad is not None and is_better(-last, -bad))
    )
