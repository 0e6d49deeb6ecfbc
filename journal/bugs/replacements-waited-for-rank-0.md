# Replacements waited half an hour for rank 0

Promises: W11, W24. State: fixed, but for a job that could save nothing in time. A model found it by reading the manual's changes.

[A job begins only from rank 0's weights](a-job-had-no-agreed-start.md), which only the ranks that began it keep. If it had to go back before its first checkpoint, and had only replacements left, it waited for rank 0 and then failed.

- A job with no checkpoint takes one at once when the ranks that lack those weights, or are absent, would be a quorum.
- Every rank is told a hash of the weights, buffers and order with which the job began. A replacement that leads gives its own, if they have that hash. That takes a script which seeds all generators alike.

The second alone was tried first. On a real cluster it failed, as the order holds the state of generators that the script had never seeded.

If every rank that began is lost before that checkpoint is acknowledged, and the scripts' starts differ, no live machine has the first weights. To go on from others would be a wrong answer, so the job still waits.
Only a checkpoint before the first step would close that gap. It was not built: every start would then wait for the store.

Cost: one early checkpoint, in a job that loses half of its ranks before its first. No time was measured.

Tests: `test_a_replacement_goes_back_though_no_rank_that_began_is_left`, `test_it_goes_back_after_a_bounded_wait_and_says_so` and `test_it_would_rather_begin_again_from_rank_0s_weights`, whose case with no store is expected to fail.
