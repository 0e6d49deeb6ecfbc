"""The reference workloads by name, and a user's own by `module:attribute`."""

from pkgutil import resolve_name

from cotune.core.errors import InputError
from cotune.workloads.glyphs import GLYPHS
from cotune.workloads.language import language_model
from cotune.workloads.workload import Workload

WORKLOADS = {
    workload.name: workload
    for workload in (
        language_model(
            "tiny-lm", width=64, layers=2, batch_size=8, learning_rate=4e-3, target_loss=2.3
        ),
        language_model(
            "deep-lm", width=256, layers=4, batch_size=16, learning_rate=1e-3, target_loss=1.6
        ),
        language_model(
            "wide-lm", width=512, layers=2, batch_size=16, learning_rate=7e-4, target_loss=1.7
        ),
        GLYPHS,
    )
}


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
