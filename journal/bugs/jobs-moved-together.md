# Jobs that restarted together moved together

Ids: K34, K52. State: fixed. Of K52, this covers the limit on herding.

A model found it by reading the journal: in live runs at full size, 0.225 to 0.325 of a link's jobs moved in one interval, and a test's
limit had been raised from 0.1 to 0.2.

"Urgent" moves could take a fifth of a link's jobs. Every restart reset its job's priority. And a restart that had to change its setting
waited for nobody.

Now a tenth may move, however urgent. A restart keeps its grant, and one that must move waits its turn (controller/core/turns.py), while
planned moves give way. The test's limit is 0.1 again.

Two kinds of move have since been allowed a fifth again: a new job's leaving a link that is too slow, and [the start of streaming](../a-tolerances-time.md#leaving-twins) by a job that kept off the link.

The cost: a fleet of 40 takes ten intervals to move, not five, and the last of 40 jobs that diverge at once waits about as long to restart.

A live run then showed a second cause. The limit was on each planning pass, but after a stall passes come half an interval apart, and a slow write lands
close to the next. So moves now count from when they are saved, and a pass moves no job until 0.95 of an interval after that. Where planning and
writing take over a twentieth of an interval, a crowded link's jobs move in every second pass.

`cotune run scenarios/live/restarts.toml` has 40 replayed jobs of two workers, spikes, settings that diverge, and two failovers. One run each, on four
cores that were full for most of it:

| | largest move | swing | restarts | returns to a failed setting |
| --- | --- | --- | --- | --- |
| a limit on each pass | 0.2 | 0.11 | 63 | 0 |
| a saved move counts for 0.95 of an interval | 0.125 | 0.14 | 78 | 0 |
| and against a restart, for a whole one | 0.1 | 0.12 | 47 | 0 |

None broke a promise. The run at full size, with 256 workers a job, was not repeated.

Tests: `test_jobs_that_restart_together_do_not_move_together`, `test_moves_are_saved_an_interval_apart_though_a_pass_is_early_or_a_write_slow`.
