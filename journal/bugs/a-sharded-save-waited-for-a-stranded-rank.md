# A sharded job's save waited for a rank that could never come back

Ids: core2/1. State: fixed.

A model found it from outside. One machine of an FSDP2 job lost power in a pass, and the rest were signalled. The whole pod began its save 21 s later, too late for a slow spine, and a sharded job has no stash.

The dead rank's pod-mate was stuck in a collective. A busy rank of a sharded job gets all the time that the save can spare, as no other of its pod has its slice.
That is of no use if its pod lacks a worker and another pod is whole. Such a rank is now left out after a tenth of the grace if it is in a pass, and after half of it otherwise.

Test: `test_it_is_left_out_soon_only_if_another_pod_is_whole`.
