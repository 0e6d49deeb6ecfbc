"""The standard library as data: its bytes, its words, its lines and its docstrings."""

import ast
import re
import sysconfig
from collections import Counter
from collections.abc import Sequence
from functools import cache
from pathlib import Path

import torch
from torch import Tensor

from cotune.core.errors import CotuneError
from cotune.lab.workloads.workload import Data

# Packages that every distribution of Python 3.11 or later ships with their source.
SOURCES = ("*.py", "asyncio/*.py", "email/*.py", "http/*.py", "logging/*.py", "xml/*/*.py")
CORPUS_BYTES = 4_000_000
CONTEXT = 64
BYTE_VALUES = 256
# The corpus is cut into passages, and one passage in every so many is never trained on.
PASSAGE_BYTES = 2000
PASSAGES_PER_HELD_OUT = 16
PASSAGES = CORPUS_BYTES // PASSAGE_BYTES
HELD_OUT_PASSAGES = PASSAGES // PASSAGES_PER_HELD_OUT
WINDOW_STRIDE = 8
WINDOWS_PER_PASSAGE = (PASSAGE_BYTES - CONTEXT - 1) // WINDOW_STRIDE
MODULES = 32


@cache
def files() -> list[bytes]:
    library = Path(sysconfig.get_path("stdlib"))
    found = [path.read_bytes() for pattern in SOURCES for path in sorted(library.glob(pattern))]
    if (size := sum(map(len, found))) < CORPUS_BYTES:
        raise CotuneError(f"{library} holds {size} bytes of source; {CORPUS_BYTES} are needed")
    return found


@cache
def _passages() -> tuple[Tensor, Tensor]:
    """Those to train on, and those held out."""
    corpus = torch.frombuffer(bytearray().join(files()), dtype=torch.uint8)[:CORPUS_BYTES]
    groups = corpus.view(HELD_OUT_PASSAGES, PASSAGES_PER_HELD_OUT, PASSAGE_BYTES)
    return groups[:, 1:].flatten(0, 1), groups[:, 0]


def _shifted(windows: Tensor) -> tuple[Tensor, Tensor]:
    return windows[:, :-1].long(), windows[:, 1:].long()


def next_bytes(context: int = CONTEXT) -> Data:
    def batch(samples: Sequence[int]) -> tuple[Tensor, Tensor]:
        numbers = torch.as_tensor(samples)[:, None]
        offsets = numbers % WINDOWS_PER_PASSAGE * WINDOW_STRIDE + torch.arange(context + 1)
        return _shifted(_passages()[0][numbers // WINDOWS_PER_PASSAGE, offsets])

    def held_out() -> list[tuple[Tensor, Tensor]]:
        return [_shifted(windows) for windows in torch.split(_passages()[1][:, : context + 1], 16)]

    samples = (PASSAGES - HELD_OUT_PASSAGES) * WINDOWS_PER_PASSAGE
    return Data(samples=samples, batch=batch, held_out=held_out)


def next_tokens(tokens: Tensor, context: int) -> tuple[Tensor, Tensor]:
    """Windows that do not overlap, so that none gives away a held-out one."""
    return _shifted(tokens.unfold(0, context + 1, context + 1))


def words(vocabulary: int, pattern: bytes = rb"\w+|[^ \t]") -> Tensor:
    """The source as each word's rank by frequency. The rarest words share number 0."""
    found = re.findall(pattern, b"".join(files()))
    commonest = Counter(found).most_common(vocabulary - 1)
    ranks = {word: rank for rank, (word, _) in enumerate(commonest, 1)}
    return torch.tensor([ranks.get(word, 0) for word in found])


def lines_by_module() -> dict[str, int]:
    """Each long line of the modules that have the most, and its module's number."""
    modules = [
        sorted({line.strip() for line in file.decode().splitlines() if len(line.split()) > 5})
        for file in files()
    ]
    longest = sorted(modules, key=len)[-MODULES:]
    return {line: number for number, lines in enumerate(longest) for line in lines}


def docstrings() -> dict[str, str]:
    """Each docstring on one line, and the name of what it describes."""
    return {
        " ".join(docstring.split()): node.name
        for file in files()
        for outer in ast.parse(file).body
        for node in (outer, *(outer.body if isinstance(outer, ast.ClassDef) else ()))
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef)
        and (docstring := ast.get_docstring(node))
    }
