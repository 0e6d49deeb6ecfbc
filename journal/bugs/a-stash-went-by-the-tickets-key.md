# A stash went by the ticket's key

Ids: operator/5, operator/12. State: fixed.

A model found both, testing from outside. After `cotune rotate` a job did not find its stash. A fork took up the stash of a deleted job of its name.

The key changes with the secret, and is the same for every job of one name. The folder is now named after the job's place in the store, which lasts, and a stash notes the job's life, which the leader compares. A launch moves a stash of 0.3.0 into the new folder.

Limits: a stash of 0.3.0 is not found if the secret is rotated before that launch. Where 0.3.0 made both the stash and the fork, neither has a life; the stash is then passed over only if it is of a later generation, or the job last ended well.

Tests: `test_a_stash_is_taken_only_if_this_job_can_have_left_it`, and the last four of `tests/worker/test_stash.py`.
