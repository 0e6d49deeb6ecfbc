# A pause of the leader was charged to one job

Ids: crew/11. State: fixed.

A model found it, in random runs. A pause of 5 s that fell while the leader read a job's report locked that job out for 88 s.

A caller's cost was the time on the clock, twenty times over. It is now the thread's processor time. It cost nothing.

Test: `test_a_pause_of_the_leader_is_not_charged_to_the_job_that_it_was_hearing`.
