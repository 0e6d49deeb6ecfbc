# Memory was reckoned by the gradient alone

Ids: limits/1, limits/2 and limits/5. State: fixed. A model found them, with each machine in a memory cgroup.

| how it showed | cause | fix |
| --- | --- | --- |
| Each relaunch from a stash was killed for memory | Every worker read the whole stash, copied it to check it, and again to load it | The files are mapped, and the check reads them where they lie. Eight workers of 25M values now peak at 4,318 MB with the file cache, of the manual's 5,408 |
| A step of over 6.25 s made each worker copy its frozen model | The unasked snapshot counted only trained values | It counts all that it would copy: frozen weights, buffers and `shared` too |
| On a slow link, the frozen model was copied to disk every 30 s, and the job dropped its own workers meanwhile | The copy was priced at three gradients, and joined on the event loop | It is priced by the whole state, and a thread writes its parts |

Frozen weights now also count in the number of shards, and in the time that a signal's save is given.

Cost: a job with large frozen weights has no snapshot unless its script asks for one. A step of it that hangs in native code through a whole grace then costs the steps since the checkpoint. Leaving unmoved frozen weights out of the snapshot would end that, but a script may merge its adapter after `step_done()`.

Tests: `tests/pytorch/test_stash_memory.py` and `tests/pytorch/test_frozen_memory.py`.
