# The audit excused any pause

Ids: K15, K16. State: the judge is mended, and [the last failures are traced](../tracing-the-audit.md), which also has the later runs.

A model found it by reading. Any pause or cut, however short, counted as a lost holder, and so excused a job for going back. So did a cut from the controllers alone, a signal beside a full disk, and a pod or rank that had merely missed a commit.

## The judge now

- A holder is lost only if it died, was paused for 7 s, or was cut off for 3.5 s (W12). A firewall's resets count as a cut; for a while, 1 s of those was enough.
- That excuses one step, or a streaming pod. Otherwise a job may go back only if each holder is dead, or has been silent for as long as W24 says.
- A job with `state` is excused for a death (W15), or for a signal during a cut that left its ranks a step apart (W10).
- A step that only one side of a cut applied has no excuse of its own. C4's "a lost worker costs one step" may cover it, but the excuse was not put back after runs had failed on it.
- A settling may lose an eighth of a step, an aborted try must leave no trace, and every average must follow exactly, the last too. A step that is first saved after the job has gone back to sums has no average (X20).
- A sum under 1 bit must hold every rank (C7), and those of a pod equally. Pods code apart, so nothing promises them equal shares. X8 does promise that what is left out arrives later, which `left_out_values_arrive` now checks.
- Ranks begin from different weights, two jobs evaluate for 70 s, and firewalls reject.

The audit still has no optimizer with state, no extra training, and no job of over four workers.

## Why spoilers were missed

Each edits the record at a fixed place, or by a fixed amount. One needs the 25th step of `thin`, another ten averages of `late`, and one raises `three`'s bytes by 30%, which shows only if its grant was nearly used.
A starved run lacks those: all misses were in runs of under 3,500 rounds. The report now names each missed spoiler. A miss still fails the run, as it shows too little evidence.

## Every run

All are live training for 300 s, on 4 or 5 cores of a machine that other tests were using. The seeds were fixed beforehand. The first seven had laxer judges.

| seed | rounds | result |
| --- | --- | --- |
| 6102 | 2,976 | **failed:** (1), (2) and (3); three spoilers missed |
| 6202 | 3,679 | **failed:** (3) and (4) |
| 6102, once refusals proved no death | 3,462 | **failed:** (5), (6) and (7); one spoiler missed |
| 6202, likewise | 3,625 | passed |
| 7301, after the fix of (5) | 3,026 | **failed:** (4) and (7); three spoilers missed |
| 7302, likewise | 1,783 | **failed:** (7) and (8); three spoilers missed |
| 6102, at ed334b5b | 7,521 | **failed:** (7). The present judge also finds (3) four times |
| 6102, at f938089e, by mistake with no compiled kernels | 5,128 | **failed:** (3), under a new lead |
| 6202, at 0924c24d, starved by a campaign of the explorer | 846 | **failed:** (6) twice, and (9); three spoilers missed |
| 8401, at 0924c24d | 3,923 | **failed:** (6), (10) and (11) |
| 8402, at 0924c24d | 2,428 | **failed:** (12), and one step done again in a cut, probably (6); two spoilers missed |
| 6102, at 1cf26776 | 5,318 | passed |
| 6202, at 1cf26776 | 5,393 | passed, though neither (6) nor (9) had been fixed |
| 8401, on later builds | | passed at its fourth run in all |
| 8402, on a later build | | **failed:** (6) |
| 8402, with no `etcdctl`, so that the ledger was not judged | | **failed:** `hasty` did 20 steps again. Not traced |
| 8402, at 05f7716e | 4,149 | **failed:** `no_version_skipped`. A version was replaced after its first step had been aborted. [The judge was wrong](../tracing-the-audit.md) |

1. [A reset transfer waited two minutes.](a-reset-transfer-waited-two-minutes.md) Fixed.
2. `three` stood for 190 s as `waiting-for-copy`, with all ranks alive. The cause was not found, and it has not recurred. [Two standstills like it](a-relaunch-waited-for-ranks-that-were-there.md) are fixed.
3. Streaming jobs went back about 2 s into a firewall's resets. [Fixed.](waits-were-shorter-than-promised.md)
4. The judge was wrong about which step was a job's last, where the job had then gone back.
5. [A new lead forgot the absent pod.](a-new-lead-forgot-the-absent-pod.md) Fixed.
6. [One pod applied a step alone.](one-pod-can-apply-a-last-step-alone.md) Resets no longer drop its workers too soon.
7. [A new bold sender sent all or nothing.](a-new-bold-sender-sent-all-or-nothing.md) Fixed.
8. [A first step's model was not kept.](a-first-steps-model-was-not-kept.md) Fixed.
9. After a kill of its lead and 4 s of resets, `three` went back nine steps without a pod whose cut had healed 12 s before. [Probably (3)](../tracing-the-audit.md).
10. A trial's NaN met the end of `fragile`, which failed. Six relaunches opened at 8 bits or 1, and failed alike. Each ended after two steps, too few to count as a divergence. [Fixed](a-nan-at-the-end-blamed-no-setting.md).
11. Fourteen of the last exports failed. Those that were read had found no leading controller in 10 s. [The audit had probably stopped its nodes](../tracing-the-audit.md).
12. A spare displaced a rank with `state` in 2 s of resets. [Fixed,](waits-were-shorter-than-promised.md) as far as simulation shows.

Cost: none to the product. Tests: tests/test_audit.py.
