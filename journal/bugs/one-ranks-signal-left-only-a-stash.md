# One rank's signal leaves only a stash while the others are busy

**Ids:** a part of cluster/4. **State:** open. A model found it.

**Cause.** Only a signalled rank's script is interrupted, and a save needs every rank. The step is kept if that rank comes back on its machine, or if the others hold all of it.

**What was tried.** The lead told the others that a save waited. Each interrupted its script with SIGURG, lent the copy of `step_done()` to the save, and let the script go on (`bb86968e`).
Another model broke that in two ways, each worse than a stash, so it was removed.

- An evaluation with a collective deadlocked: the signalled rank waited in native code for the one that was held.
- Streaming pods settled while the script had other weights in. It then copied its unsettled ones back, and 64 of 3,840 samples were in no weight.

By reading, the second can also strike a signalled rank whose own handler returns. That was not tried.

The explorer excuses such a stash for now, though no promise does. It still requires that no step is lost.

**Test,** expected to fail: `test_one_ranks_signal_is_saved_for_while_the_others_evaluate`.
