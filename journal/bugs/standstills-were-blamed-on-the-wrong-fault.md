# Standstills were blamed on the wrong fault

Ids: inputs/6, pages/1, pages/2, pages/3, pages/9. State: fixed, but for the account's part of inputs/6.

Models found these, in the report of live and simulated runs.

| it showed | because | now |
| --- | --- | --- |
| an outage of the store or the controllers took the blame while all workers were dead | it came first among the claims | it counts only if it outlasted the worker for which the job waited |
| two faults of one target swapped their heal times | they were paired first in, first out | a heal names its fault's time. Older histories are paired as before |
| training counted as faults | a lead took its unreported steps' measurements with it | such steps count at the last known pace |
| a pause of under 7 s held up "no job" | a step that sits it out begins no generation | that step's excess over the one before is blamed on the pause |
| the last of several dead workers took all the time | the first claim took each moment | those struck within a second share it |
| a job that never started had "0 workers", and a filter for a long-ended job gave nothing | | both say what happened |

The leader knows of no faults, so in a job's account a pause that a step sits out still counts as waiting for the spine.

Tests: those that follow `held` in `tests/history/test_page.py`, and `test_steps_whose_measurements_were_lost_with_their_lead_are_no_fault`.
