# Saving on every way out saved too much

Ids: ways/1, ways/2, ways/4. State: partly fixed.

A model found these from outside, trying to break the fix that saves at an exception. None was in a release.

- A script that raises on a high loss had the wrecked weights saved. Each relaunch took a step, raised and saved, until no sound checkpoint was kept. A script that leaves by itself is now saved only after four steps, and not just after
  [a leap](a-signal-saved-ruined-weights.md). If one rank alone raised, the others still saved; it now fails the job for all.
- An exception between a commit and what the script does for that step, such as cutting its rate, saved the step without that work, so the resume trained another model. Where the script has `state` or `shared` objects, or has written a rate, such a rank no longer makes the shard that holds
  those, nor a stash. So the step is saved only if another rank has come through. Python tells a generator nothing of an exception in its loop, so one is known by the instruction at which the loop's
  frame stands, or by the interpreter's note of an uncaught error. If unsure, the job saves. Cost: in such a script, an exception there on all ranks loses the steps since the checkpoint, as it did in 0.3.0.
  Saving once the script has done its work was built: the job noted a little of each object at every commit, and saved if all that changes after each step had changed. It passed its tests on two workers. But it
  needs each object's `state_dict` at every step, and a tester's script with an array of 100 MB in `shared` went from 10 to 270 ms a step (third/11). It was taken back.
- After `add_param_group`, which the job refuses, it saved an optimizer that no launch could load. It no longer does.
- Hugging Face's evaluation that a save had left due drew its loader's seed, and the resume took that draw back, so dropout differed from an unbroken run's. The project's own test showed this once, under load. The draw now counts. The same test later showed that a log which was due there was left out; each rank now saves its loss for it.

Still open: a signal in a long evaluation must save, and so saves the step without that work. So does an exception in a script that has shown no such work before. Withholding that save too
was built and taken back, as a script that always fails or exits in its evaluation would never get further. A rank that raised alone likewise lacks that step's update of its own `state`. The next launch warns of each. Three fixes were
worked through on paper, and none was built:

| option | why not |
| --- | --- |
| save the step before | needs a copy of all state at every step, and loses a committed step |
| have the next launch's first `commit` return the saved step again | all ranks must repeat it, or a collective in the evaluation hangs. So all need a copy of the script's objects as of each commit, and what is not copied is done twice. The step has no batch, so a script that logs its `loss` crashes at every launch |
| save nothing | breaks the promise that a signal loses no step, in every long evaluation |

Tests: `test_a_script_that_leaves_over_its_loss_or_its_groups_is_not_saved`, `test_no_rank_saves_weights_that_another_has_left_over`, `test_an_exception_saves_the_last_step_if_some_rank_was_done_with_it`,
`tests/pytorch/test_leaving.py`, `test_an_evaluation_that_a_save_left_due_draws_as_in_an_unbroken_run`; and, expected to fail, `test_a_resume_after_a_signal_lacks_nothing_that_followed_the_commit` and the first cut in `test_an_exception_loses_no_cut_of_the_rate`.
