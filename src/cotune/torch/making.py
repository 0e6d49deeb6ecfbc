"""Reads how a script makes a late generator, to tell whether a resume may make it instead.

A generator that is there already skips the `if` that would have made it. So the answer is no,
unless that `if` plainly does nothing else.
"""

import ast
import inspect
import re
import textwrap
from collections.abc import Iterable, Iterator
from functools import cache, cached_property
from types import CodeType, FunctionType

# Each runs before the draws that it leads to.
_ENTRIES = {"__getitem__", "__iter__", "__call__", "forward"}
_EVALUATING = re.compile(r"evaluate|validate|(on_)?(validation|test)_\w+")
_SEEDERS = "seed", "manual_seed"
_HARMLESS_CALLS = {
    *("Random", "RandomState", "Generator", "default_rng", "SeedSequence", "PCG64"),
    *("manual_seed", "seed", "initial_seed", "get_worker_info", "get_rank", "getpid", "randint"),
    *("hasattr", "getattr", "int", "hash", "item"),
}


def is_made_alone(holder: object, name: str) -> bool:
    functions = _functions(holder, name)
    if functions is None or not all(it.has_no_other_test for it in functions):
        return False
    return any(it.makes for it in functions)


def is_made_anew(holder: object, name: str) -> bool:
    """Or seeded, each time that its holder is used, so its state never counts."""
    functions = _functions(holder, name) or []
    users = [it for it in functions if it.name != "__init__"]
    if all(_EVALUATING.fullmatch(it.name) for it in users):  # Training never draws from it.
        return any(it.replaces for it in users)
    return any(it.always_makes or it.always_seeds for it in functions)


class _Function:
    def __init__(self, tree: ast.FunctionDef, name: str, is_attribute: bool) -> None:
        self._tree, self._name, self._is_attribute = tree, name, is_attribute
        # Such a body runs only while the generator is missing.
        is_cached = tree.name == name and "cached_property" in ast.dump(tree)
        makers = [it for it in ast.walk(tree) if self._is_maker(it)]
        mentioning = [it for it in tree.body if any(map(self._is_it, ast.walk(it)))]
        sets = [it for it in mentioning if self._always_sets(it)]
        self.always_makes = tree.name in _ENTRIES and bool(sets) and sets[0] is mentioning[0]
        self.name, self.replaces = tree.name, any(map(self._replaces, mentioning[:1]))
        later = [it for it in mentioning if not self._may_set(it)]
        self.always_seeds = tree.name in _ENTRIES and any(map(self._seeds, later[:1]))
        makers += sets * (self.always_makes or tree.name == "set_epoch")
        self.makes = bool(makers) or is_cached
        known = {id(it) for maker in makers for it in ast.walk(maker)}
        known |= {id(it) for node in ast.walk(tree) for it in _used_in(node)}
        is_plain = all(id(it) in known for it in ast.walk(tree) if self._is_it(it))
        is_plain |= tree.name == "__init__"
        self.has_no_other_test = self._only_makes(tree, tree.body) if is_cached else is_plain

    def _is_it(self, node: ast.AST) -> bool:
        if isinstance(node, ast.Constant):  # As in `hasattr`.
            return node.value == self._name
        if self._is_attribute:
            return isinstance(node, ast.Attribute) and node.attr == self._name
        return isinstance(node, ast.Name) and node.id == self._name

    def _always_sets(self, node: ast.AST) -> bool:
        if not isinstance(node, ast.Assign):
            return False
        targets = (it for target in node.targets for it in getattr(target, "elts", [target]))
        return any(map(self._is_it, targets)) and not any(map(self._is_it, ast.walk(node.value)))

    def _may_set(self, node: ast.AST) -> bool:
        return (
            isinstance(node, ast.If) and not node.orelse and any(map(self._always_sets, node.body))
        )

    def _replaces(self, node: ast.AST) -> bool:
        """Perhaps by an option, but with no look at whether it is there."""
        if isinstance(node, ast.If) and not any(map(self._is_it, ast.walk(node.test))):
            return self._may_set(node)
        return self._always_sets(node)

    def _seeds(self, node: ast.AST) -> bool:
        """That statement seeds it on every path, and has no other use for it."""
        parts = [*ast.walk(node)]
        uses = [it for it in parts if self._is_it(it)]
        seeded = [it.value for it in parts if isinstance(it, ast.Attribute) and it.attr in _SEEDERS]
        is_simple = isinstance(node, ast.Expr | ast.Assign | ast.Return)
        branches = any(isinstance(it, ast.IfExp | ast.BoolOp) for it in parts)
        return is_simple and not branches and len(uses) == 1 and uses[0] in seeded

    def _is_maker(self, node: ast.AST) -> bool:
        """`if rng is None: rng = ...`, or `rng = rng or ...`."""
        if isinstance(node, ast.If) and any(map(self._is_it, ast.walk(node.test))):
            body = node.body if any(map(self._always_sets, node.body)) else []
            return bool(body) and not node.orelse and self._only_makes(node, body)
        if isinstance(node, ast.Assign) and any(map(self._is_it, ast.walk(node.value))):
            return all(map(self._is_it, node.targets)) and self._only_makes(node, [node])
        return False

    def _only_makes(self, block: ast.AST, body: Iterable[ast.AST]) -> bool:
        inside = {*map(id, ast.walk(block))}
        rest = [it for it in ast.walk(self._tree) if id(it) not in inside]
        outlasting = {it.id for it in rest if isinstance(it, ast.Name)}
        outlasting.update(name for it in rest for name in getattr(it, "names", ()))
        for node in (it for statement in body for it in ast.walk(statement)):
            if isinstance(node, ast.Return):
                is_harmless = block is self._tree
            elif isinstance(node, ast.stmt):
                is_harmless = isinstance(node, ast.Assign | ast.Expr | ast.If)
            elif isinstance(node, ast.Call):
                called = getattr(node.func, "attr", None) or getattr(node.func, "id", None)
                is_harmless = called in _HARMLESS_CALLS and not self._seeds_another(node.func)
            elif isinstance(getattr(node, "ctx", None), ast.Store) and not self._is_it(node):
                is_harmless = isinstance(node, ast.Name) and node.id not in outlasting
            else:
                is_harmless = True
            if not is_harmless:
                return False
        return True

    def _seeds_another(self, called: ast.AST) -> bool:
        if not (isinstance(called, ast.Attribute) and called.attr in _SEEDERS):
            return False
        return not (self._is_it(called.value) or isinstance(called.value, ast.Call))


def _used_in(node: ast.AST) -> list[ast.AST]:
    """Its parts that are drawn from or handed on, and not tested."""
    if isinstance(node, ast.Attribute | ast.keyword | ast.Return):
        return [node.value] if node.value else []
    if isinstance(node, ast.Call) and getattr(node.func, "id", "") not in ("isinstance", "bool"):
        return [it for it in node.args if not isinstance(it, ast.Constant)]
    return []


def _functions(holder: object, name: str) -> list[_Function] | None:
    """Those of its own that name the generator. None if one cannot be read."""
    if isinstance(holder, FunctionType):
        return _read((holder.__code__,), name, False)
    return _of_class(holder if isinstance(holder, type) else type(holder), name)


def _of_class(kind: type, name: str) -> list[_Function] | None:
    codes = []
    for own, member in (it for base in kind.__mro__ for it in [*vars(base).items()]):
        if isinstance(member, property | cached_property):
            member = member.fget if isinstance(member, property) else member.func
        if isinstance(member, FunctionType | staticmethod | classmethod):
            code = getattr(inspect.unwrap(member), "__code__", None)  # type: ignore[arg-type]
            codes += [code] if code and (own == name or name in _words(code)) else []
    return _read(tuple(codes), name, True)


def _words(code: CodeType) -> Iterator[object]:
    yield from code.co_names
    for it in code.co_consts:
        yield from _words(it) if isinstance(it, CodeType) else [it] * isinstance(it, str)


@cache
def _read(codes: tuple[CodeType, ...], name: str, is_attribute: bool) -> list[_Function] | None:
    try:
        trees = [ast.parse(textwrap.dedent(inspect.getsource(it))).body[0] for it in codes]
    except (OSError, SyntaxError, IndexError):
        return None
    functions = [it for it in trees if isinstance(it, ast.FunctionDef)]
    if len(functions) < len(trees):
        return None
    return [_Function(it, name, is_attribute) for it in functions]
