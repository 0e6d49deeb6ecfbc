"""Tells whether a launch has the checkpoint's dataset. In doubt, the owner names it."""

import os
from collections.abc import Iterator, Mapping
from typing import Any

from torch.utils.data import DataLoader, IterableDataset

from cotune.core.errors import InputError
from cotune.torch.checkpoint import datasets
from cotune.torch.source import Identity


class DataIdentity(Identity):
    """`place` is the rank and the number of workers."""

    def __init__(
        self, loader: object, place: tuple[int, int], sharded: bool | None, name: str | None
    ) -> None:
        if name is not None and not (isinstance(name, str) and name):
            raise InputError(f"data_id is a name for the dataset, not {name!r}")
        self._place, self._name = place, name
        data = loader.dataset if isinstance(loader, DataLoader) else loader
        self.size = datasets.size(data)
        self.is_whole = data is not loader and not (sharded or isinstance(data, IterableDataset))
        self._summary = f"{self.size} with hash {datasets.digest(data)}"
        self._marks, self._files = datasets.marks(data), datasets.files(data)
        settings = dict(datasets.settings(data))
        # Digests, as a string may be a password.
        self._settings = {where: datasets.digest_of_text(it) for where, it in settings.items()}
        paths = ((where, it) for where, it in settings.items() if isinstance(it, str | os.PathLike))
        self._paths = {where: its for where, it in paths if (its := datasets.digest_of_path(it))}

    def state_dict(self) -> dict[str, Any]:
        """From any thread."""
        return {
            "data": self._summary,
            "data_id": self._name,
            "marks": {where: list(mark) for where, mark in self._marks.items()},
            "files": {where: list(file) for where, file in self._files.items() if file.is_input},
            "variant": {"settings": self._settings, "paths": self._paths},
        }

    def differences(self, saved: Mapping[str, Any]) -> Iterator[str]:
        if "data" not in saved:
            yield "the script read its own data, and now that comes from a loader"
            return
        if self._name and (was := saved.get("data_id")) not in (None, self._name):
            yield f"data_id was {was!r}, and is now {self._name!r}"
        if not (self.is_whole or saved["place"] == self._place):
            return
        marks = {where: datasets.Mark(*it) for where, it in saved.get("marks", {}).items()}
        others = [where for where, it in marks.items() if it.differs(self._marks.get(where, it))]
        # Up to 0.3.0 there was only the hash, which any last bit changes.
        is_alike = marks and datasets.OF_ALL not in others and saved["data"].startswith(self.size)
        if saved["data"] != self._summary and not is_alike:
            yield f"the dataset was {saved['data']}, and is now {self._summary}"
        yield from (f"the dataset{it} holds other rows" for it in others if it != datasets.OF_ALL)
        for where, values in saved.get("files", {}).items():
            file = datasets.File(*values)
            if file.differs(now := self._files.get(where, file)):
                yield f"the dataset read {file.path}, and now reads other bytes, in {now.path}"

    def refuse_doubt(self, saved: Mapping[str, Any]) -> None:
        """Another string or number may be a run's name, or a split."""
        rank, workers = saved["place"]
        if self._name or rank != self._place[0]:  # That rank compares its own.
            return
        then = saved.get("variant", {})
        resized = datasets.digest_of_text(workers), datasets.digest_of_text(self._place[1])
        for where, was in then.get("settings", {}).items():
            now = self._settings.get(where, was)
            has_moved = then.get("paths", {}).get(where, "") == self._paths.get(where)
            if now != was and (was, now) != resized and not has_moved:
                raise InputError(
                    f"the checkpoint may be of another recipe: the dataset{where} has changed. If "
                    'it is the same data, say so by naming it: pass data_id="NAME". If not, begin '
                    'a new stage from its weights: pass stage="NAME"'
                )
