# A trainer's ranks waited for a dead one

Ids: none. State: fixed.

A model found it by reading. A trainer's quorum is 1, so when one rank was killed the others waited for it to come back. A restarted rank cannot enter the old process group, so under a launcher
that restarts single ranks, or none, the job stood still.

Each rank now keeps a connection to rank 0. One that closes without a goodbye is passed on to all as SIGTERM. They save and exit with an error, and the launcher starts all again. A paused or cut-off rank is still waited for;
a machine that answers nothing for half an hour counts as dead. No single rank can rejoin, as under the stock trainers.

Cost: rank 0 listens on one more port while the trainer starts.

Tests: `test_a_ranks_death_reaches_all_others_as_sigterm` and `test_the_others_save_and_fail_if_a_rank_dies`.
