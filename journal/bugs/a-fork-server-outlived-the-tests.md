# A fork server outlived the tests

Ids: N17. State: fixed.

A model found one still running 25 minutes after the tests had ended. The fork server of `multiprocessing` runs until a pipe has no writer, and it gives every child one. So a worker that hangs when its test's process is killed keeps the server alive,
and bears the same command line. Which test left that one is not known. The testbed's own fork server is in a PID namespace that ends with its run.

Each child now closes its end of the pipe, and has the kernel kill it when the server ends (`rigs/forks.py`).

Test: `tests/test_forks.py`.
