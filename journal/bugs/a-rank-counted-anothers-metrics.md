# Under Lightning, a rank counted another's sums

State: fixed for growth. Open after a death or a shrinking, where the figure is now NaN; a test of the death is expected to fail. No exact fix was tried for those.

A model saw that a rank's death changed that epoch's training metric, and another confirmed it. A sum over an epoch's 64 rows also read 112 after a resize from one worker to two, and 40 the other way.

A rank with no part in the checkpoint is given another's, with its sums for the epoch. A dropped rank's sums are read by nobody.

The sums now say whose they are. A new rank begins from nothing, so growth is exact. After a death or a shrinking, a figure over all ranks is NaN for that epoch, as for a metric that was too large to save.
So is one that keeps lists, after growth. Early stopping and plateau schedulers pass over it. A figure that is not synchronised stays one rank's.

Cost: that epoch has no such figure, where a mean used to be nearly right. The time was not measured.

Test: `test_no_rank_counts_anothers_sums`.
