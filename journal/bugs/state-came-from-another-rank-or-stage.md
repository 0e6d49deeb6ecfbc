# State came from another rank or stage

Ids: session/2, session/12, session/16, session/17. State: fixed.

A model found these, testing from outside.

| how it showed | cause | fix |
| --- | --- | --- |
| A stage with a higher `rope_theta` trained with the old one | it took the checkpoint's non-persistent buffers | it takes only the state dict |
| A stage's Lookahead pulled the model back to random weights | weights are loaded after the script has built its objects | such a stage is refused, with the remedy |
| After a resize, 111 of 480 rows were missed | the saved generators overwrote what `resplit_state` gave | after a resize, the reader is loaded last |
| Two ranks read the same batches after an export | a missing rank was lent rank 0's reader | refused |
| `keep=["scheduler"]` was refused for an object in `shared` | it was taken for a `Job`'s own | only that one is refused |

Writing the new weights into a stale copy was rejected. A copy of a zero bias cannot be told from a moment, so the result would be half right.
A copy is known by a sample of 256 values of each weight, in any precision. One that was flattened with others is known by a weight's first 16 values, and one in whole numbers by its correlation. One that is packed into fewer than 8 bits is known [by its size](a-stage-missed-a-packed-copy.md).

Another `rope_theta` within a stage has [its own file](a-changed-buffer-was-overruled.md).

Cost: a stage that builds a fresh average, and does not `keep` it, must now load the exported model first. The time was not measured.

Tests: `tests/pytorch/test_whose_state.py`, and `test_module_notes.py`.
