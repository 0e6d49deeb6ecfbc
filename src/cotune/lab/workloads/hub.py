"""Pretrained models from the Hugging Face hub, tuned whole or through LoRA adapters.

Most keep only some of their layers, so that a run takes minutes on one core.
"""

import importlib
from collections.abc import Iterable
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from cotune.lab.workloads import glyphs, schedules, text
from cotune.lab.workloads.optimizers import adamw, sgd
from cotune.lab.workloads.workload import Batch, Unavailable, Workload, cross_entropy, tabled

MINILM = "sentence-transformers/all-MiniLM-L6-v2"
T5 = "google-t5/t5-small"
RESNET18 = "microsoft/resnet-18"
GPT2 = "distilbert/distilgpt2"
SMOL = "HuggingFaceTB/SmolLM2-135M-Instruct"
DINO = "facebook/dinov2-small"
IGNORED = -100


def _library(name: str) -> Any:
    try:
        return importlib.import_module(name)
    except ImportError as error:
        raise Unavailable(f"pretrained workloads need cotune's extra `lab`: {error}") from error


def _load(kind: str, name: str, **options: Any) -> Any:
    transformers = _library("transformers")
    # Its report would list the layers that are dropped on purpose.
    transformers.logging.set_verbosity_error()
    transformers.logging.disable_progress_bar()
    try:
        return getattr(transformers, kind).from_pretrained(name, **options)
    except OSError as error:
        raise Unavailable(f"cannot load {name}: {error}") from error


def _model(task: str, name: str, **options: Any) -> Any:
    return _load(f"AutoModel{task}", name, dtype=torch.float32, **options).train()


def _adapted(model: Any, rank: int, **options: Any) -> Any:
    peft = _library("peft")
    return peft.get_peft_model(model, peft.LoraConfig(r=rank, lora_alpha=2 * rank, **options))


class LineClassifier(nn.Module):
    """Reads the mean over a line's tokens, as the encoder was trained to be read."""

    def __init__(self) -> None:
        super().__init__()
        self.encoder = _model("", MINILM, num_hidden_layers=3, add_pooling_layer=False)
        self.head = nn.Linear(self.encoder.config.hidden_size, text.MODULES)

    def forward(self, tokens: Tensor) -> Any:
        present = tokens != self.encoder.config.pad_token_id
        states = self.encoder(tokens, present).last_hidden_state
        return self.head((states * present[..., None]).sum(1) / present.sum(1, keepdim=True))


def _namer() -> Any:
    model = _model("ForSeq2SeqLM", T5, num_layers=2, num_decoder_layers=2)
    model.shared.requires_grad_(False)
    return model


def _image_classifier(name: str, **options: Any) -> Any:
    options |= {"num_labels": glyphs.CLASSES, "ignore_mismatched_sizes": True}
    return _model("ForImageClassification", name, **options)


def _gpt2() -> Any:
    model = _model("ForCausalLM", GPT2, use_cache=False)
    del model.transformer.h[2:-1]
    return _adapted(model, 8, target_modules=["c_attn"], fan_in_fan_out=True)


def _smol() -> Any:
    model = _model("ForCausalLM", SMOL, use_cache=False)
    del model.model.layers[4:-2]
    return _adapted(model, 32, target_modules="all-linear")


def _dino() -> Any:
    model = _image_classifier(DINO, num_hidden_layers=4)
    return _adapted(model, 16, target_modules="all-linear", modules_to_save=["classifier"])


def _padded(name: str, texts: Iterable[str], length: int) -> tuple[Tensor, Tensor]:
    options = {"padding": "max_length", "truncation": True, "return_tensors": "pt"}
    tokens = _load("AutoTokenizer", name)(list(texts), max_length=length, **options)
    return tokens["input_ids"], tokens["attention_mask"]


def _lines() -> tuple[Tensor, Tensor]:
    """A line of source, and the module that it comes from."""
    lines = text.lines_by_module()
    return _padded(MINILM, lines, 24)[0], torch.tensor(list(lines.values()))


def _names() -> tuple[Tensor, ...]:
    """The start of a docstring, and the words of the name that it describes."""
    described = text.docstrings()
    names, present = _padded(T5, (name.replace("_", " ") for name in described.values()), 6)
    return *_padded(T5, described, 20), names.masked_fill(present == 0, IGNORED)


def _some_source() -> str:
    return b"".join(text.files()[::8]).decode()


def _windows(name: str, prose: str) -> tuple[Tensor, Tensor]:
    return text.next_tokens(torch.tensor(_load("AutoTokenizer", name)(prose)["input_ids"]), 32)


def _name_loss(model: nn.Module, batch: Batch) -> tuple[Tensor, int]:
    tokens, present, labels = batch
    count = int((labels != IGNORED).sum())
    return model(input_ids=tokens, attention_mask=present, labels=labels).loss * count, count


def _next_token_loss(model: nn.Module, batch: Batch) -> tuple[Tensor, int]:
    return cross_entropy(lambda tokens: model(tokens).logits, batch)


def _image_loss(model: nn.Module, batch: Batch, side: int) -> tuple[Tensor, int]:
    def logits(images: Tensor) -> Any:
        resized = nn.functional.interpolate(images, side, mode="bilinear")
        return model(pixel_values=resized.expand(-1, 3, -1, -1)).logits

    return cross_entropy(logits, batch)


MINILM_LINES = Workload(
    name="minilm-lines",
    model=LineClassifier,
    optimizer=adamw,
    loss=cross_entropy,
    batch_size=32,
    learning_rate=6e-4,
    warm_up_steps=20,
    budget=200,
    schedule=schedules.cosine,
    target_loss=2.1,
    final_loss=1.814,
    **tabled(_lines, samples=8000, held_out=512),
)
T5_NAMES = Workload(
    name="t5-names",
    model=_namer,
    optimizer=torch.optim.Adafactor,
    loss=_name_loss,
    batch_size=16,
    learning_rate=3.3e-3,
    warm_up_steps=10,
    budget=200,
    target_loss=4.1,
    final_loss=3.608,
    **tabled(_names, samples=3200, held_out=192),
)
RESNET18_TUNE = Workload(
    name="resnet18-tune",
    model=partial(_image_classifier, RESNET18),
    optimizer=partial(sgd, weight_decay=1e-4),
    loss=partial(_image_loss, side=glyphs.SIDE),
    batch_size=64,
    learning_rate=6.6e-3,
    max_grad_norm=None,
    budget=250,
    schedule=schedules.cosine,
    target_loss=2.0,
    final_loss=1.373,
    **glyphs.characters(held_out=512),
)
GPT2_LORA = Workload(
    name="gpt2-lora",
    model=_gpt2,
    optimizer=adamw,
    loss=_next_token_loss,
    batch_size=4,
    learning_rate=6e-3,
    warm_up_steps=10,
    budget=150,
    schedule=schedules.linear,
    target_loss=5.4,
    final_loss=5.242,
    **tabled(lambda: _windows(GPT2, " ".join(text.docstrings())), samples=2000, held_out=32),
)
SMOL_LORA = Workload(
    name="smol-lora",
    model=_smol,
    optimizer=adamw,
    loss=_next_token_loss,
    batch_size=4,
    learning_rate=2e-3,
    warm_up_steps=10,
    budget=200,
    schedule=schedules.cosine,
    target_loss=5.8,
    final_loss=5.327,
    **tabled(lambda: _windows(SMOL, _some_source()), samples=2000, held_out=32),
)
DINO_LORA = Workload(
    name="dino-lora",
    model=_dino,
    optimizer=adamw,
    loss=partial(_image_loss, side=56),
    batch_size=16,
    learning_rate=3.3e-4,
    budget=400,
    schedule=schedules.stable_then_decay,
    target_loss=3.4,
    final_loss=2.522,
    **glyphs.characters(held_out=256, warp=0.1),
)
