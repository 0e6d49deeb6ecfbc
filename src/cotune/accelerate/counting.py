"""Whether a script limits an epoch or sets its rate by a count, which needs the past batches."""

import ast
import gc
import inspect
import linecache
import math
import re
import traceback
from collections.abc import Iterator
from itertools import chain, islice
from types import FrameType, GeneratorType

from cotune.torch import script_code

# A `zip` or a `map` holds what it reads in a tuple.
_WRAPPERS = enumerate, zip, map, chain, islice, tuple
_RANGES = type(iter(range(0)))
# Of a function whose arguments bear on the training.
_TRAINS = re.compile(r"(\b|_)lr(\b|_)|learning_rate|sched|step_update|backward", re.IGNORECASE)


def is_counted(has_step_budget: bool) -> bool:
    """As the script asks for a batch. Such a budget itself ends a loop that runs only once."""
    frames = [*script_code.frames()]
    if any(map(_trains_by_a_count, frames)):
        return True
    plain = (it for it in frames if not it.f_code.co_flags & inspect.CO_GENERATOR)
    loops = sum(not isinstance(it, ast.FunctionDef) for frame in plain for it in _around(frame))
    if has_step_budget and loops < 2:
        return False
    return any(map(_breaks_at_a_count, frames)) or _is_sliced()


def _is_sliced() -> bool:
    """Whether an `islice`, or a `zip` with a range, reads a generator that has led here."""
    stack = {frame for frame, _ in traceback.walk_stack(inspect.currentframe())}
    for each in gc.get_objects():
        if type(each) is islice or (type(each) is zip and _RANGES in map(type, _sources(each))):
            generators = (it for it in _sources(each) if type(it) is GeneratorType)
            if any(it.gi_frame in stack for it in generators):
                return True
    return False


def _sources(wrapper: object) -> Iterator[object]:
    for each in gc.get_referents(wrapper):
        yield each
        if type(each) in _WRAPPERS:
            yield from _sources(each)


def _around(frame: FrameType) -> list[ast.For | ast.While | ast.FunctionDef]:
    """Its present line, from the outermost."""
    try:
        tree = ast.parse("".join(linecache.getlines(frame.f_code.co_filename, frame.f_globals)))
    except SyntaxError:
        return []
    blocks = (it for it in ast.walk(tree) if isinstance(it, ast.For | ast.While | ast.FunctionDef))
    return [it for it in blocks if it.lineno <= frame.f_lineno <= (it.end_lineno or 0)]


def _counts(frame: FrameType) -> tuple[set[str], list[ast.AST]]:
    """If the frame is at the head of a loop: its counts that are of one epoch, and its code."""
    *outer, loop = None, None, *_around(frame)
    if not (isinstance(loop, ast.For) and frame.f_lineno < loop.body[0].lineno):
        return set(), []
    counts, read = set[str](), _names(loop.iter)
    for each in ast.walk(outer[-1] or loop):  # A progress bar may be made on a line of its own.
        if isinstance(each, ast.Assign) and ast.unparse(each.targets[0]) == ast.unparse(loop.iter):
            read |= _names(each.value)
    if isinstance(loop.target, ast.Tuple) and "enumerate" in read:
        counts |= _names(loop.target.elts[0])
    if isinstance(epochs := outer[-1], ast.For | ast.While):
        resets = (it for it in {*ast.walk(epochs)} - {*ast.walk(loop)} if type(it) is ast.Assign)
        numbers = (it for it in resets if ast.unparse(it.value).isdigit())
        counts |= set().union(*map(_names, numbers)) & {*_stepped_in(loop)}
    return counts, [*ast.walk(loop)]


def _trains_by_a_count(frame: FrameType) -> bool:
    """If one leads to a group's rate, a schedule or the loss."""
    led, code = _counts(frame)
    acts = (it for it in code if isinstance(it, ast.Assign | ast.AugAssign | ast.Call))
    for act in sorted(acts, key=lambda it: it.lineno):
        if isinstance(act, ast.Call):
            name = ast.unparse(act.func).removesuffix(".step").rpartition(".")[2]
            if led & _names(act) and _TRAINS.search(name):
                return True
        elif led & _names(act.value):
            targets = act.targets if isinstance(act, ast.Assign) else [act.target]
            led |= {*map(ast.unparse, targets)}
    return any(it.endswith("['lr']") for it in led)


def _breaks_at_a_count(frame: FrameType) -> bool:
    counts, code = _counts(frame)
    return any(
        _is_limit(it.test, counts, frame)
        and any(isinstance(its, ast.Break | ast.Return) for its in it.body)
        for it in code
        if isinstance(it, ast.If)
    )


def _is_limit(test: ast.AST, counts: set[str], frame: FrameType) -> bool:
    """Not one that is switched off, as an option for a short trial mostly is."""
    match test:
        case ast.BoolOp(values=parts):
            return any(_is_limit(it, counts, frame) for it in parts)
        case ast.BinOp(op=ast.Mod()):
            return False
        case ast.UnaryOp(operand=part) | ast.BinOp(left=part):
            return _is_limit(part, counts, frame)
        case ast.Compare(left=one, comparators=[other]):
            sides = (one, other), (other, one)
            return any(
                _is_limit(it, counts, frame) and not _is_off(its, frame) for it, its in sides
            )
    return isinstance(test, ast.Name) and test.id in counts


def _is_off(limit: ast.AST, frame: FrameType) -> bool:
    name, *attributes = ast.unparse(limit).split(".")
    value = frame.f_locals.get(name, frame.f_globals.get(name, ...))
    for attribute in attributes:
        value = inspect.getattr_static(value, attribute, ...)
    return value is None or (type(value) in (int, float) and not 0 < value < math.inf)


def _stepped_in(loop: ast.For) -> Iterator[str]:
    for it in ast.walk(loop):
        if isinstance(it, ast.AugAssign) and ast.unparse(it.value) == "1":
            yield ast.unparse(it.target)


def _names(tree: ast.AST) -> set[str]:
    return {it.id for it in ast.walk(tree) if isinstance(it, ast.Name)}
