# A loss with no count was dropped

Ids: loops/5. State: fixed.

A model found it, testing from outside. A detector divides its loss by the step's number of objects. Micro-batches with no object lost their
background loss, and the model ended 16% above the plain loop's.

`step.backward` took any `count=0` for padding. It now does so only if the loss is zero or not finite. A step in which nothing counts is skipped, as before.

Test: `test_a_loss_with_no_count_is_dropped_only_if_it_is_padding`.
