# A step hook magnified the rounding of 16 bits

Ids: scripts/12. State: fixed.

A model found it, testing from outside. Muon's arithmetic, as a hook on a stock SGD, was summed at 16 bits by default, since only the optimizer's class was looked at.

Any step hook of the script's now keeps a job with a budget at 32 bits, also one that is added between `Job` and its first step. Cost: twice the bytes for such a job, unless it passes `min_bits=16`.

Test: `test_so_does_one_with_a_step_hook`.
