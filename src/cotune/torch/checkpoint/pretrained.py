"""What an export needs besides its weights, so that Hugging Face's `from_pretrained` opens it."""

import copy
import logging
import re
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from msgspec import convert
from torch import nn

from cotune.storage.checkpoints.weights import MODEL_FILE, Pretrained, uncompiled_name

_PEFT_PREFIX = "base_model.model."
# Where PEFT moves a layer that it wraps.
_WRAPPED = re.compile(r"\.(base_layer|original_module|token_adapter)(?=\.)")
# Of LoRA's initialisations. PiSSA and its like would be taken out of the saved base a second time.
_LEAVE_THE_BASE = True, False, "gaussian", "orthogonal", "eva"

_log = logging.getLogger(__name__)


def describe(model: nn.Module, tokenizer: Any) -> bytes:
    """Empty if it has no such model. One that is a part of it gets a folder named by its path."""
    try:
        return _describe(model, parts, tokenizer) if (parts := dict(_outermost(model))) else b""
    except Exception as error:  # That is no reason not to train.
        _log.warning("from_pretrained will not open this job's exports: %r", error)
        return b""


def _describe(whole: nn.Module, models: dict[str, Any], tokenizer: Any) -> bytes:
    weights: dict[str, dict[str, str]] = {}
    with tempfile.TemporaryDirectory() as root:
        for path, each in models.items():
            prefix = path and f"{path}."
            for file, names in _save(each, tokenizer, Path(root, path)).items():
                weights[str(Path(path, file))] = {
                    uncompiled_name(new): prefix + uncompiled_name(old)
                    for new, old in names.items()
                }
        saved = filter(Path.is_file, Path(root).rglob("*"))
        texts = {str(it.relative_to(root)): it.read_bytes() for it in saved}
    # A name that an export would refuse must not get into a checkpoint.
    had = [*map(uncompiled_name, whole.state_dict())]
    return convert({"files": texts, "weights": weights, "names": had}, Pretrained).pack()


def _outermost(module: nn.Module, path: str = "") -> Iterator[tuple[str, Any]]:
    library = sys.modules.get("transformers.modeling_utils")
    is_peft = hasattr(type(module), "get_base_model")
    if library and (is_peft or isinstance(module, library.PreTrainedModel)):
        yield uncompiled_name(path).removeprefix("."), module
    elif library:
        for name, child in module.named_children():
            yield from _outermost(child, f"{path}.{name}")


def _save(model: Any, tokenizer: Any, folder: Path) -> dict[str, dict[str, str]]:
    """Gives each file of weights: its names, and the model's for the same tensors."""
    base = model.get_base_model() if hasattr(type(model), "get_base_model") else model
    config, state = copy.deepcopy(base.config), model.state_dict()
    config.architectures = [type(base).__name__.removeprefix("FSDP")]
    config.dtype = str(base.dtype).removeprefix("torch.")
    config.save_pretrained(folder)
    if generation := getattr(base, "generation_config", None):
        generation.to_json_file(folder / "generation_config.json")
    if tokenizer is not None:
        tokenizer.save_pretrained(folder)
    if not (adapters := getattr(model, "peft_config", None)):
        return {MODEL_FILE: {name: name for name in state}}
    (active, adapter), *others = copy.deepcopy(adapters).items()
    if others or getattr(adapter, "init_lora_weights", True) not in _LEAVE_THE_BASE:
        raise ValueError("it has several adapters, or one that changes its base at each load")
    own = sys.modules["peft"].get_peft_model_state_dict(model, dict(state), active)
    names = {id(tensor): name for name, tensor in state.items()}
    if adapter.is_prompt_learning:  # Of an encoder that is only a table, PEFT saves a copy.
        table, *layers = (name for name in state if name.startswith("prompt_encoder."))
        names |= {id(it): table for it in own.values() if not layers and it.equal(state[table])}
    if any(id(tensor) not in names for tensor in own.values()):
        raise ValueError(f"PEFT computes what a {adapter.peft_type} adapter saves")
    adapter.inference_mode = True
    adapter.save_pretrained(folder)
    prefix, plain = _PEFT_PREFIX * (base is model), {}
    wrapper = "base_model." if adapter.is_prompt_learning else _PEFT_PREFIX * (base is not model)
    for name in state:
        if adapters.keys().isdisjoint(name.split(".")) and name.startswith(wrapper):
            plain[_WRAPPED.sub("", name).removeprefix(wrapper)] = name
    # PEFT reads DoRA's magnitudes by either name, but transformers passes over the short one.
    added = {
        prefix + name + ".weight" * name.endswith("lora_magnitude_vector"): names[id(tensor)]
        for name, tensor in own.items()
    }
    return {MODEL_FILE: plain, "adapter_model.safetensors": added}
