# NaN weights became the last checkpoint

Ids: crew/1, core/2. State: fixed.

Models found both, testing from outside. A job ended well and exported NaN weights: after the empty round that carries a script's report, or under a new lead.

A round with no loss cleared the doubt that a non-finite loss had raised, and a new lead looked at `finished` before `in_doubt`. Now only a finite loss clears it, and the new lead refuses too.
Besides, no rank stores weights with a new NaN, or with infinities that the last update has made (`torch/checkpoint/soundness.py`).

Cost: a pass over the weights for each save, and after steps 1, 2, 4, 8 and so on of a generation.

Tests: `test_weights_that_go_bad_at_the_end_are_not_saved`, `test_only_a_finite_loss_clears_weights_of_doubt`.
