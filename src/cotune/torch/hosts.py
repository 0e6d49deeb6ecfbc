"""What the trainers of other libraries share, where they host a `Stepper`."""

import os

from cotune.core.environment import ticket_path
from cotune.core.errors import InputError
from cotune.torch.launch import Launch

WHOLE_MODEL = "every worker must hold the whole model"
# The trainer's own process group cannot go on without a member.
DEFAULTS = {"quorum": 1.0}


def is_asked_for() -> bool:
    """If not, the library's own loop runs. That could not resume from an export."""
    return bool(ticket_path(os.environ) or os.environ.get("COTUNE_RESUME"))


def require_same_workers(workers: int, remedy: str) -> None:
    launched = Launch.read(os.environ).workers
    if workers != launched:
        raise InputError(
            f"{launched} workers were started, but the trainer has {workers}: {remedy}"
        )


def refuse(name: str, is_asked: object, why: str) -> None:
    if is_asked:
        raise InputError(f"{name} is not supported: {why}")
