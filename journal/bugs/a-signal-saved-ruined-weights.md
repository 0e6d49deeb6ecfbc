# A signal saved weights that had just been ruined

Ids: K14, loops/8. State: partly fixed.

The journal knew of it, and a model showed it from outside. A corrupt label ruined the weights in a step whose loss was finite. A signal saved them, and every later launch diverged.

A save for a signal, a second launch or the end has no later steps to vouch for it. It is now refused if the weights have turned non-finite, or if the largest has grown a millionfold since
a step last tried them. The job then goes on from its last checkpoint, as it would have after the divergence. Infinities and growth count only if the last update's rate times its gradient was over 1,000: without that, as a model
found, a mask that the script wrote blocked every save. Both numbers are judgements, and were not measured.

Weights of a usual size can diverge too: a label of 100 for 1 made a weight of 20, and the loss was infinite four steps later. But the step that does such harm shows it, as its loss, or its rate times its
clipped gradient, leaps to ten times the usual. After a leap, a save for a signal or a second launch now waits while the job trains on, until three steps have had none. If it diverges meanwhile, it goes back as it would have
with no signal. A periodic checkpoint waits for the same. The wait ends after a fifth of the grace; the step is then saved, unless the loss has just grown tenfold twice running, beyond any level that it had held.

A model then found that a worker which left to stash its step began that wait anew each time, so the job regrouped 98 times in one grace. A worker now says that its time is up.

Cost: such a save begins up to a fifth of the grace later. The factors are judgements.

Open: weights that diverge with no leap before the save, or after a leap where no further step can be had, as at the job's end or in a long evaluation. No fix is possible within the promises. Only a further step can try
weights, and it leaves new ones untried. Saving an earlier step loses committed steps at every signal, and going behind an acknowledged one breaks promise 4. So the job fails, and `cotune fork` is the remedy.

Going back all the same was then built, and run on a cluster. A job that diverged within 20 steps of its checkpoint had the ledger drop that one, and began from the one before. In both runs a signal had saved step 120 in a long evaluation.

| what was wrong | with the fallback | `cotune check` |
| --- | --- | --- |
| one bad read of a label, in step 120 | went back to step 112, and finished | promise 4 broken |
| nothing in the weights, but steps 121 to 128 had NaN labels | dropped the sound step 120, went back to step 97, and failed all the same | promise 4 broken |

The two cases look alike to the job. So the fallback cures the first only by throwing away acknowledged, sound steps in the second, and the lead's guard against a ledger that has gone back had to be loosened for it. It was not kept.

Tests: `test_a_leap_that_no_step_can_follow_is_saved_without_regrouping_over_and_over`, `test_a_signal_just_after_a_leap_saves_only_what_further_steps_have_tried`; `tests/pytorch/test_soundness.py`, whose last is expected to fail.
