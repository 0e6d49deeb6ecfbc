# A small tensor whose rate was 0 never came to rest

Ids: numerics/9. State: fixed.

A model found it, testing from outside. 500 streamed steps after its rate fell to 0, a bias still swung by more than a step of training.

Tensors of under 1,024 values share blocks. A neighbour's coding error kept its distance from 0, so the coder never masked it.

A pod now sends such a tensor's distance whole, with its vote, and clears it before coding. One more step takes up the late piece that was in flight.

A block for each tensor was tried first. It cured this, but on a model of many small tensors 4 bits then left 22% of the distance's energy, where the test allows 4.5%. It would also have changed the pieces that a stash holds.

A small tensor that merely stops getting gradients still takes its neighbours' error, as one that trains does.

Cost: twice four bytes for each such value, and four bytes in every vote.

Test: `test_a_small_tensor_comes_to_rest_once_its_rate_is_zero`.
