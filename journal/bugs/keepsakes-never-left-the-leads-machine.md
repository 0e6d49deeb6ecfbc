# Keepsakes never left the lead's machine

Ids: crew/4, record/4. State: fixed.

Two models found it, testing from outside. With loaders that the script splits, losing the lead's machine sent the job back to its checkpoint,
though the other machine held the last step.

A replacement needs its rank's keepsake, the order of its data. That went only up the vote tree, so those of the lead's neighbours died with the
lead, and the live state was thrown away for want of them.

Now every keepsake reaches every worker, and the heirs offer all of them to a lead that is new.

Cost: each worker holds one keepsake for each rank, and they cross the spine in both directions, once an epoch and generation.

Test: `tests/worker/test_rank_backups.py`.
