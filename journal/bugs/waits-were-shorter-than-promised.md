# Waits for a step's holders were shorter than promised

Ids: K15, K16. State: fixed. A model found these once [the judges' excuses](../the-explorers-excuses.md) were no wider than the promises. Each could cost all steps since the checkpoint.

| how it showed | cause | fix | cost |
| --- | --- | --- | --- |
| A new launch began behind one that had been silent for under 8 s. | It waited 7.5 s from the last report, which can be 5 s older than the fault. | It waits 13 s from there, and a lead's offer of its steps stands as long. | 5.5 s more for a relaunch after silent machines, or after a failure that saved nothing |
| The same after 4 s, under a new leader. | That had heard of no step, so saw nothing to wait for. | It waits as long. | up to 11 s more |
| A holder that gave way to a new launch's lead, and was turned away, lost its steps. | Its offer lapsed after 2 s, and it took 3 s to lead again. | Between generations, the offer stands for 4 s. | 2 s more after such a lead's death |
| A lead that had slept since a divergence ended a healthy generation, and the ledger gave its steps up. | Its own abandoned steps counted as being ahead. | They do not count. | none |
| A firewall's resets sent a streaming job back 3 s sooner than a silent cut. | A reset shows at once. | The wait is 3 s longer. | those 3 s |
| A pod that had stashed was started again too late. | It got a paused pod's wait, which is 2 s at `checkpoint_every=4`. | After a signal it gets 120 s. | A pod that is pre-empted unsaved, for good, holds its job that long |
| A paused rank with `state` lost its rank to a replacement. | Likewise. | It gets 120 s. | So does one whose machine has died in silence |
| A spare displaced a rank with `state` in a firewall's resets, with no wait. | A job that can lose no rank forgot one that hung up. | It forgets only one that has exited. | 120 s if such a death is unproved, and the rank is replaced on another machine |

The costs follow from the limits, and were not measured.

**Tests.** tests/lab/explorer/test_giving_up.py; `test_a_new_leader_waits_for_steps_of_which_it_has_not_heard`; `test_a_lead_that_slept_since_a_divergence_does_not_send_the_job_back_again`; and seed 1 of the patient schedules.
