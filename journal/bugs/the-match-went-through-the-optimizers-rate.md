# The match went through the optimizer's rate

Ids: stream/4, stream/7, stream/9. State: fixed.

A model found these, testing from outside. An optimizer that steps its own schedule ended 61% above exact training, one with no `lr` 13%, and RMSprop with a large `eps` 7%.

A streaming pod lengthened its step by raising `lr`, and put the old value back. That lost a rate that the step wrote, and did nothing where there was none. The pod now lengthens
the move that it sees the weights make, and leaves the rate alone. An optimizer that gets the gradient at full size has its `eps` scaled too, and Adagrad with a starting sum is
no longer taken to ignore the size.

A sum at another batch lost a written rate in the same way. It is now kept, and from then on the rate is not scaled for the batch, as for an optimizer with no `lr`. One case is a guess:
a first write that comes under a factor is taken to go on from the scaled rate. That is right for a decay by steps, and a rate that is written at every step mends itself. A constant that is written just once,
at another batch, is off by that factor.

Cost: an optional field in a checkpoint.

Tests: `test_streaming_moves_the_weights_as_far_as_a_sum`, `test_a_rate_that_the_optimizers_step_writes_is_kept`.
