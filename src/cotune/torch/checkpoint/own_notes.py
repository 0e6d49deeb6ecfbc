"""Ranks share their buffers, but each keeps its own notes, such as a count of its tokens.

So a rank's own part has them too. They outrank those that were saved with the buffers, unless they
may describe other buffers than those.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import Any

from cotune.torch.checkpoint.parts import NOTES, by_path
from cotune.torch.generators import mix
from cotune.torch.tensors.memory import digest, local
from cotune.torch.tensors.notes import owner_of

# A step, and a rank.
Place = tuple[int, int]


def own_notes(buffers: Mapping[str, Any], place: Place, is_whole: bool) -> dict[str, Any]:
    """`buffers` is a state of `PassingBuffers`."""
    notes = buffers.get(NOTES, {})
    marks = _marks(buffers, notes, is_whole)
    return {"place": place, "whole": is_whole, "notes": notes, "marks": marks}


def with_own_notes(buffers: Mapping[str, Any], place: Place, *found: Any) -> Mapping[str, Any]:
    if not (own := next((it for it in found if it and it["place"] == place), None)):
        return buffers
    notes = buffers.get(NOTES, {})
    if own["whole"]:  # What this rank has never changed stays as it was built.
        notes = {path: its for path, its in notes.items() if path in own["notes"]}
    marks = _marks(buffers, own["notes"], own["whole"])
    both = zip(own["notes"].items(), own["marks"], marks, strict=True)
    return {**buffers, NOTES: notes | dict(its for its, was, now in both if was == now)}


def _marks(buffers: Mapping[str, Any], modules: Collection[str], is_whole: bool) -> list[int]:
    """After a whole step a rank takes any buffer of its own's shape, as in an unbroken run."""
    found = defaultdict(list)
    for name, it in by_path(buffers).items():
        if name != NOTES and owner_of(name) in modules:
            found[owner_of(name)].append((name, *it.shape, is_whole or digest(local(it))))
    return [mix(sorted(found[path])) for path in modules]
