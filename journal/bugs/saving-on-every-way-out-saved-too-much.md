# Saving on every way out saved too much

Ids: ways/1, ways/2, ways/4. State: partly fixed.

A model found these from outside, trying to break the fix that saves at an exception. None was in a release.

- A script that raises on a high loss had the wrecked weights saved. Each relaunch took a step, raised and saved, until no sound checkpoint was kept. A script that leaves by itself is now saved only after four steps in which its loss
  has not leapt tenfold. If one rank alone raises, the others still save.
- After `add_param_group`, which the job refuses, it saved an optimizer that no launch could load. It no longer does.
- Hugging Face's evaluation that a save had left due drew its loader's seed, and the resume took that draw back, so dropout differed from an unbroken run's. The project's own test showed this once, under load. The draw now counts. The same test later showed that a log which was due there was left out; each rank now saves its loss for it.

Still open: an exception between a commit and what the script does for that step, such as cutting its rate, saves the step without that work. A signal in a long evaluation does the same. The job cannot tell such an exception from a `break`
at the loop's end, and not saving would lose the steps at both. The next launch now always warns of it.

Tests: `test_a_script_that_leaves_over_its_loss_or_its_groups_is_not_saved`, `test_an_evaluation_that_a_save_left_due_draws_as_in_an_unbroken_run`; and, expected to fail, `test_a_resume_after_an_exception_lacks_nothing_that_followed_the_commit`.
