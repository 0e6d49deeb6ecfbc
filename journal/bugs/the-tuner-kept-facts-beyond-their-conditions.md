# The tuner kept facts beyond their conditions

Ids: rates/5, rates/6, rates/10, admin/16. State: fixed.

Models found these from outside, and the last by reading the code.

| how it showed | cause | fix |
| --- | --- | --- |
| A second stage's falling loss was judged a stall | Its trace had the first stage's losses | A stage is part of the recipe's digest. Under another digest, a job keeps only its failures |
| Each job of a sweep opened where the last had diverged | A relative's divergence was a charge, which the opening's bonus for streaming outweighed | It bars that setting, and coarser ones, at openings |
| A pin that the relaunch forbade left the job untuned, and `status` said "pinned" | The rules, the search and `status` each judged the pin | All ask `Job.pin_for` |
| After a failover, an ended job showed a weight of 1 | `status` read a copy that only admission set | Both ask `Job.weight_for` |
| A freeze ended a trial at the setting that had just stalled | That setting still counted as proven | A failed setting is no longer proven, in the saved record too |

Cost: a new stage, or a launch with another batch, is measured afresh. The tuner's memory has one more field, which 0.5.0 ignores. One relative's too high rate keeps all from opening at its setting.

Tests: `tests/controller/core/test_conditions.py`.
