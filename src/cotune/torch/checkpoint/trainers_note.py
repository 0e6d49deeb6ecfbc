"""What a job adds to a trainer's own checkpoint, from which a relaunch may have to begin.

Until the cluster has a checkpoint of the job, or of its stage, there is none to outrank that one.
"""

from typing import Any

import torch.distributed as dist

from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.own_state import COMPLETIONS, OWN_EXTRA_BYTES
from cotune.torch.checkpoint.state import TrainingState


def make_note(state: TrainingState, has_group: bool) -> bytes:
    """Call it on all ranks. Empty if the trainer's own files say all."""
    if not ((objects := _objects(state)) or state.stage):
        return b""
    by_rank: list[Any] = []
    if has_group and objects.keys() & state.extra.objects.keys():
        by_rank = [None] * dist.get_world_size()
        dist.all_gather_object(by_rank, state.extra.saved(OWN_EXTRA_BYTES)["copies"])
    parts = {name: it.state_dict() for name, it in objects.items()}
    return snapshots.pack({"stage": state.stage, "parts": parts, "by rank": by_rank})


def take_up_note(state: TrainingState, packed: bytes, rank: int) -> None:
    """Before the job joins, if the trainer has loaded that checkpoint."""
    if not packed or (note := snapshots.unpack([packed])[0])["stage"] != state.stage:
        return
    state.is_within_stage = True
    own = note["by rank"][rank] if rank < len(note["by rank"]) else {}
    saved = note["parts"] | {name: snapshots.unpack([it])[0]["copy"] for name, it in own.items()}
    for name, part in _objects(state).items():
        if name in saved:
            state.load_part(name, part, saved)


def _objects(state: TrainingState) -> dict[str, Any]:
    """No one rank has all of a sharded job's. A trainer's resume generates completions anew."""
    objects = {} if state.slices.count else state.scripts_objects()
    return {name: it for name, it in objects.items() if name != f"shared {COMPLETIONS}"}
