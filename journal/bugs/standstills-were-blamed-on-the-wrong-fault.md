# Standstills were blamed on the wrong fault, or hidden

Ids: inputs/6, pages/1, pages/2, pages/3, pages/9, N15. State: fixed, but for the account's part of inputs/6.

Models found these, in the report of live and simulated runs. The report gave each second of a standstill to one fault, by an order of precedence. That order was repaired once, and the next overlap broke it again: a history does not say
what each of several faults cost. So faults that share a standstill now form an episode, and only the episode has a cost.

| it showed | now |
| --- | --- |
| a worker that was lost long before took a later standstill, and its lost steps | a fault is out of play once the job has made a step without that worker |
| a worker's return went to whichever fault had healed last | it goes to the rank that returned |
| one of several dead workers took all the time, and later an equal share | they are one episode |
| an outage of the store or the controllers took the blame, though it cost nothing | it is left out if it ended before the job asked for a generation, or while all workers were away |
| jobs that stepped to the deadline without controllers were held up for their last step | the time after the last step counts only if it is over 5 s, and three times that step |
| a standstill until the deadline was in no part of the job's time | it counts under faults |
| training counted as faults, as a lead took its unreported steps with it | the leader counts such steps at the last known pace, and a run's report as they were timed |
| 50 s for which all workers were frozen counted as "update", and `explain` said "nothing much" | the lead measures how late its own timer fires, less its time on a core. That costs 9 bytes a measurement, and a live freeze of 20 s read as 19.4 |
| a job that stood still was described by its last steps | `explain` and the live page say for how long it has reported no step |
| a pause of under 7 s held up "no job" | that step's excess over the one before goes to the pause |
| a deferred change had the step that was first named | it has the step at which it began |
| two faults of one target swapped their heal times | a heal names its fault's time |
| a job that never started had "0 workers", and a filter for a long-ended job gave nothing | both say what happened |

Calling any very long step a standstill was rejected, as it would have listed each of a script's evaluations as a fault.

The leader knows of no faults, so in a job's account a brief pause of a worker other than the lead still counts as a wait for that worker or the spine.

Tests: `tests/history/test_episodes.py`, `tests/worker/test_pauses.py`, and those on pauses and standstills in `tests/controller/core/test_accounts.py`.
