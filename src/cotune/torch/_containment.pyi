from collections.abc import Callable
from typing import TypeVar

_T = TypeVar("_T")

def fork_contained(
    descriptors: bytes,
    addresses: bytes,
    threads: bytes,
    flags: bytes,
    first_filter: bytes,
    last_filter: bytes,
    readable: str,
    runs_hooks: bool,
    quiet_s: float,
    patience_s: float,
    /,
) -> tuple[int, str]: ...
def has_seccomp() -> bool: ...
def call_holding_signals(numbers: bytes, work: Callable[[], _T], /) -> _T: ...
def reset_thread_locals(handle: int, /) -> None: ...
