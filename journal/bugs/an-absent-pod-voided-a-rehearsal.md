# A job of three pods that had lost one stopped streaming

State: fixed.

A model suspected it from the code, and the real tuner showed it under made-up reports. It was not run live.

The tuner counts a job's absent pods, but a rehearsal names only those that took part. So a pass on two replaced that on three, and barred streaming until the third returned.

The tuner now keeps the most pods that have passed since the last failure. A job that loses a pod before it has passed still sums until that pod returns, as it would then stream unrehearsed.

Cost: none measured.

Test: `test_a_pass_on_all_pods_holds_while_those_that_are_left_pass`.
