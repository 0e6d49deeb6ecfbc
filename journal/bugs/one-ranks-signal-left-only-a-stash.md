# One rank's signal leaves only a stash while the others are busy

**Ids:** a part of cluster/4. **State:** fixed, but open for a job that streams, is sharded or has `state`. A model found it.

**Cause.** Only a signalled rank's script is interrupted, and a save needs every rank. The step is kept if that rank comes back on its machine, or if the others hold all of it.

**What was tried.** The lead told the others that a save waited. Each interrupted its script with SIGURG, lent the copy of `step_done()` to the save, and let the script go on (`bb86968e`).
Another model broke that in two ways, each worse than a stash, so it was removed.

- An evaluation with a collective deadlocked: the signalled rank waited in native code for the one that was held.
- Streaming pods settled while the script had other weights in. It then copied its unsettled ones back, and 64 of 3,840 samples were in no weight.

The second also [struck a signalled rank](a-returning-handler-undid-a-settling.md) whose own handler returned.

**Fix.** No script is interrupted. After half of the grace, a rank that could make the whole snapshot tells the others to hurry. A worker whose script is still busy 1.5 s later goes through the save without it, and may still lead (`worker/recovery/haste.py`).
The checkpoint lacks that rank's generators, as it would an absent one's. So it stashes them if it gets a signal before its next step.

**What is left.** Only a script's thread can settle a streaming pod, or read a slice or `state`.
A trainer's rank is waited for too. The first version left one out whose hook was in native code, and a model found that the relaunch then never called that hook again.

**Cost.** An evaluation that ends in the second half of the grace used to be waited for. If its rank is then killed before its next step, it now draws new random numbers. That is open, and its case is expected to fail.

The explorer counts such a stash as a breach, so four of its stories are expected to fail. They still require that no step is lost.

**Tests.** The third of `tests/lab/explorer/test_owed_saves.py`, the last of `tests/pytorch/test_unfinished_ranks.py`, and the last two of `tests/pytorch/test_kept_steps.py`, whose streaming case is expected to fail.
