# A waiting worker missed a reset

State: fixed. A model found it in the audit's seed 6202.

A firewall answered one pod's incoming packets with resets for 4 s, just as a relaunch gathered. That ended the lead's side of two workers' channels, and the job went on without them. They sent nothing, as they had yet to train
and so had no reason to ping. They found out 30 s later, from the kernel's first probe, by when the job had ended. The explorer's resets reach both ends, so it could not show this.

The kernel now probes after 3 s while a worker waits for a generation, and after 30 s while it trains.

| other option | why not |
| --- | --- |
| a ping every 5 s from a worker that waits | built first. It costs more bytes outside any grant, and it changed the explorer's pinned schedules, of which six tests then failed. Those were not traced |
| probe every channel sooner | a short spell of resets would then end the idle channels of a job that trains |

Cost: two packets in 3 s for each worker that waits.

Tests: `test_an_end_that_awaits_news_soon_learns_that_the_other_has_lost_the_connection` and `test_a_worker_has_its_channel_probed_only_while_it_waits_for_a_generation`.
