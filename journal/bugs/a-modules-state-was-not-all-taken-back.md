# A module's state was not all taken back, nor all saved

Ids: habits/8, K12, K13, clients3/2 and clients3/3. State: fixed, but for the last paragraph. Models found them, from outside and by reading.

| how it showed | fix |
| --- | --- |
| A save held an aborted pass's change to `get_extra_state` | Each step copies the extra state of the modules that have one, and an abort sets it again. A skipped step keeps it, as under stock |
| An aborted step's buffer went back, and its flag in a list, a dictionary or an object did not | Small containers of plain values are notes too. They go back in place, and a checkpoint holds the entries that changed along with a buffer |
| A large persistent buffer that an aborted step had grown kept that write | It goes back, as its module's note of the length now does too |
| A buffer that `forward` registers, and never updates, was built again from another batch at a resume | Its module makes it again, and the saved values take its place if they have its shape |

The first fix registered the late buffer before the first step, with its module's flags. A tester found that this crashed relaunches which 0.6.0 had resumed: the module skipped the rest of its set-up, or needed another shape after a resize.
Counting it as updated was dropped too. That puts it into every generation's opening offer, where a large cache that only one worker has grown would be refused.

Records had two mistakes at first. Saving a whole one would have given a module its old launch's options back. And a log that outgrew 256 entries kept all of its module's other notes out of the checkpoint, which the same tester found.

Cost: each step reads the attributes of the modules that hold buffers. With a buffer in each of BERT's twelve layers, that took 0.78 ms for 0.41.

Still open: a late buffer is built again, unrefused, if its pass also assigned its module a number or a name. That is how a cache notes its key, and the saved values would be wrong for a key that has just changed.

Tests: `tests/pytorch/test_module_state.py`. `test_a_cache_that_such_a_step_has_grown_stays_so` no longer has a persistent case, which asked for the third bug.
