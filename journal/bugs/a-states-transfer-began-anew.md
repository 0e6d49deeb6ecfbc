# A state's transfer began anew at each fault

**Ids:** K14. **State:** fixed. A model found it in [an outside check](../last-outside-check-of-0.5.md), where repeated faults held a job still for three minutes.

**Cause.** What had arrived ended with its generation.

**Fix.** A worker keeps what has crossed the spine until a generation opens. It tells the next source the length and hash of those bytes, and gets only the rest if the shard begins alike.
Keeping whole shards would not have helped, as a small model has only one. Of a download from the store, whole shards are kept. One that was cut short begins anew, as do a sharded model's slices.

The explorer then showed that a source whose script evaluated for over 30 minutes counted as out of reach. That time now runs only while no source takes a call.

**Cost.** Both ends hash the kept bytes. It was not measured.

**Tests.** The last two of tests/worker/test_checkpoint_traffic.py. For downloads, `test_a_fault_in_a_restore_costs_no_shard_that_has_arrived`; `test_a_restore_ends_though_faults_come_faster_than_one_shard` is expected to fail. The outside check's load was not run again.
