# Weights that were swapped in were saved as the trained ones

Ids: trainers/1, core/3. State: fixed.

Models found both, testing from outside. A signal came while a moving average was swapped into the model for an evaluation, and the acknowledged checkpoint held that average.

One of two paths to a save compared the weights' hash with the commit's. It also forgot the hash whenever it served a call, and took an unknown hash for a match. Now every save away
from `next_step` makes the test, and the hash is taken anew after calls. A streamed step, which has no time for another pass, hashes a sample of the weights. A rank that fails the test saves nothing and says so.
A script that is seen to write to its weights between steps has them hashed again at each step, so that it can be saved during one. Between its write and the next step, such as in an evaluation, it cannot be told from a swap, and is saved only if it comes back within the grace.

Cost: a pass over the weights after each snapshot or copy, and one more each step for a script that clamps them.

Tests: `test_weights_that_were_swapped_in_are_not_saved`, `test_a_swap_is_seen_wherever_in_the_loop_it_is`.
