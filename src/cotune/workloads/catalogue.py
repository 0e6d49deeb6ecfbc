"""The reference workloads by name, and a user's own by `module:attribute`."""

from pkgutil import resolve_name

from cotune.core.errors import InputError
from cotune.workloads import attention, convolutional, hub, recurrent, tables
from cotune.workloads.workload import Workload

# The corpus, by kind. docs/corpus.md describes each.
KINDS = {
    "transformer": (attention.MUON_LM,),
    "recurrent": (recurrent.LSTM_LM,),
    "convolutional": (convolutional.RESNET,),
    "embedding": (tables.RATINGS,),
    "pretrained": (hub.MINILM_LINES,),
    "adapters": (hub.GPT2_LORA,),
}
CORPUS = {workload.name: workload for kind in KINDS.values() for workload in kind}
# The codecs and the tuner were designed on these, so they never count as unseen.
TUNED_ON = {
    workload.name: workload
    for workload in (attention.TINY_LM, attention.DEEP_LM, attention.WIDE_LM, convolutional.GLYPHS)
}
WORKLOADS = TUNED_ON | CORPUS


def find(name: str) -> Workload:
    if name in WORKLOADS:
        return WORKLOADS[name]
    if ":" not in name:
        known = ", ".join(WORKLOADS)
        raise InputError(f"unknown workload {name!r}: give one of {known}, or module:attribute")
    try:
        found = resolve_name(name)
    except (ImportError, AttributeError, ValueError) as error:
        raise InputError(f"cannot load the workload {name!r}: {error}") from error
    if not isinstance(found, Workload):
        raise InputError(f"{name} is a {type(found).__name__}, not a Workload")
    return found
