# An exception or an exit saved nothing

Ids: crew/6, job/9. State: fixed.

Models found it, testing from outside. With `bar = tqdm(job.steps())` and loader processes, SIGTERM saved nothing, and the workers hung.

The job was closed only when its generator was collected, which a name puts off until the interpreter's threads are gone. And it saved only if a signal was pending. Now it is also closed by a hook that runs before those threads end, and it saves
however the script leaves: by an exception, a `break` or an exit.

That showed a second fault. If Lightning was saved with a validation still due, the next launch ran it, but took back its random draws, and so left an unbroken run's path. They now count.

Cost: such a script ends up to `COTUNE_GRACE` later, and the other ranks stand still for one save.

Tests: `test_the_interpreters_exit_saves_though_the_steps_have_a_name`, `test_an_exception_in_the_loop_saves_the_last_step`.
