"""The script's own frames, and what their code does with a name. Nothing here runs that code."""

import dis
import inspect
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import cache
from types import CodeType, FrameType, FunctionType

from torch.utils.data import DataLoader

from cotune.torch.generators import held_by

_LOADS = "LOAD_", "STORE_FAST_LOAD_"


def frames() -> Iterator[FrameType]:
    """From the innermost. An installed module's generator only wraps the loop, as tqdm's does."""
    frame: FrameType | None = sys._getframe()
    while frame := frame and frame.f_back:
        module = str(frame.f_globals.get("__name__"))
        is_wrapper = frame.f_code.co_flags & inspect.CO_GENERATOR and is_installed(module)
        if not (is_wrapper or _is_ours_or_pythons(module)):
            yield frame


@cache
def is_installed(module: str) -> bool:
    file = getattr(sys.modules.get(module), "__file__", None) or ""
    return "-packages" in file or _is_ours_or_pythons(module)


def _is_ours_or_pythons(module: str) -> bool:
    package = module.partition(".")[0]
    return package == "cotune" or package in sys.stdlib_module_names


def codes() -> set[CodeType]:
    """Of the frames, and of the script's own functions that they can name."""
    found = set()
    for frame in frames():
        held = *frame.f_globals.values(), *frame.f_locals.values()
        functions = (it for it in held if type(it) is FunctionType)
        own = (it.__code__ for it in functions if not is_installed(str(it.__module__)))
        found |= {*_with_inner((frame.f_code, *own))}
    return found


def methods_of(kind: type) -> set[CodeType]:
    held = (it for base in kind.__mro__ for it in vars(base).values())
    return {*_with_inner(inspect.unwrap(it).__code__ for it in held if _is_written(it))}


def _is_written(held: object) -> bool:
    return type(held) is FunctionType and type(inspect.unwrap(held)) is FunctionType


def _with_inner(outer: Iterable[CodeType]) -> Iterator[CodeType]:
    for code in outer:
        yield code
        yield from _with_inner(it for it in code.co_consts if isinstance(it, CodeType))


def compared_in(among: Iterable[CodeType], signs: str = "<>=!") -> set[str]:
    """The variables, attributes and keys on either side of a comparison."""
    found = set()
    for code in among:
        steps = [*dis.get_instructions(code)]
        for at, step in enumerate(steps):
            if step.opname == "COMPARE_OP" and step.argval[0] in signs:
                found |= {*_operands(steps, at)}
    return found


def compared_variables() -> set[str]:
    """Without what a function that is not under way sets for itself."""
    running, found = {frame.f_code for frame in frames()}, set[str]()
    for code in codes():
        own = code.co_varnames[code.co_argcount + code.co_kwonlyargcount :]
        found |= compared_in([code]).difference(() if code in running else own)
    return found


def read_before_set() -> set[str]:
    """The variables of the frames that their code reads above where it first sets them."""
    found = set()
    for code in {frame.f_code for frame in frames()}:
        is_read: dict[str, bool] = {}
        for step in dis.get_instructions(code):
            verb, _, kind = step.opname.partition("_")
            if verb in ("LOAD", "STORE") and kind.startswith(("FAST", "NAME", "GLOBAL", "DEREF")):
                was_read = is_read.setdefault(step.argval, verb == "LOAD")
                found |= {step.argval} if was_read and verb == "STORE" else set()
    return found


def set_again(among: Iterable[CodeType]) -> set[str]:
    """The variables, and the attributes, that are set in more than one place."""
    steps = (it for code in among for it in dis.get_instructions(code))
    stores = Counter((it.argval, "ATTR" in it.opname) for it in steps if "STORE_" in it.opname)
    return {name for (name, _), places in stores.items() if places > 1}


def asked_about() -> set[str]:
    """The attributes and keys that it reads in a way that allows for their absence."""
    found = set[str]()
    for code in codes():
        steps = [*dis.get_instructions(code)]
        for at, step in enumerate(steps):
            names = {*_operands(steps, at)} if step.opname in ("CALL", "CONTAINS_OP") else set()
            if step.opname == "CONTAINS_OP" or names & {"getattr", "hasattr", "get", "setdefault"}:
                found |= {it for it in code.co_consts if type(it) is str} & names
    return found


def has_threshold(name: str) -> bool:
    return name in compared_in(codes(), "<>")


def measures_a_loader() -> bool:
    """Whether it calls `len` on a name that a loader has."""
    measured = set[str]()
    for code in codes():
        steps = [*dis.get_instructions(code)] if "len" in code.co_names else []
        calls = ([*_operands(steps, at)] for at, it in enumerate(steps) if it.opname == "CALL")
        measured.update(*(names for names in calls if names[-1:] == ["len"]))
    named = [it for frame in frames() for it in (*frame.f_globals.items(), *frame.f_locals.items())]
    held = (each for _, holder in named for each in held_by(holder))
    return any(name in measured and isinstance(it, DataLoader) for name, it in (*named, *held))


def _operands(steps: list[dis.Instruction], at: int) -> Iterator[str]:
    """They are loaded just before the instruction, and lie within its place in the source."""
    for before in map(steps.__getitem__, reversed(range(at))):
        if (0, 0) < _start(before) < _start(steps[at]):
            return
        if before.opname.startswith(_LOADS):
            names = before.argval if isinstance(before.argval, tuple) else [before.argval]
            yield from (it for it in names if isinstance(it, str))


def _start(step: dis.Instruction) -> tuple[int, int]:
    place = step.positions or dis.Positions()
    return place.lineno or 0, place.col_offset or 0
