# A saving was shown as a loss

Ids: again/1. State: open.

A model found it as a tester. Workers' traffic was held to 16 Mb/s, while the cluster file said 100 Gb/s and no monitor ran. A job at 16 bits took 13.1 s, and the same job at 32 bits 24.6 s. Yet `explain` and `status` gave "a loss of 4.4 to 6 s". A second run showed the same.

By reading, the account holds the job's timed rounds against its twin's predicted ones, so all that the prediction misses counts against tuning. Scaling the twin by the same error would move every range, and those were
judged by paired runs that there was no time to repeat. No fix was tried.

Expected to fail: `test_a_link_that_is_slower_than_predicted_does_not_turn_a_saving_into_a_loss`.
