# A large buffer kept an aborted step's change

Ids: loops2/5. State: fixed.

A model found it, testing from outside. `forward` moved a buffer of 1.2 MB, alike on all ranks. A signal in a step saved it with that step's change, so the resume made the change twice, without a word.

A step that is aborted or skipped has its buffers put back, but only those of up to 768 KiB were copied for that. Now all are. A large one is copied again only when its hash has changed.
One that has changed its shape is left alone if it is large or not persistent, as it is a cache whose module may have noted the new length. At first a large persistent one was shrunk back, and a tester's script raised `IndexError` (retry2/5).

Cost: one more copy of such buffers in memory, and one more pass over them in each step. With 240 MB of them a step took 267 ms for 174, once, on a busy machine.

Tests: `test_a_step_that_is_dropped_leaves_no_trace_in_a_large_buffer`, `test_a_cache_that_such_a_step_has_grown_stays_so`.
