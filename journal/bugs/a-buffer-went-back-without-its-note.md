# A buffer went back without its module's note of it

Id: session/1. State: fixed.

A model found it, testing from outside. A module filled a table in its first forward pass, and noted that in a plain number. A loss scaler skipped that step,
and the job took the table back but not the number. The table stayed empty: a loss of 2.785 against stock's 0.114. Llama's dynamic RoPE was hit alike.
So were an aborted step and a return to a checkpoint, which had only been read.

Only a change of shape was taken as the sign of a cache. Two things changed:

- A skipped step keeps its buffers, as stock does, if all that it wrote is finite. All workers judge the same offer.
- Wherever buffers do go back, the plain numbers and tensors of the modules that hold them go back too (`tensors/notes.py`). A checkpoint holds those numbers that
  were seen to change along with a buffer. Saving all of a module's numbers was rejected, as that would overrule a script's new dropout rate.

An undo also wrote into whichever tensor the module held by then, which for RoPE can be its original frequencies. The earlier tensor is now put back first.

Notes in lists, dictionaries and other objects [came later](a-modules-state-was-not-all-taken-back.md).

Cost: each step copies the attribute table of each module that holds buffers, and each save hashes the buffers once more. Neither was measured.

Tests: `tests/pytorch/test_module_notes.py`.
