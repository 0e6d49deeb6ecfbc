# A saving was shown as a loss

Ids: again/1. State: fixed.

A model found it as a tester. Workers' traffic was held to 16 Mb/s, while the cluster file said 100 Gb/s and no monitor ran. A job at 16 bits took 13.1 s, and the same job at 32 bits 24.6 s. Yet `explain` and `status` gave "a loss of 4.4 to 6 s". A second run showed the same.

The account holds the job's timed rounds against its twin's predicted ones, so all that the prediction misses counts against tuning.

It now also sums what was predicted for the job's own rounds. If their timed sum is over 15% outside that, no saving or forecast is given, and `explain` says why. The cost is that such a job is told no time saved.

Test: `test_a_link_that_is_slower_than_predicted_does_not_turn_a_saving_into_a_loss`.
