# Two tests of saves failed now and then

**Ids:** none. **State:** fixed. A model saw both in CI.

**A streaming pod whose head was not done with its step could not be saved.** Such a rank makes no shard, and its pod's others had no grant to upload one.
The lead now gives way, and the next puts unfinished ranks last in their pods. That costs one more generation, which was not measured.
Test: `test_a_signal_saves_the_last_step_and_the_job_resumes_at_another_size`.

**A second launch with another model made the first save for it.** By reading, it had taken the busy first launch for silent after a second, and so vetted nothing. That was not reproduced.
It now waits 5 s for a recipe, so a relaunch after a power cut asks for its generation up to 4 s later. Test: `test_a_busy_worker_has_time_to_give_its_recipe`.
