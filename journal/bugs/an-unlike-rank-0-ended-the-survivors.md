# An unlike rank 0 ended the survivors

Ids: none. State: fixed. A model found it, testing from outside. 0.5.0 has it too.

**How it showed.** Workers that were too few to train held step 162. A new rank 0 came with another `WORLD_SIZE` or model, and they exited with no save and no stash.

**Cause.** While no generation runs, the lowest rank leads, and a lead refuses all that are unlike itself.

**Fix.** Doors now tell their size and fingerprint. If either side holds a step, neither follows the other unless that one trains. They are then two launches, so the earlier saves once the later is whole.
A worker that is refused all the same stashes its step.

**Cost.** A lone wrong rank 0 is not refused while the others only wait, as the rest of its launch may be coming. Both sides log it.

**Tests.** The last two of `tests/lab/explorer/test_misfits.py`.
