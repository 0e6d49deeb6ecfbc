# The trainers' backward pass was not stock's

Ids: train/2, train/3, train/6. State: fixed.

A model found all three, by comparing whole runs with the stock trainers'. Each gave another model, the first two with no error.

A Hugging Face subclass that counts its tokens in `get_batch_samples` was weighed by the library's count of labels, which is 0 if there are none. The step's weight is now the number that the subclass
returned. A number that does not pass through `accelerator.gather` is taken as it is. One that is made from a gathered number in another way than by its sum is refused.

The backward pass ran on the loss times the tokens, or times the accumulation. So a hook that clamps a gradient bit where stock's does not, and 16-bit gradients could overflow. It now runs at stock's scale, and each gradient is weighed
as the job takes it.

A gradient that does not come through the loss was weighed by its worker's tokens, where stock weighs workers alike. It was first refused, by a trial of the first pass, which missed one that begins later.
Trying every pass would have called the script's `training_step` twice. Now each worker posts its count of labels in the process group's store. A pass with Python code in its backward waits for the others' counts, and runs at stock's own
scale. No collective is used, so ranks need not agree on which pass waits, and the wait ends if the step is aborted.

Hooks were lent gradients in memory that the next step writes to. They now get copies.

Cost: one more pass over the gradient for each micro-batch that has a weight, and a copy of it for each step. Not measured: two small writes to the store in each step, in the clear;
a walk over each pass's graph; and for a model with a backward of its own, a wait over the spine in each step, as stock has.

Tests: `test_on_two_workers_a_count_or_a_hook_of_its_own_gives_the_stock_weights`, and Lightning's `test_it_ends_as_the_stock_trainer`.
For the bypass, `test_a_gradient_or_a_buffer_of_a_workers_own_is_followed_or_refused` and `test_no_rank_waits_for_a_count_that_will_not_come`.
