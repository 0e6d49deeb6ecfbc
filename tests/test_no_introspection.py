"""What a script means is asked of it. It is never read from its code, or its variables' names."""

import re
from pathlib import Path

SOURCE = Path(__file__).parents[1] / "src" / "cotune"
CODE = r"\b(import|from) (dis|ast|linecache|opcode)\b|__(code|closure|globals)__"
CODE += r"|\bco_[a-z]+\b|\bf_code\b|\bget(source|closurevars)"
VARIABLES = r"\bf_(locals|globals)\b"
# These look for a library's own frames, or for an object that the job holds already.
FRAME_READERS = {
    "accelerate/reading.py",
    "torch/groups.py",
    "torch/loader_processes.py",
    "torch/data/lasting.py",
    "torch/streaming/bounds.py",
}
# These look for generators, which they know by their types: see journal/hidden-generators.md.
SEARCHERS = {"torch/search.py", "torch/strays.py"}
# It can only stop a resume from making a generator, or from asking for one that is made anew.
MAKING = "torch/making.py"


def files_with(pattern):
    tops = "torch", "lightning", "transformers", "accelerate"
    paths = (it for top in tops for it in (SOURCE / top).rglob("*.py"))
    return {str(it.relative_to(SOURCE)) for it in paths if re.search(pattern, it.read_text())}


def test_no_module_reads_a_scripts_code():
    # That one asks if Accelerate is its caller.
    assert files_with(CODE) <= {"accelerate/reading.py", MAKING} | SEARCHERS


def test_no_further_module_reads_a_frames_variables():
    assert files_with(VARIABLES) <= FRAME_READERS | SEARCHERS
