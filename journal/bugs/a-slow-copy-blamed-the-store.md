# A slow `fork` or `export` blamed the store

State: fixed.

A model found this by reading. A job that trains on keeps only its last three checkpoints, so one can be collected while it is being
copied. The command then said that the store had no whole copy, and to start any node that was down.

It now asks the leader again, and says that the job let go of that step. It still fails, and can be repeated.

Test: `test_the_store_is_not_blamed_for_a_checkpoint_that_was_let_go`, in tests/cluster/test_durability.py.
