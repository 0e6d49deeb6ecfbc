"""Tells apart datasets that hold nothing different but a name or a number, such as `split="de"`.

Such a value may as well be a run's name or a folder. So it counts only if the samples differ too,
and they count only if it does, as a sample may hold chance that no seed fixes.
"""

import os
import sys
from collections.abc import Mapping
from typing import Any, NamedTuple

import xxhash
from torch.utils.data import IterableDataset

from cotune.torch.data import rehearsal
from cotune.torch.data.generators import Generators, parts_of
from cotune.torch.saving import datasets

_SAMPLES, _PATIENCE_S = 4, 5.0
# These change the samples of one and the same dataset.
_OF_A_LAUNCH = "seed", "epoch"


class Variant(NamedTuple):
    # Digests, as a string may be a password: by where each is held, and of some samples, if known.
    settings: Mapping[str, str] = {}
    samples: str = ""

    def changed_setting(self, now: "Variant") -> str | None:
        if not (self.samples and now.samples) or self.samples == now.samples:
            return None
        kept = self.settings.items()
        return next((where for where, was in kept if now.settings.get(where, was) != was), None)


def variant_of(dataset: Any) -> Variant:
    """A stream is not read, as that may use it up."""
    if isinstance(dataset, IterableDataset) or sys.platform != "linux":
        return Variant()
    settings = {
        where: xxhash.xxh32_hexdigest(str(value).encode(errors="replace"))
        for where, value in datasets.settings(dataset)
        if not any(word in where.rpartition(".")[2].lower() for word in _OF_A_LAUNCH)
    }
    return Variant(settings, _read_in_a_copy(dataset)) if settings else Variant()


def _read_in_a_copy(dataset: Any) -> str:
    """So the script's own dataset is read only where its loop would. Empty if in doubt."""
    reader, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    with open(reader, "rb", buffering=0) as answer, open(writer, "wb", buffering=0) as told:
        if rehearsal.fork(_PATIENCE_S, keep=writer) is None:
            if (samples := _samples(dataset)) == _samples(dataset):
                told.write(samples.encode())
            rehearsal.leave(0)
        return (answer.read() or b"").decode()


def _samples(dataset: Any) -> str:
    places = range(0, len(dataset), 1 + len(dataset) // _SAMPLES)
    with Generators(parts_of(dataset, "dataset")).seeded(0):
        return datasets.digest_of_rows([dataset[at] for at in places])
