# A spare took the place of a pod that a firewall rejected

Id: record4/spare_takes_pod. State: fixed. A model found it, testing from outside.

**How it showed.** In a streaming job with `quorum=1`, a firewall reset the link to a pod's only worker for 23 s. A spare took that rank at once, and all steps since the checkpoint were done again.

**Cause.** A job that can lose no rank remembered that a reset worker might still live only if it had `state`.

**Fix.** It also does while its pods are apart.

**Cost.** If such a worker's machine has really been lost with a reset, the job goes back up to a minute later. Not measured.

**Test.** The last of `tests/lab/explorer/test_giving_up.py`.
