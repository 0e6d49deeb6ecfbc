# Under a host, `zero_grad` between passes dropped nothing

Ids: habits/6. State: fixed, by a refusal. A model found it, with a guard that drops a pass whose loss is huge.

Each gradient is already in the job's sum, and part of that may have been sent. So the spoiled batch was applied, and the weights ended 3.0 from stock's.

A `Session` finds such calls by tripwires in `.grad`. Under a host the manual says that `.grad` is `None`, and loggers test for that. So a hosted job notices `zero_grad` on PyTorch's two classes, and refuses the step before it is applied.

It must not refuse a script that calls `model.zero_grad()` after each of its own batches, where the job joins several of those in a step. A call at the end of one of the script's own batches is passed over in such a step, and any call in a mirrored one. Assigning `None` to `.grad` leaves no trace, and still drops nothing.

Under Accelerate only a module's call counts. The first fix also refused `optimizer.zero_grad()` as a loop's first line, which stock passes over (clients3/4).

Test: `test_zero_grad_between_a_hosts_passes_is_refused` in `tests/pytorch/test_scripts_gradients.py`.
