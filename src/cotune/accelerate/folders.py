"""What a job adds to a folder of `save_state`: its own place, which stock's files lack."""

import re
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from cotune.accelerate.job import AcceleratorJob
from cotune.torch.checkpoint import snapshots

# Of a job's progress, what says how far the script has come.
_COUNTS = "batches_seen", "epoch", "position", "samples", "samples_seen"


@dataclass(frozen=True)
class Folder:
    path: Path
    # Empty if the stock library has written it.
    note: dict[str, Any]

    @classmethod
    def read(cls, path: Path, rank: int) -> "Folder":
        """Some scripts save only on rank 0."""
        files = [it for it in (_file(path, rank), _file(path, 0)) if it.exists()]
        return cls(path, snapshots.unpack([files[0].read_bytes()])[0] if files else {})

    @staticmethod
    def write(path: Path, job: AcceleratorJob, batch: int, is_away: bool, is_whole: bool) -> None:
        """`is_away` from the loop over batches. A save between micro-batches is not whole."""
        progress, parts = msgspec.to_builtins(job.progress), _parts(job).items()
        note = {"step": job.global_step, "batch": batch, "is away": is_away}
        saved: dict[str, Any] = {"layout": _layout(job), "progress": {}, "parts": {}}
        if is_whole:
            saved["progress"] = {name: progress[name] for name in _COUNTS}
            with job.holding.set_aside():
                saved["parts"] = {name: it.state_dict() for name, it in parts}
        (partial := _file(path, job.rank).with_suffix(".partial")).write_bytes(
            snapshots.pack(note | saved)
        )
        partial.replace(_file(path, job.rank))

    def can_replace(self, job: AcceleratorJob, goes_back: bool) -> bool:
        """A job starts from before its checkpoint only on the script's word."""
        if not (self.note.get("progress") and list(self.note["layout"]) == _layout(job)):
            return False
        return goes_back or self.note["progress"]["samples"] >= job.progress.samples

    def move(self, job: AcceleratorJob) -> None:
        """To this folder's place."""
        counts = self.note["progress"]
        job.move_to(counts["batches_seen"], counts["epoch"])
        for name, count in counts.items():
            setattr(job.progress, name, count)
        job.progress.finished = job.goal.met(job.progress)
        for name, part in _parts(job).items():
            if name in self.note["parts"]:
                part.load_state_dict(self.note["parts"][name])

    def later(self, step: int) -> Path:
        """A place for that step's folder: beside this one, if this one is named for its step."""
        number = re.search(r"\d+$", self.path.name)
        if number and int(number[0]) == self.note.get("step"):
            return self.path.with_name(
                f"{self.path.name[: number.start()]}{step:0{len(number[0])}}"
            )
        return self.path / f"later_{step}"


def _file(folder: Path, rank: int) -> Path:
    return folder / f"cotune_place_{rank}.shard"


def _layout(job: AcceleratorJob) -> list[int]:
    """Stock's files count in these batches."""
    return [job.workers, job.rates.own_batch, job.data.batch_size or 0]


def _parts(job: AcceleratorJob) -> dict[str, Any]:
    unknown = {name: it for name, it in job.objects.items() if name not in job.registered}
    return {"data": job.data, **job.hosts_state, **{f"object {n}": it for n, it in unknown.items()}}
