"""What an export needs besides its weights, so that Hugging Face's `from_pretrained` opens it."""

import copy
import json
import logging
import sys
import tempfile
import zlib
from collections.abc import Iterator, Mapping
from contextlib import suppress
from importlib import import_module
from pathlib import Path
from typing import Any

import torch
from msgspec import convert
from torch import nn

from cotune.storage.checkpoints.weights import (
    CONFIG_FILE,
    MODEL_FILE,
    PRETRAINED,
    REVISED,
    Pretrained,
    uncompiled_name,
)
from cotune.torch.checkpoint.trees import as_tensor
from cotune.torch.tensors.memory import is_sharded

_GENERATION_FILE = "generation_config.json"
_PEFT_PREFIX = "base_model.model."
# Of LoRA's initialisations. PiSSA and its like would be taken out of the saved base a second time.
_LEAVE_THE_BASE = True, False, "gaussian", "orthogonal", "eva"

_log = logging.getLogger(__name__)


class Description:
    """Of the transformers models in a model. One that is a part gets a folder named by its path.

    The files are made once, as a tokenizer's take long. A checkpoint's header then has the text of
    each configuration that has changed since, which needs no disk.
    """

    def __init__(self, model: nn.Module, tokenizer: Any) -> None:
        self._configs: dict[str, _Configs] = {}
        self._packed, self._checksums = dict[str, torch.Tensor](), dict[str, int]()
        # The last checkpoint that was loaded: its step, and its revisions.
        self._loaded: tuple[int, dict[str, Any]] = 0, {}
        try:
            self._describe(model, tokenizer)
        except Exception as error:  # That is no reason not to train.
            _log.warning("from_pretrained will not open this job's exports: %r", error)
            self._configs = {}

    def tree(self, step: int) -> dict[str, Any]:
        """For the header of that step's checkpoint."""
        # A relaunch has made no pass yet, in which a model may complete its configuration.
        revised = dict(self._loaded[1]) if step == self._loaded[0] else {}
        for path, configs in self._configs.items():
            for name, text in configs.changed().items():
                file = str(Path(path, name))
                revised[file] = self._checksums.get(file), text
        return self._packed | ({REVISED: json.dumps(revised)} if revised else {})

    def load(self, tree: Mapping[str, Any]) -> None:
        self._loaded = tree["progress"]["step"], json.loads(tree.get(REVISED, "{}"))

    def _describe(self, whole: nn.Module, tokenizer: Any) -> None:
        if not (models := dict(_outermost(whole))):
            return
        weights: dict[str, dict[str, str]] = {}
        with tempfile.TemporaryDirectory() as root:
            for path, model in models.items():
                (folder := Path(root, path)).mkdir(parents=True, exist_ok=True)
                self._configs[path], prefix = _Configs(_base_of(model), folder), path and f"{path}."
                if hasattr(tokenizer, "save_pretrained"):
                    tokenizer.save_pretrained(folder)
                for file, names in _weights_of(model, folder).items():
                    weights[str(Path(path, file))] = {
                        uncompiled_name(new): prefix + uncompiled_name(old)
                        for new, old in names.items()
                    }
            saved = filter(Path.is_file, Path(root).rglob("*"))
            texts = {str(it.relative_to(root)): it.read_bytes() for it in saved}
        # A name that an export would refuse must not get into a checkpoint.
        had = [*map(uncompiled_name, whole.state_dict())]
        told = convert({"files": texts, "weights": weights, "names": had}, Pretrained)
        self._checksums = {file: zlib.crc32(text) for file, text in texts.items()}
        self._packed = {PRETRAINED: as_tensor(told.pack())}


class _Configs:
    """A model's two. Its own `save_pretrained` would write the weights, and meet all ranks."""

    def __init__(self, model: Any, folder: Path) -> None:
        self._model, kind, config = model, _class_of(model), copy.deepcopy(model.config)
        config.architectures = [kind.__name__]
        config.dtype = str(model.dtype).removeprefix("torch.")
        if getattr(kind, "_auto_class", None):  # It has come with its own code.
            save_code = import_module("transformers.dynamic_module_utils").custom_object_save
            save_code(object.__new__(kind), folder, config=config)
        config.save_pretrained(folder)
        added = vars(config).keys() & {"architectures", "dtype", "auto_map"}
        self._added = {name: getattr(config, name) for name in added}
        self._seen = self._look()
        self._first = self._latest = self._texts()
        if _GENERATION_FILE in self._first:
            (folder / _GENERATION_FILE).write_text(self._first[_GENERATION_FILE], "utf-8")

    def changed(self) -> dict[str, str]:
        with suppress(Exception):  # No value that a script puts there may cost a checkpoint.
            if (seen := self._look()) != self._seen:
                self._seen, self._latest = seen, self._texts()
        return {name: it for name, it in self._latest.items() if it != self._first.get(name)}

    def _look(self) -> list[object]:
        configs = self._model.config, getattr(self._model, "generation_config", None)
        return [it and it.to_dict() for it in configs]

    def _texts(self) -> dict[str, str]:
        config = copy.deepcopy(self._model.config)
        vars(config).update(self._added)
        vars(config).pop("transformers_weights", None)
        generation = getattr(self._model, "generation_config", None)
        configs = {CONFIG_FILE: config, _GENERATION_FILE: generation}
        return {name: it.to_json_string() for name, it in configs.items() if it}


def _outermost(module: nn.Module, path: str = "") -> Iterator[tuple[str, Any]]:
    library = sys.modules.get("transformers.modeling_utils")
    is_peft = hasattr(type(module), "get_base_model")
    if library and (is_peft or isinstance(module, library.PreTrainedModel)):
        yield uncompiled_name(path).removeprefix("."), module
    elif library:
        for name, child in module.named_children():
            yield from _outermost(child, f"{path}.{name}")


def _base_of(model: Any) -> Any:
    return model.get_base_model() if hasattr(type(model), "get_base_model") else model


def _class_of(model: object) -> type:
    """`fully_shard` puts one of its own before it."""
    return next(it for it in type(model).__mro__ if not it.__name__.startswith("FSDP"))


def _weights_of(model: Any, folder: Path) -> dict[str, dict[str, str]]:
    """Gives each file of weights: its names, and the model's for the same tensors."""
    base, state = _base_of(model), model.state_dict()
    if not (adapters := getattr(model, "peft_config", None)):
        return {MODEL_FILE: {name: name for name in state}}
    (active, adapter), *others = copy.deepcopy(adapters).items()
    leaves_base = getattr(adapter, "init_lora_weights", True) in _LEAVE_THE_BASE
    if others or not leaves_base or getattr(adapter, "layer_replication", None):
        raise ValueError("it has several adapters, or one that changes its base at each load")
    # PEFT would gather the sharded ones, and only their names are wanted.
    state |= {n: torch.empty(it.shape, device="meta") for n, it in state.items() if is_sharded(it)}
    own = sys.modules["peft"].get_peft_model_state_dict(model, dict(state), active)
    names = {id(tensor): name for name, tensor in state.items()}
    if adapter.is_prompt_learning:  # Of an encoder that is only a table, PEFT saves a copy.
        table, *layers = (name for name in state if name.startswith("prompt_encoder."))
        names |= {id(it): table for it in own.values() if not layers and it.equal(state[table])}
    if any(id(tensor) not in names for tensor in own.values()):
        raise ValueError(f"PEFT computes what a {adapter.peft_type} adapter saves")
    kind, adapter.inference_mode = _class_of(base), True
    adapter.base_model_name_or_path = adapter.base_model_name_or_path or base.name_or_path or None
    mapping = {"base_model_class": kind.__name__, "parent_library": kind.__module__}
    adapter.save_pretrained(folder, auto_mapping_dict=None if adapter.task_type else mapping)
    prefix, plain = _PEFT_PREFIX * (base is model), {}
    wrapper = "base_model." if adapter.is_prompt_learning else _PEFT_PREFIX * (base is not model)
    for name in state:
        if name.startswith(wrapper) and (bare := _unwrapped(base, name.removeprefix(wrapper))):
            plain[bare] = name
    # PEFT reads DoRA's magnitudes by either name, but transformers passes over the short one.
    added = {
        prefix + name + ".weight" * name.endswith("lora_magnitude_vector"): names[id(tensor)]
        for name, tensor in own.items()
    }
    return {MODEL_FILE: plain, "adapter_model.safetensors": added}


def _unwrapped(module: Any, name: str) -> str:
    """The name that a weight had before PEFT wrapped its layers. Empty for an adapter's own."""
    tuner = import_module("peft.tuners.tuners_utils").BaseTunerLayer
    kept = []
    for part in name.split("."):
        child = getattr(module, part, None)
        if isinstance(module, tuner):
            inner = module.get_base_layer()
        elif not _class_of(module).__module__.startswith("peft."):
            inner = None
        # Its wrappers for `modules_to_save` and trainable tokens have this.
        elif (inner := getattr(module, "original_module", None)) is None:
            raise ValueError(f"PEFT does not say which layer its {type(module).__name__} wraps")
        if inner is None:
            kept.append(part)
        elif not (isinstance(child, nn.Module) and inner in child.modules()):
            return ""
        module = child
    return ".".join(kept)
