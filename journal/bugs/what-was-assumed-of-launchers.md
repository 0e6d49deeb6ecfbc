# Four assumptions about launchers were wrong

Ids: L1, L2, L3, K1. State: fixed.

A model found these by comparing the recipes with the documents and source of Slurm, torchrun and Kubernetes.

**Under Slurm's `GraceTime`, a job that saved and exited was not requeued.** The batch script now waits for Slurm to end it. On a real Slurm 22.05 with
one node, a grace of 15 s and a stand-in for the script, the old recipe ended `FAILED`, and the new one was requeued after 35 s. It holds its nodes
for that long. `scontrol requeue` would be quicker, but would overrule a site that cancels pre-empted jobs.

**A Slurm `NodeName` need not resolve.** The batch script exports the first node's `NodeAddr`, as seen in the same run. Under a bare `srun`, the error says to.

**torchrun kills its workers after 30 s, whatever `COTUNE_GRACE` is.** A stash begins after a fifth of the grace, so a generous one lost the step that the
default kept. The grace now ends at torchrun's timeout. A worker can see that in `TORCH_ELASTIC_SHUTDOWN_TIMEOUT`, but cannot see `--shutdown-timeout`.

**Evictions counted against a Kubernetes Job's `backoffLimit`,** and under a trainer each fault counted for all four ranks. The manifest now
ignores evictions and exits on SIGTERM, and counts other failures by rank. It has still never been applied to a cluster.

Tests: tests/pytorch/test_launchers.py.
