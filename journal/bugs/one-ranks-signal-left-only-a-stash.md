# One rank's signal left only a stash while the others were busy

**Ids:** a part of cluster/4. **State:** fixed wherever the busy rank has a snapshot, by [saving only at a step's boundary](../saving-at-boundaries.md). The fixes and tests below are those of 0.5.1, which it replaced. A model found it.

**Cause.** Only a signalled rank's script was interrupted, and a save needs every rank. The step is kept if that rank comes back on its machine, or if the others hold all of it.

**What was tried.** The lead told the others that a save waited. Each interrupted its script with SIGURG, lent the copy of `step_done()` to the save, and let the script go on (`bb86968e`).
Another model broke that in two ways, each worse than a stash, so it was removed.

- An evaluation with a collective deadlocked: the signalled rank waited in native code for the one that was held.
- Streaming pods settled while the script had other weights in. It then copied its unsettled ones back, and 64 of 3,840 samples were in no weight.

The second also [struck a signalled rank](a-returning-handler-undid-a-settling.md) whose own handler returned.

Next, no script was interrupted, and the save did without a busy rank. That made a wrong answer, which a model found in review: the checkpoint lacked that rank's generators. Jobs that stream or have `state` still left only a stash.

A thread that hands over the busy rank's whole state was not built. A pod settles in the model's own memory, which the evaluation is reading, so each step would need another copy of the weights.

**Fix** (`worker/recovery/haste.py`). Nothing happens for half of the grace. Then:

- A summed job with no `state` needs only the busy rank's own part. Its worker reads that from the other thread, even while the script is in native code. So it does with `state`, from the copy of `step_done()`, if the script cannot be borrowed.
- Otherwise the worker borrows the script's thread with SIGURG, until the snapshot is copied. The settling stays hidden until the script returns to the job.
- A script that is not done with its step is borrowed only once every pod has a rank that is. So it is never kept from finishing a step that nobody else could save.
- A script whose step is whole waits for collectives between pods outside native code. Patching `Work.wait`, as the trainers do, was tried first, but a session may not. A borrowed one is let go when the grace ends, so no deadlock lasts.

Three more slips were found by reading, each of which could also strike a rank whose own handler returned. A save rewound the data, so at an epoch's end it took back the script's later draws.
A step that began after a hidden settling took the old weights for a write. And a save inside `inference_mode` made tensors that no step could update.

Two were found by trying other scripts. Inside a compiled function, Dynamo traced the handler and crashed. And pods whose heads were not done with the step passed the lead around until the grace ended, as a script that had been let go no longer counted as unfinished.

**What is left.** A streaming pod in which no script is done with the step has no whole step to save. Nor can a script be borrowed that stays in native code, as in `recv`, has its own handler for SIGURG, or trains off the main thread. A streaming job then leaves only a stash, as does one with `state` and no copy from `step_done()`. `test_so_it_is_beside_an_evaluation_that_no_save_can_interrupt` is expected to fail for that, and requires that no step is lost.

**Cost.** A script's own collectives between pods are polled, which adds 5% to each wait, and at least 50 µs. A borrowed script stands still for the save. Neither was measured.

**Tests.** `tests/pytorch/test_borrowed_scripts.py`; the first of `tests/lab/explorer/test_giving_up.py` and the third of `test_owed_saves.py`; the last of `tests/pytorch/test_unfinished_ranks.py`; and the last two of `test_kept_steps.py`.
