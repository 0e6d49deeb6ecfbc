# Under Lightning, a rank counted another's sums

State: fixed, but for the cases at the end.

A model saw that a rank's death changed that epoch's training metric, and another confirmed it. A sum over an epoch's 64 rows also read 112 after a resize from one worker to two, and 40 the other way.

A rank with no part in the checkpoint was given another's, with its sums for the epoch. A dropped rank's sums were read by nobody. The first fix made such figures NaN, which the promise does not allow either.

A relaunch now reads all old ranks' sums. A dropped rank's are added to those of one that stays, by the metric's own reduction, and a new rank begins from nothing.
A dead rank's must have left it while it lived:

| way | verdict |
| --- | --- |
| gather them in the process group | before a commit, an aborted step would hang it; after one, a rank may die first |
| go back to the checkpoint, as for `state` | a death would cost steps |
| the backups that carry a rank's order of data | chosen: they reach every worker, ahead of the step's vote |

A rank sends its sums before each commit, with those of the step before, as that commit may fail. It sends them again if later hooks add to them.
The survivors note their counts of updates at the same places, which shows a relaunch what a backup has missed, or what was reset since.
Lightning rounds down the ranks' mean batch count, so after a resize that count is kept as a float.

A second model broke the first version. Sending up to 128 KiB at every step made a small job with a confusion matrix 26 times slower at 2 Mb/s, and packing a list of predictions took 40 ms more a step by step 300.
Backups are now deflated, and have room for 4 KiB of metrics, or more with a large model. It also found that a resize crashed a metric whose lists are gathered item by item, and that a validation's updates were sent only with the next step.

Cost: with a figure for the epoch, each rank sends every other a message at each step. It has its sums twice, and about 11 kB more if the script splits its data itself. The time was not measured on a quiet machine.

Still NaN, each with a test that is expected to fail:

- A figure to which a hook after the update adds, if the rank died before that hook ended. Its last term was never computed, and the batch's outputs are gone.
- After a death, a metric that has outgrown that room. The promise of 128 KiB cannot be kept here without breaking the one on speed.
- After a resize, a metric whose reduction needs each rank's state apart.

Test: `test_each_ranks_sums_count_once`.
