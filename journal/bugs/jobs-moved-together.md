# Jobs that restarted together moved together

Ids: K34, K52. State: partly fixed. Of K52, this covers the limit on herding.

A model found it by reading the journal: in live runs at full size, 0.225 to 0.325 of a link's jobs moved in one interval, and a test's
limit had been raised from 0.1 to 0.2.

"Urgent" moves could take a fifth of a link's jobs. Every restart reset its job's priority. And a restart that had to change its setting
waited for nobody.

Now a tenth may move, however urgent. A restart keeps its grant, and one that must move waits its turn (controller/core/turns.py), while
planned moves give way. The test's limit is 0.1 again.

The cost: a fleet of 40 takes ten intervals to move, not five, and the last of 40 jobs that diverge at once waits about as long to restart.
This was shown in the simulator only. The live run at full size was not repeated, and the swing of 0.31 was not measured again.

Test: `test_jobs_that_restart_together_do_not_move_together`, in tests/tuning/test_search.py.
