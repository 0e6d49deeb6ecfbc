# A rank whose handler returned outlived its process group

Id: clients4/handler_on_one_rank_hangs. State: fixed. A model found it, testing from outside.

**How it showed.** Under Accelerate, only rank 0 had a handler for SIGTERM, which returned. Rank 1 got the signal and ended. Rank 0 then stood, where stock fails at once.

**Cause.** A rank said goodbye before its signal took its course, so its end counted as no death. And a death reached the others only as SIGTERM, which such a handler swallows.

**Fix.** A rank that a signal ends says no goodbye. One that survives the SIGTERM for a death raises when it next waits for the job.

Its test showed two more hangs, both after a handler that raises, as `sys.exit` does. The worker had been let go, and so joined no generation. Under Accelerate, the exit then waited to end the job; it now only leaves. And a script that caught the exception waited for its next step; it now rejoins.

**Cost.** None is known. It was not measured.

**Test.** The last two of `tests/pytorch/test_returning_handlers.py`.
