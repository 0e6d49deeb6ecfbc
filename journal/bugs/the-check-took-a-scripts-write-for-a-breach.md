# The check took a script's write for a breach

Ids: none. State: fixed. A model found it.

**How it showed.** A script wrote its weights after a commit, and a signal's save followed. `cotune check` said that the generation began "with other weights than the job had".

**Cause.** A history had only the hash that the update left.

**Fix.** A worker that applied the step hashes its weights before and after it leaves its generation. If both agree, and differ from the update's, it records them. Weights that were loaded are never excused.

**Cost.** One more hash in each change of generation, only with `COTUNE_HISTORY`. It was not measured.

**Test.** `test_the_relaunch_equals_an_unbroken_run` in `tests/pytorch/test_unfinished_ranks.py`.
