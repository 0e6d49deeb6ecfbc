"""Whether a process was asked to join a cluster. It imports little, as any script may ask."""

from collections.abc import Mapping
from pathlib import Path

from cotune.core.errors import InputError


def is_disabled(environment: Mapping[str, str]) -> bool:
    return environment.get("COTUNE_DISABLE", "").lower() not in ("", "0", "false", "no")


def ticket_path(environment: Mapping[str, str]) -> Path | None:
    """None if the job has no ticket, or is switched off."""
    path = environment.get("COTUNE_TICKET")
    return Path(path) if path and not is_disabled(environment) else None


def ticket_ignored(package: str) -> InputError:
    return InputError(
        f"COTUNE_TICKET is set, but this trainer would ignore it: import Trainer from {package}, "
        "or set COTUNE_DISABLE=1"
    )
