"""Holds a controller's word against the newest entry that a lead has seen saved."""

from cotune.core.entries import Entry
from cotune.core.messages import Update


def contradiction(known: Entry | None, update: Update) -> str | None:
    entry = update.entry
    if known is None:
        return None
    held = entry.number if entry else 0
    # Being behind `known` proves nothing by itself: the update may just have been slow.
    if held < update.heard_of <= known.number:
        return f"this lead has seen entry {known.number}, but the controller holds {held}"
    if entry is None or held < known.number:
        return None
    if held == known.number:
        return None if entry == known else f"the controller holds another entry {held}"
    old, new = known.configuration, entry.configuration
    if new.generation < old.generation or new.version < old.version:
        return f"entry {held} goes back on the generation or version of entry {known.number}"
    if checkpoint_step_of(entry) < checkpoint_step_of(known):
        return f"entry {held} goes back on the checkpoint of step {checkpoint_step_of(known)}"
    return None


def checkpoint_step_of(entry: Entry) -> int:
    return entry.checkpoint.step if entry.checkpoint else 0
