# torchrun never shrank a job that needs all of its ranks

Id: record4/torchrun_shrinks. State: fixed. A model found it, testing from outside.

**How it showed.** Under `torchrun --nnodes 1:2`, one node of a job with `state` was given back. The step was saved, and the other node's worker still stood 180 s later.

**Cause.** torchrun starts a smaller group only once its own workers fail. Stock ones do so in their next collective. Ours waited 30 minutes for a replacement.

**Fix.** If torchrun has restarts left, and a rank without which the job cannot go on has exited, the lead waits 30 s. It then saves what it can, and fails the launch. A machine that only falls silent is waited for as before.

**Cost.** A node whose workers take over 30 s to be started again now costs the other nodes a restart. Not measured.

**Test.** `tests/lab/explorer/test_shrinking.py`.
