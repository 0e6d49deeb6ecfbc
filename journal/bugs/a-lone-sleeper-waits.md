# A lone sleeper waits

Ids: none. State: open. A model found it, testing from outside.

**How it showed.** One of two streaming workers was paused until the job had gone back and trained on the other. That one was then killed, and the first woken. Though it is a quorum, it took no step in eight runs of 70 or 130 s,
and the job read `restarting`, with no reason given. It trained once the dead rank was replaced, or after a relaunch.

**Cause, by reading.** A group that has missed a generation may overrule it only if the other ranks are too few to train. Otherwise two halves would take the job from each other for ever.
So its request stays behind the ledger, which ignores it. 0.5.0 waits too.

**Attempt.** No fix was tried. The leader would have to tell the sleeper that the other half has exited, which [it can only presume](a-presumed-end-stopped-a-live-job.md).

**Test.** `test_half_of_a_job_that_missed_a_generation_trains_once_the_other_half_has_exited`, which is expected to fail.
