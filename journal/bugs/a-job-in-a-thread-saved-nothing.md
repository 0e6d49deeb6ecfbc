# A job off the main thread saved nothing on a signal

Ids: habits/10. State: fixed.

A model found it from outside: a loop in a `ThreadPoolExecutor` got SIGTERM at step 30, and its relaunch began at step 0, with no word.

Python sets a handler only on the main thread, so `Preemption.arm` returned at once. Such a job now has `engines/_diversion.c` send the signal to a pipe. A thread notes it, the job saves, and the signal then goes to the main thread's handler, or ends the process.

Two other ways were turned down by reading. `Py_AddPendingCall` never runs while the main thread waits on a lock. `faulthandler.register` writes nothing if a native thread takes the signal.

**What remains.** No exception can be raised into that thread, so a step that outlasts the grace is not left early. With no compiled module the job only warns.

Test: `test_a_job_off_the_main_thread_is_saved_before_a_signal_takes_its_course` in `tests/pytorch/test_preemption.py`.
