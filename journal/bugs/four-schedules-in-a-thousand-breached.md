# Four schedules in a thousand breached

Ids: none. State: open.

A model found them with the explorer, at seeds 400000 to 400999, which were fixed beforehand. None has been shown on real processes, and no cause is known.

| seed | the judge says | the ledger shows |
| --- | --- | --- |
| 400596, 400701, 400975 | a worker was let go with its step not saved | no checkpoint of that step, but the next launch went on from it, so it was in a stash. Each had a signal while the store was away |
| 400836 | a generation has no rank of the one before | rank 2 had gone on alone from step 7. A generation that only saved, of rank 1 alone, then recorded step 6, and the job went on from there |

The first three may be the judge's fault. The last may give up committed steps. No result was wrong.

Test, expected to fail: `test_no_schedule_of_a_longer_campaign_breaks_a_promise` in tests/lab/explorer/test_schedules.py.
