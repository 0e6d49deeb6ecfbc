# An edited replacement was taken in

Ids: none. State: fixed. A model found it, testing from outside. 0.5.0 has it too.

**How it showed.** A script was edited while its job ran, and one rank was then restarted. With another `max_steps` all ranks hung at the old end. With another `accumulation` or `max_grad_norm` the job failed unsaved.
With another batch size it finished, with its ranks at different places in the data.

**Cause.** Workers compared only their model, release and shards. The rest went by the rules for a relaunch, which may change all of those.

**Fix.** They also compare the goal, `accumulation`, `max_grad_norm` and, where the job deals out the batches, their size. A process that differs is refused, at a first launch too.

**Cost.** None.

**Test.** `tests/pytorch/test_edited_replacements.py`.
