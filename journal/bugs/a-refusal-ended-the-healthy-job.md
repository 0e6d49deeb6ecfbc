# A refusal ended the healthy job

Ids: grants/1, grants/3, K40. State: fixed.

A model found the first two, testing from outside, and K40 in the audit. A second launch with `weight=5000`, or a replacement with an unknown pod,
ended every worker, with nothing saved. A new process could also die of "another lead has begun" that was meant for an old one beside it.

The controller sent a refusal to every lead of the job, and a lead took any refusal, and any worker's error, for the end of all.

A refusal now goes to the asking channel alone. A lead whose crew is refused turns the new ranks away, and asks again. A new process's error, as
in loading the state, ends none that has trained. A new rank 0 outlives the fence of a process that it had gathered, and a launch that is
giving way takes in no new process. Between crews of one launch, nobody is told to give way.

Cost: each bad replacement costs the job one regrouping.

Tests: `tests/controller/test_refusals.py`, `tests/lab/explorer/test_ways_out.py`. The explorer has the fault `bad_replacement`, and accepts "another
lead has begun" only from a process that has been in a generation and shares its rank with another.
