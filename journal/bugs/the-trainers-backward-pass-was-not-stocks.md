# The trainers' backward pass was not stock's

Ids: train/2, train/3, train/6. State: partly fixed.

A model found all three, by comparing whole runs with the stock trainers'. Each gave another model, the first two with no error.

A Hugging Face subclass that counts its tokens in `get_batch_samples` was weighed by the library's count of labels, which is 0 if there are none. The step's weight is now the number that the subclass
returned. A number that does not pass through `accelerator.gather` is taken as it is. One that is made from a gathered number in another way than by its sum is refused.

The backward pass ran on the loss times the tokens, or times the accumulation. So a hook that clamps a gradient bit where stock's does not, and 16-bit gradients could overflow. It now runs at stock's scale, and each gradient is weighed
as the job takes it.

A gradient that does not come through the loss was weighed by its worker's tokens, where stock weighs workers alike. To follow that, each worker would need the others' counts before its backward pass,
which is one more wait on the spine in every step. So it is refused, with the way out that a partly divided loss has. If the first pass has Python code in its backward, it is made once more with a loss times 0, and any gradient is a bypass.
The first graph cannot serve for that, as some fused losses overwrite what they saved. Open: a bypass that begins later is not seen. Trying every step would double the work of such a model.

Hooks were lent gradients in memory that the next step writes to. They now get copies.

Cost: one more pass over the gradient for each micro-batch that has a weight, and a copy of it for each step.

Tests: `test_on_two_workers_a_count_or_a_hook_of_its_own_gives_the_stock_weights`, and Lightning's `test_it_ends_as_the_stock_trainer`.
For the bypass, `test_a_gradient_or_a_buffer_of_a_workers_own_is_followed_or_refused`; `test_a_gradient_that_bypasses_the_loss_only_later_is_refused` is expected to fail.
