# A job with a budget got lossy settings with nobody's word

Ids: loops/1, grants/4, job/14, grants/15. State: fixed.

Models found these as testers, by running plain scripts on a slow link beside DDP. Summed at 8 bits, which counted as harmless, a
network with one column in raw units ended 11 to 52% above DDP. Streaming, which also counted as harmless, hurt in nine other ways. A job
with a long budget and a target went to 0.0625 bits. And `tolerance=0` streamed.

The causes: a block of 256 values is rounded by the size of its largest; streaming is another algorithm, whose harm a run cannot see; the
tuner took a budget of over three times "the progress needed" for no budget; and a tolerance of 0 only made streaming need evidence.

Now a finite job sums at 16 bits or more unless its owner gives `tolerance`, `extra_training`, `min_bits` or a pin. A tolerance allows
streaming but not 8 bits, as we know that 8 bits can pass any tolerance; `min_bits` allows those. A decaying scheduler counts as a
budget, since harm cannot be made up once the rate is spent. The slack is gone from the tuner, and the controller refuses "evidence" for
a finite job from any policy. `tolerance=0` takes streaming off the offer. The log says once what would let a waiting job stream, as
does `explain`.

This is dear on a slow link. In single runs the headline fleet took 26 s streamed, 195 s at 8 bits, and 392 s or more at 16.
`tolerance=0.02` wins that back. A job with that option that cannot stream now sums at 16 bits, not 8.

Tests, in tests/tuning/test_no_harm.py: `test_a_finite_schedule_keeps_its_batch_and_streams_only_if_asked`,
`test_a_budget_far_beyond_the_target_is_still_a_budget`, `test_a_tolerance_of_0_forbids_streaming_whatever_else_allows_it`, and the two
after it.
