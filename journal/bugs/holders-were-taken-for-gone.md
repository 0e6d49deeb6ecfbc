# Holders of later steps were taken for gone

Ids: K37, K38, K45, K50, K55. State: fixed, but for seed 7301741 and jobs of over 32 workers.

A model found each of these, in the explorer or by testing from outside. [The rule](../who-holds-later-steps.md) has the design and the costs.

| how it showed | cause | test |
| --- | --- | --- |
| A lone pod that was pre-empted, or behind a firewall, lost its steps | Any refused call ended promise 3's wait | `test_a_lone_pod_that_has_exited_is_awaited`, `test_a_pod_that_trained_alone_is_awaited_behind_a_firewall` |
| So did one after an outage of 8 s | The other side's new lead had not yet noticed that it was cut off. Any long wait for its first leader now counts | schedule 6935082 |
| Resting pods gave up a pod behind a firewall | The reset connection to the controller passed for an exit | `test_pods_that_rest_await_one_that_a_firewall_has_cut_off[True]` |
| A relaunch began behind a fifth worker | Four doors were on file | schedules 6922018, 6923098 |
| It began behind a paused worker whose replacement never got the state | A generation's doors replaced the last one's before it had opened | schedules 6960069, 6931077 |
| It waited 7 s for a paused worker, where 8 are promised | Silence counted from the lease, which a lead between generations does not renew | schedule 6960143 |
| An old process and a relaunch waited for each other for a minute | Its door showed steps that the job had left on purpose | schedules 6938032, 6957273 |

`test_the_stash_of_a_lone_pod_that_was_not_awaited_undoes_nothing` required the broken promise. Its successor has the pod come back after the wait, and asks the same of its stash.
