# Weights that were known to differ were saved

Ids: faults/1. State: fixed.

A model found it from outside, by changing a weight in one rank's memory. The job saw that its ranks' weights differed, failed, and then saved the bad ones as an acknowledged checkpoint.

A difference that the pods' ballots showed was raised as an ordinary error, and a job saves its last step on any ordinary error. Every such path now ends the job as unsound, which saves nothing. The ledger and each machine's
stash remember that, for ranks that never heard. No vote compares a group's last step, so a roll call and a relaunch now do (`worker/core/digests.py`).

Cost: the steps since the last checkpoint are done again.

Tests: `tests/lab/explorer/test_differing_weights.py`.
