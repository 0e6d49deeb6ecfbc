# A decay by another name was lengthened with the step

Ids: none. State: fixed.

A model suspected it from reading the code. A streaming pod lengthens its step to match the job's, and divides `weight_decay` by as much. An optimizer from scratch that calls it `wd`, or keeps it in an attribute,
decayed its weights more than its owner wrote. What that did to a loss was not measured.

The watch over such optimizers now sees a step that scales the weights, or adds a multiple of them to something. If some parameter group then has no `weight_decay`, the job goes back to one model.

Cost: such a job does not stream, even if its decay is 0.

Test: `test_a_decay_that_the_match_cannot_find_needs_one_model`.
