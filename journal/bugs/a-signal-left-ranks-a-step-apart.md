# A signal left ranks with `state` a step apart

**Ids:** workers/4. **State:** fixed, unless a link stays down. A model found it.

**How it showed.** After SIGTERM alone, two ranks stashed steps 24 and 25, and the relaunch began at step 1.

**Cause.** Each rank gave up the step under way by its own timer. A rank that woke from a pause also waited for a word that no lead gives after a roll call.

**Fix.** A rank that halts casts no further vote. All find the least of their last votes along the vote tree, and keep their links open until all have applied it (`worker/core/halting.py`). The lead of a job with `state` answers a woken rank after a roll call too.
A first version stopped waiting once a link was down, which lost steps in the explorer to a pause of 4.5 s. Now only a cut or pause that outlasts the wait can leave ranks apart.

**Cost.** Stopping takes up to two more passes over the tree, and a job with `state` waits up to two fifths of the grace for a rank that is paused, cut off or dead. It was not measured.

**Tests.** tests/lab/explorer/test_stopping.py.
