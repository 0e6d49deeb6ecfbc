# The audit excused any pause

Ids: K15, K16. State: the judge is mended. Of four seeds, one passed.

A model found it by reading. Any pause or cut, however short, counted as a lost holder, and so excused a job for going back. So did a cut from the controllers alone, a signal beside a full disk, and a pod or rank that had merely missed a commit.

## What changed

- A holder is lost only if it died, was paused for 7 s, was cut off for 3.5 s, or was rejected for the whole wait that a pod is promised. The audit saves every 2 s, so that wait is only 1 s. A job with `state` is excused for a death, or for a cut between two commits. Each excuse names its page of the manual.
- A settling may lose no more than half of a step, an aborted try must leave no trace, and the last average must follow too. A sum under 1 bit must hold every rank, and those of a pod equally.
- Ranks begin from different weights, two jobs evaluate for 70 s, and firewalls reject. A fault on a worker also strikes the process beside which a spare waits. Each seed keeps its earlier faults.
- One check was wrong, as it paired a step with the successor of a later run of that step.

Four loosened tests have their old limits again, and pass: `test_settling`, with [the finer grid](../settling.md#the-finer-grid-again); `test_default`, at its old size; `test_workloads`, for each seed; and `test_session`, with a case that has no barrier.

The audit still has no optimizer with state, no extra training, and no job of over four workers.

## Every run

All are live training for 300 s, on 4 cores that other tests were also using. The seeds were fixed beforehand. Jobs made few steps and grants seldom bound, which probably explains the spoiled records that were missed.

| seed | rounds | result |
| --- | --- | --- |
| 6102, with the old judge | 2,976 | **failed:** (1), (2) and (3); three spoilers missed |
| 6202 | 3,679 | **failed:** (3) and (4) |
| 6102, once refusals proved no death | 3,462 | **failed:** (5), (6) and (7); one spoiler missed |
| 6202, likewise | 3,625 | passed |
| 7301, after the fix of (5) | 3,026 | **failed:** (4) and (7); three spoilers missed |
| 7302, likewise | 1,783 | **failed:** (7) and (8); three spoilers missed |

1. [A reset transfer waited two minutes.](a-reset-transfer-waited-two-minutes.md) Fixed.
2. `three` stood for 190 s as `waiting-for-copy`, with all ranks alive. The cause was not found, and 28 simulated tries did not show it. It did not recur after the fixes to waits and spares.
3. Streaming jobs went back after resets of 1.3 to 4.3 s. The judge had a silent cut's limit for those, or none. It now has the promised wait.
4. The judge was wrong about which step was a job's last, where the job had then gone back.
5. [A new lead forgot the absent pod,](a-new-lead-forgot-the-absent-pod.md) which gave 19 breaches. Fixed, and that seed was not run again.
6. [One pod applied a step alone.](one-pod-can-apply-a-last-step-alone.md) Open.
7. In a generation's second step at 1 bit, a rank's share was 0.2998 or about that, and the least is 0.3. At 0.5 bits one had none, after 1.09 in the step before. The bold form holds values back, and no promise names that limit. It was left as it is.
8. A streaming job that meets its target in its very first step ends with the weights of its second, as no average has begun that could be held still. Open: `test_a_job_that_meets_its_target_in_its_first_step_ends_with_that_model` is expected to fail.

A first check of sums under 1 bit wanted equal shares on all ranks. Pods code apart, so that was wrong.

Cost: none to the product. Test: `test_only_a_dead_or_long_silent_pod_excuses_going_back`.
