# A relaunch at another size undid the script's cuts of the rate

Ids: scripts/11. State: fixed.

A model found it, testing from outside. The job's scheduler was a warm-up of `len(loader)` steps, and `ReduceLROnPlateau` cut the rate. On twice the workers the rate went from 0.0001 back to 0.01, with no word.

A scheduler that the script has fitted to another batch is replayed from its start, which set each rate anew. If anything else has written a rate, the checkpoint's rates now stay, and the scheduler goes on from them.

Test: `test_a_rate_that_the_script_has_cut_stays_so_at_another_size`.
