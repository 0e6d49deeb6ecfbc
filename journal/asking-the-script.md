# Asking the script, in place of reading it

## The problem

Up to 0.5.1 a relaunch guessed three things. It read a function's bytecode for the numbers in a schedule. After a resize it extrapolated the last three rates, to learn which batches `own_steps`
counted. And it judged by a buffer's values whether that was random. [Two](bugs/a-rate-by-hand-left-its-course.md) [entries](bugs/a-changed-buffer-was-overruled.md) prove that the last two cannot be known,
and five tests were expected to fail for them.

## A resize

A script that reads `own_steps`, or has a scheduler with a function of its own, must pass `fitted_schedule`. A checkpoint notes the read, so the refusal comes before any step. With an older one it comes at the first read.

| option | why not |
| --- | --- |
| ask only a script that also writes a rate | a cut at `own_steps == len(loader)` comes late at a smaller batch, and nothing is written until then |
| take another value at the saved step for a refit, and an equal one for none | a fixed warm-up before a fitted decay gives an equal value. A function of `global_step` gives another |
| ask for Hugging Face's schedules too | each is a library function with plain keywords, which describe it in full. So those keywords are part of the recipe, and the trainer still needs only its import |

The cost is that a script which reads `own_steps` only for its logs is asked too.

## Another function at the same batch

No checkpoint overrules a function, so one that differs only in later steps gives what an unbroken run of the new script would. A relaunch therefore asks for one value: that of the last step. A `LambdaLR`'s state has
held it in every release. That of `lr` is now saved, so an older checkpoint cannot vet an `lr`.

The rate does not show the value of a `MultiplicativeLR`'s function, or of a subclass's, so at first a change to those was followed in silence. They are now wrapped, to note their last call. Multiplying all past factors instead would
have refused a script that also cuts its rate by hand, and one more call at each save would have shifted a function that counts its calls.

Sampling a function at many steps was rejected, as one may keep state or end. Doing that in a forked copy was rejected too: it would repeat the function's writes to files and logs. Neither was built.

The first design asked before the load only, so that a second launch is refused before it ends a running one. That would refuse Lightning's common `lambda _: f(self.global_step)`, whose counter is still 0 then.
So a function that gives its first value again, or raises, is asked once more before the first update. Any other that reads the script's state needs `stateful_schedule=True`.

The bytecode had shown two more things:

- The tuner's digest of a recipe no longer tells apart two jobs that differ only inside a function, just as it never did for rates set by hand. A job with a function has another digest than under 0.5.1, so its
  measurements and doubts are learned again once. Its failures are kept.
- An `lr` that ignores its argument, and counts steps by itself, is no longer seen to. At first it had to say so, and one that did not was stretched in silence. Now a job with `lr`, a budget and a tuned batch must pass `stateful_schedule` either way. One extra call would have shown it, but would shift a function that counts its calls.

## Buffers

A buffer that is not persistent, that training has left alone, and that a relaunch builds otherwise is refused, unless the script passes `keep=["buffers"]`. That now covers masks and other whole numbers, which were overruled in silence,
and a change to one of several equal buffers. Checkpoints of 0.5.0 have no hashes, and those of 0.5.1 none for whole numbers, so such a buffer is refused whenever it differs, even if training moved it. That keyword is then needed once.

A checkpoint from before 0.6.0 has no last call of `lr`, nor the count of samples that was its argument, so a changed function is followed. That is a limit: stock's `MultiplicativeLR`, loaded from a state that was
saved under 0.5 a step into one of 0.9, also went on with 0.9 in silence. To ask instead would refuse every unchanged script at its upgrade.

## What stays

`resize_batches` forks the script, but guesses nothing about it, and [gains 0.61 to 0.69](earlier-runs.md) of the workers' speed where one is slow. [An aborted write](bugs/an-aborted-pass-left-its-write.md) already ends the launch, and
[a late edit of the gradient](bugs/a-preconditioned-gradient-was-rounded.md) cannot be seen before it is made. Neither has a guess to remove.

Tests: `tests/pytorch/test_scripts_schedulers.py`, `test_module_notes.py` and `tests/test_no_introspection.py`.
