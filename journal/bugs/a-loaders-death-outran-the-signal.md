# A signal to a worker's whole group could leave the last step unsaved

Ids: core3/3. State: rarer, and still open. A model found it from outside.

Slurm signals all of a worker's processes, so a loader's die too, and PyTorch raises wherever it hears of that. The handler held `SIGCHLD` back only after it had noted the signal and started a thread, which waits.
In 3 of 12 tries the error came first, and the job went back to its last checkpoint.

The handler now holds `SIGCHLD` back before it does anything else. The tester's script then lost a step in 1 of 12 tries on an overloaded host, and in none of 28 on a quieter one.
That loss was not traced. The likely cause is the wrapper that keeps Dynamo out, which runs before the handler's first line. To close that gap, the job would have to hold `SIGCHLD` all the time, and pass it on when no signal is under way.

Test: `test_a_loader_that_dies_as_the_signal_is_noted_is_not_heard_of` in `tests/pytorch/test_preemption.py`.
