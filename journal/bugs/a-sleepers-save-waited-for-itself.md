# A sleeper's save waited for itself

State: fixed. A model found it in the explorer's seed 7301236, with `--patient`.

**How it showed.** A worker was paused and replaced. The job undid a trial, back to the step that the sleeper held, and all others were killed. The sleeper woke, and the relaunch never began.

**Cause.** The relaunch waited for the sleeper to save its step. No generation takes a live state from before the job last went back, so the sleeper's own request counted as behind that step too, and waited for it.

**Fix** (`awaited_by`). Such a claim holds up only a request that holds nothing. In that seed the sleeper then gives way, and the relaunch resumes after its step.

**Cost.** None known.

**Test.** `test_a_relaunch_does_not_wait_for_a_sleepers_state_from_before_the_job_went_back`. It was not run live.
