# A thread's fork left the gradient undivided

Ids: habits/3. State: fixed. A model found it, with a pool that forks from a thread of its own.

A step puts off its division and clipping, in case the native step can do them. If it could not, the sum was scaled, and `.grad` was counted on to be another address for that. But a fork makes `.grad` a private copy, so the optimizer stepped by the raw sum.

The scaling now goes through the very array that was lent. A lock also keeps a fork from parting a window just as it is aliased again, after which it would have shown an old gradient for good. That race was read and not seen.

Test: `test_a_fork_in_an_update_leaves_the_gradient_divided_and_clipped` in `tests/pytorch/test_scripts_gradients.py`.
