# Under Accelerate, a model that was prepared in the loop was not saved

Id: T25. State: fixed.

A model found these, testing from outside.

| how it showed | cause | fix |
| --- | --- | --- |
| An average or a teacher that was prepared in the loop began again from the checkpoint's weights, with no error | a late model with no optimizer was taken for a copy to evaluate | every late model is saved. `save_model` writes none until it has its weights back |
| With a budget, an object that was registered in mid-epoch made every relaunch be refused | no batch was given again, so the script never came to that line | the checkpoint notes that, and the batches are given |
| Training on what the function `accelerate.skip_first_batches` gives raised an error about `backward` | only the method was followed. 0.5.0's code follows neither | the loader that either builds from the job's becomes the job's |

A script may skip its evaluations as it catches up, and so prepare fewer copies than the checkpoint has. Those that it does prepare are then matched by the text of the lines that prepared them. A missing one is refused if it had changed, or if a later batch had called it before its backward pass.

A late model that no checkpoint can hold, such as a quantized copy to evaluate, is left out with a warning. Failing the save would lose the training.

Cost: each late model is in the checkpoint, and is hashed and copied before each step. The second kind of relaunch repeats its forward passes. Neither was measured.

Tests: `tests/pytorch/test_accelerate_late.py` and `test_it_draws_what_stocks_does`.
