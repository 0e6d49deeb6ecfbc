# Real workers never sent their fewest bits

Ids: none. State: fixed.

A model found it in [live training on a scarce spine](../scarce-fleet.md). Under a load of 95%, the median step sent exactly an eighth of its setting's bits, and waited for as long as it computed.

A job that sends what fits may go under an eighth only if its floor would not carry that. The worker worked out what the floor carries from the pods in its `JobSpec`. A script's spec has none, as only the
rendezvous adds them, so the floor seemed to carry any number of bits. Replayed and simulated jobs are given a spec with pods, and the rule had been designed and tested only on those.

The worker now counts the pods of its plan.

Test: `test_workers_that_send_what_fits_know_how_few_bits_their_floor_carries`.
