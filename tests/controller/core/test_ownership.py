import ast
from pathlib import Path

import cotune.controller


def test_only_a_job_assigns_its_fields():
    assigned = [
        f"{path.name}: {ast.unparse(node)}"
        for path in Path(cotune.controller.__file__).parent.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Attribute)
        and isinstance(node.ctx, ast.Store)
        and ast.unparse(node).startswith("job.")
    ]
    assert not assigned, "tell the job of the event, with a method in core/job.py"
