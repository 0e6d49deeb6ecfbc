"""Tells apart datasets that hold nothing different but a name or a number, such as `split="de"`.

Such a value may as well be a run's name or a folder. So it counts only if the samples differ too,
and they count only if it does, as a sample may hold chance that no seed fixes.
"""

import os
import sys
from collections.abc import Iterable, Mapping, Sequence
from itertools import islice
from operator import ne
from typing import Any, NamedTuple

import numpy as np
import torch
import xxhash
from torch.utils._pytree import tree_map
from torch.utils.data import IterableDataset

from cotune.torch.data import rehearsal
from cotune.torch.data.generators import Generators, parts_of
from cotune.torch.saving import datasets

_SAMPLES, _PATIENCE_S, _LISTED = 4, 5.0, 4096
# These change the samples of one and the same dataset.
_OF_A_LAUNCH = "seed", "epoch", "random", "rng"


class Variant(NamedTuple):
    # Digests, as a string may be a password: by where each is held, and of some samples, if known.
    settings: Mapping[str, str] = {}
    samples: Sequence[str] = ()
    # Of the files in each folder that a setting names. A copy may list them in another order.
    folders: Mapping[str, str] = {}
    # A stream's numbers may only say how it is read, as the size of a batch or a buffer does.
    of_reading: Sequence[str] = ()

    def changed_setting(self, now: "Variant") -> str | None:
        kept, moved = self.settings.items(), dict(self.folders.items() & now.folders.items())
        changed = [where for where, was in kept if now.settings.get(where, was) != was]
        changed = [it for it in changed if it not in moved]
        names = [where.rpartition(".")[2].lower() for where in changed]
        if not changed or any(word in name for name in names for word in _OF_A_LAUNCH):
            return None
        if set(changed) & set(self.of_reading):
            return None
        # One may differ by rounding alone.
        differing = sum(map(ne, self.samples, now.samples))
        return changed[0] if 2 * differing > len(self.samples) else None


def variant_of(dataset: Any) -> Variant:
    if sys.platform != "linux" or not (found := dict(datasets.settings(dataset))):
        return Variant()
    settings = {where: _digest(value) for where, value in found.items()}
    folders = {where: files for where, value in found.items() if (files := _listing(value))}
    numbers = (it for it, value in found.items() if isinstance(value, int | float))
    is_stream = isinstance(dataset, IterableDataset)
    of_reading = [where for where in numbers if is_stream and "fold" not in where.lower()]
    return Variant(settings, _read_in_a_copy(dataset), folders, of_reading)


def _digest(value: object) -> str:
    return xxhash.xxh32_hexdigest(str(value).encode(errors="replace"))


def _listing(folder: object) -> str | None:
    """Names and sizes. None if it is no folder, holds no file, or holds very many."""
    if not isinstance(folder, str | os.PathLike):
        return None
    try:
        with os.scandir(str(folder)) as entries:
            some = list(islice(entries, _LISTED))
        files = sorted((it.name, it.stat().st_size) for it in some if it.is_file())
    except (OSError, ValueError):
        return None
    return _digest(files) if files and len(some) < _LISTED else None


def _read_in_a_copy(dataset: Any) -> list[str]:
    """So the script's own dataset is read only where its loop would. Empty if in doubt."""
    reader, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    with open(reader, "rb", buffering=0) as answer, open(writer, "wb", buffering=0) as told:
        if rehearsal.fork(_PATIENCE_S, keep=writer) is None:
            if (samples := samples_of(dataset)) == samples_of(dataset):
                told.write(" ".join(samples).encode())
            rehearsal.leave(0)
        return (answer.read() or b"").decode().split()


def samples_of(dataset: Any) -> list[str]:
    """Call it in a copy of the process."""
    with Generators(parts_of(dataset, "dataset")).seeded(0):
        if isinstance(dataset, IterableDataset):
            rehearsal.consume_nothing()
            samples: Iterable[Any] = islice(dataset, _SAMPLES)
        else:
            places = range(0, len(dataset), 1 + len(dataset) // _SAMPLES)
            samples = (dataset[at] for at in places)
        return [datasets.digest_of_rows([tree_map(_rounded, sample)]) for sample in samples]


def _rounded(value: object) -> object:
    """Processors differ in the last bits."""
    if isinstance(value, float) or (isinstance(value, np.ndarray) and value.dtype.kind == "f"):
        value = torch.from_numpy(np.array(value, np.float32))
    if isinstance(value, torch.Tensor) and value.is_floating_point():
        return value.reshape(-1).bfloat16().float()
    return value
