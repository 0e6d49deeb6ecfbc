# Factors and blocks sent the same values

State: fixed. No release had it.

A model found it while checking another change on the seen models. With factors, `deliveries` ended 44% above exact training on two pods and 145% on four, at one seed. With blocks it had 2.9 and 1.8. No error was raised.

A block that held only part of a tile was left to the block coder, which cannot see factors. So both coders sent those values. Each aims a little beyond the distance, so together they left more than they had found, and it grew by a sixth in every step.
That needed a matrix or a tile whose size is no multiple of 128. The models on which factors were designed did not show it.

A large tensor now shares no block with another, and tiles are cut only between blocks. The same runs then ended 2.2 and 2.6% above.

We then ran the coder alone on 300 random models, with rows of very different steepness, every landing, and changes of coder as often as twice in five steps. No distance grew beyond that of an uncoded random walk.

Tests: `test_no_block_that_is_still_coded_holds_a_value_of_a_tile` and the one after it.
