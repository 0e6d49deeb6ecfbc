"""What a script means is asked of it. It is never read from its code, or its variables' names."""

import re
from pathlib import Path

SOURCE = Path(__file__).parents[1] / "src" / "cotune"
CODE = r"\b(import|from) (dis|ast|linecache|opcode)\b|__(code|closure|globals)__"
CODE += r"|\bco_[a-z]+\b|\bf_code\b|\bget(source|closurevars)"
VARIABLES = r"\bf_(locals|globals)\b"
# These look for PyTorch's own frames, or for an object that the job holds already.
FRAME_READERS = {
    "torch/groups.py",
    "torch/loader_processes.py",
    "torch/data/lasting.py",
    "torch/lasting_draws.py",
    "torch/tensors/stand_ins.py",
}


def files_with(pattern):
    paths = (
        it for top in ("torch", "lightning", "transformers") for it in (SOURCE / top).rglob("*.py")
    )
    found = {str(it.relative_to(SOURCE)) for it in paths if re.search(pattern, it.read_text())}
    return found - {"torch/script_code.py"}


def test_no_module_reads_a_scripts_code():
    assert files_with(CODE) == set()


def test_no_further_module_reads_a_frames_variables():
    assert files_with(VARIABLES) <= FRAME_READERS
