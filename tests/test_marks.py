import ast
from pathlib import Path

# A clock judges these, so noise can make them pass.
TIMED = {"test_idle_link.py", "test_spine_gaps.py"}


def expected_failures():
    for path in sorted(Path(__file__).parent.rglob("*.py")):
        for node in ast.walk(ast.parse(path.read_text("utf-8"))):
            if isinstance(node, ast.Call) and ast.unparse(node.func).endswith("mark.xfail"):
                yield (
                    path.name,
                    node.lineno,
                    {it.arg: ast.unparse(it.value) for it in node.keywords},
                )


def test_each_expected_failure_is_strict_and_names_its_exception():
    marks = [*expected_failures()]
    assert marks
    assert not [(name, line) for name, line, given in marks if "raises" not in given]
    lax = [(name, line) for name, line, given in marks if given.get("strict") != "True"]
    assert {name for name, _ in lax} <= TIMED and len(lax) <= len(TIMED)
