# The Accelerate connector left out some of stock's effects

Ids: connectors/9 to 11, 14, 16, 18, 20, public/3. State: fixed.

A model found these, testing from outside. Epochs repeated or left out rows, copies of the model differed by rank, metrics kept filler rows, options were ignored, and a `break` crashed.

The connector replaces the loader and DDP, and supplied only some of their effects. It now reads samplers to their end, shares rank 0's weights and generators, and sets the loader's flags and place. It drops a step that a `break` leaves open, and refuses accumulation that it cannot follow.

Cost: a small broadcast for each epoch, and a hash in `prepare`. Not measured.

Tests: `tests/pytorch/test_accelerate_habits.py`. They were written after the fix, and not run without it.
