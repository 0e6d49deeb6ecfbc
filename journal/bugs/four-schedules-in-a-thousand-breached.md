# Four schedules in a thousand breached

Ids: none. State: fixed.

A model found them with the explorer, at seeds 400000 to 400999. Seeds 500000 to 501999 then had six more. Behind them lay six faults of the product and two of the judge.

| seeds | cause | fix |
| --- | --- | --- |
| 400836, and two more with its verdict | A crew that had missed a generation went by the last step that the leader had heard of. If the other side had trained on unheard, it saved behind that, and the steps were given up in silence. In the seed their only holder was dead, so the judge was wrong there; with a live one they were lost | if the newest generation has none of the crew's doors, those are tried, and a silent one is waited for |
| 400596, 501227 | The lead tells all of a bad batch, and later that it is past. A worker that lacked the second word refused to stash a sound step, and could keep the crew from saving it | such news counts only until a finite loss has followed it, which each worker sees for itself |
| 400975, 400701, 501526 | A failing job gave its save up at the first tick without a leader, even in a failover of seconds, and even with a signal's grace to spare | it waits 10 s, and for as long as any worker has grace left |
| 501145 | After the lead's own error the others only stashed. A relaunch on other machines lost every step since the checkpoint | they choose a new lead, save as for a signal, and then fail with the first error |
| 520357, found later | A pod had applied a last step alone, so its state was off the job's path, and a relaunch did not wait for it though the other side had died | its claim counts for the step before |
| 540729, found later | A refused replacement ended workers that were going back, as they held no state just then | any crew that has been in a generation turns the new rank away |
| 501782 | the judge took a relaunch whose generation stayed unused for none | it reads the ledger |

Cost: after a lead's error the others end up to `COTUNE_GRACE` later, and the ledger records the failure twice, around the save. With no leader a failing job ends 10 s later.
A crew that was left behind may wait 120 s for a silent side that took no step.

Steps of which no living process knows, as when their only holder dies during a failover, cannot be named.

Tests, in tests/lab/explorer/test_ways_out.py: `test_a_save_waits_for_a_side_that_has_trained_on_where_no_leader_hears_it`, `test_a_worker_that_has_not_heard_that_a_bad_batch_is_past_keeps_its_step`,
`test_a_relaunch_waits_for_a_pod_that_applied_a_step_alone_if_the_other_side_has_died`,
`test_a_job_that_fails_in_a_failover_is_saved`, `test_a_failing_job_that_is_signalled_waits_for_a_leader_through_its_grace`, `test_the_leads_error_fails_the_job_once_the_others_have_saved`.
On real processes only the lead's error was shown: `test_the_others_save_the_step_of_a_lead_that_fails_in_saving_it`.
