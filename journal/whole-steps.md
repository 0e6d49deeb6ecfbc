# Saving only whole steps

**Problem.** A signal or an exit may find a script anywhere between a commit and its next step, and a resume begins at the top of the loop. 0.4.0 guessed whether the script was done:
from its bytecode, by fitting a clamp to changed weights, and by sampling what hooks did. Each guess had a wrong answer. Live, with a tensor set for an evaluation, resumes ended 0.028 to 0.092 from unbroken runs,
and a caught exception left a count at 11 of 12.

**Choice.** [One rule](../docs/steps.md#when-a-step-is-whole), in `torch/boundary.py`. Its copies, hooks and costs below are of 0.5: [snapshots](saving-at-boundaries.md) have replaced them. A rank in doubt still takes part in another's save,
with its weights and its place in the data, but never gives the shard with the script's objects. With `state` it takes no part.

| option | result |
| --- | --- |
| copy all state at every commit, and save that | not built: it is whole only for a script with nothing to do |
| watch the script's objects at every step | built for 0.4.0, and taken back: 27 times slower with a large one |
| only the next step or `step_done` | chosen in the end. It alone is never wrong, though a script with no such call loses up to ten minutes to a `break` or a long evaluation |
| also a check: nothing has changed, and there are no objects | it passes a script with no schedule that cuts its rate after an evaluation, which is common |
| that check, and the job must have the schedule | chosen at first, and removed. A first mask or cut of the rate after the evaluation was lost, with only a warning |
| save all the same, and have the relaunch run the rest of the loop's body again | not built. That code may use the step's `loss`, which a new process lacks, and a `break` would come again at once |
| keep the step before, so that only one is lost | not built: it needs a copy of the weights and moments at every step |

No check can see what a script has yet to do for the very first time, so any check [keeps a gap](bugs/saving-on-every-way-out-saved-too-much.md). The one rule is also easier to tell than three cases were.

Under the trainers each rank may be stopped in another hook. That is harmless for what is saved once, but not for `state`. So a job with `state` uses the copies only if all ranks are in the same hook.
Taking the weights as whole wherever a copy is made was the first design. It would have saved an average that a Hugging Face subclass swaps in around the evaluation, so that happens only after a step's last hook.

**Cost.** One core, 25 million weights under AdamW, where a step of 256 tokens took 690 ms. Each part was timed alone, five times.

| what | when | ms |
| --- | --- | --- |
| the removed check's fingerprint | twice a step | 0.24 to 0.48 |
| `step_done` | when called | 34 to 39; 112 at first |
| looking for writes inside a step, by two hashes | each summed step under a trainer | 9.6 to 10.3 |
| copying an average in `shared` | each step under a trainer; before, only with a hook inside steps | 9.7 to 10.7; 35 at first |

A script that clamps no longer has its weights copied at every commit.
