# The best model is part of the result

Both trainers keep their best model in a file of their own. The cluster's checkpoint held its name and score, and nothing checked the file. Two things part them: a relaunch on another disk, and a job that goes back behind a later best, which had deleted or overwritten the named one.

## Options

None but the last was built, so there are no figures.

1. **Carry the best weights in the cluster's checkpoint.** That alone survives a lost disk. But any rank may upload a shared part, so each would hold one more copy of the trained weights, and copy it for each snapshot. Lightning's file also has the moments, and there may be `save_top_k` of them.
2. **Refuse whenever the file is missing.** That is right for a new disk. But after a kill of all ranks the job goes back by minutes, and a model that still improves has nearly always replaced its best by then. An ordinary fault would end in a refusal that no copy could cure.
3. **Put off deleting a file until no checkpoint names it.** A rank does not know which checkpoints the cluster keeps, and `filename="best"` is overwritten in place.
4. **Refuse only if no file of this run is as good.** This was chosen.

## How it works

A job that has gone back keeps its restored score, so an early stop counts as in an unbroken run. At 32 bits it then writes the same files again. If it streams or was resized it may not better that score, and the later file then becomes its best.

Under Hugging Face, a folder's `trainer_state.json` shows whether it has come by way of the best evaluation. Lightning's file says nothing of the kind, so it gets a mark with a random name of the run, the job, the step and the score. A list in a further file would have shown up in scripts that load all of a folder. A fork has the run's name but not the job's, so it leaves its source's later files alone.

A changed folder gets copies. To go on writing into the old one would have let a fork delete its source's best.

## What is left

A job that is killed before its first checkpoint begins as a new run, so Lightning writes `best-v1.ckpt` beside `best.ckpt`, as stock does. Lightning's files from 0.6.0 have no mark, so a job that goes back behind one of those is refused, and needs `forget_lost_best`.
