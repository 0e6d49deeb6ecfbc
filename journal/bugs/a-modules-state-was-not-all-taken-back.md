# A module's state was not all taken back, nor all saved

Ids: habits/8, K12 and K13. State: fixed, but for the last paragraph. Models found them, from outside and by reading.

| how it showed | fix |
| --- | --- |
| A save held an aborted pass's change to `get_extra_state` | Each step copies the extra state of the modules that have one, and an abort sets it again. A skipped step keeps it, as under stock |
| An aborted step's buffer went back, and its flag in a list, a dictionary or an object did not | Small containers of plain values are notes too. They go back in place, and a checkpoint holds the entries that changed along with a buffer |
| A large persistent buffer that an aborted step had grown kept that write | It goes back, as its module's note of the length now does too |
| A buffer that `forward` registers, and never updates, was built again from another batch at a resume | It is saved with the numbers that its pass assigned, and is registered before the first step. Going back to before it removes it |

Two designs were dropped for the late buffer. Counting it as updated puts it into every generation's opening offer, where a large cache that only one worker has grown would be refused. Swapping the saved values in as the module registers it again would overrule a cache whose key has just changed.

Saving a whole record was a first mistake: a module that keeps its launch's options beside a count would have got the old options back.

Cost: each step reads the attributes of the modules that hold buffers. With a buffer in each of BERT's twelve layers, that took 0.78 ms for 0.41.

Still open: a late buffer is built again if its pass also gave its module something other than numbers, such as a plain tensor. The module would lack that if it found the buffer there. Nothing refuses such a resume.

Tests: `tests/pytorch/test_module_state.py`. `test_a_cache_that_such_a_step_has_grown_stays_so` no longer has a persistent case, which asked for the third bug.
