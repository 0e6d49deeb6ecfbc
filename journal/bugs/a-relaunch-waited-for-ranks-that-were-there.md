# A relaunch waited for ranks that were there

Id: K14. State: fixed. A model found both, with the explorer.

| how it showed | cause | fix |
| --- | --- | --- |
| All ranks were started anew beside an old worker. The job stood still with every rank alive, and failed when its patience ended. | The old worker, whose rank was taken, led by itself to save its steps. A new rank that could not reach rank 0 just then followed it, and stayed. Each lead waited for the other's ranks. | Once the other lead answers, it hangs up on ranks that have never been in the job, and they look again. |
| In a job with `state` and another lead, a restarted rank 0 was kept out for the whole wait for a silent rank. | The lead probed the old process's door, where the new one listens. | A rank is not kept for a process that has hung up. |

**Cost.** Such a lead asks its heirs twice a second in place of once. It was not measured.

**Tests.** `test_two_leads_do_not_each_wait_for_the_others_newcomers` and `test_a_new_rank_0_is_not_taken_for_the_process_that_had_its_door`.
