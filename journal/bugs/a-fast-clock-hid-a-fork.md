# A fast clock hid a later fork of a name

Ids: upkeep2/1. State: fixed.

A model found it from outside. A name was forked under a leader whose clock was ten minutes fast, backed up, deleted, and forked again under another leader. After a restore, the second job's acknowledged checkpoints passed for the older job's.

A fork's life was the leader's time of day, and all else takes lives to rise. The fleet's record now keeps the highest life of any job that it has forgotten, and a new life is above that. The clock stays as a floor, since it alone tells of the lives that a restore has lost.

Two cases still rest on clocks: a name that was both forked and deleted since the backup that a restore took, and a deletion after which a leader of 0.6.0 has rewritten the fleet's record.

Cost: one optional number in the fleet's record. Test: `test_a_fast_clock_does_not_hide_a_later_fork_of_the_name`.
