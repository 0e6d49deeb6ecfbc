# Under Accelerate, a model that was prepared in the loop was not saved

Id: T25. State: fixed, but for what the end says.

A model found these, testing from outside.

| how it showed | cause | fix |
| --- | --- | --- |
| An average or a teacher that was prepared in the loop began again from the checkpoint's weights, with no error | a late model with no optimizer was taken for a copy to evaluate | every late model is saved. `save_model` writes none until it has its weights back |
| With a budget, an object that was registered in mid-epoch made every relaunch be refused | no batch was given again, so the script never came to that line | the checkpoint notes that, and the batches are given |
| Training on what the function `accelerate.skip_first_batches` gives raised an error about `backward` | only the method was followed. 0.5.0's code follows neither | the loader that either builds from the job's becomes the job's |

A script may skip its evaluations as it catches up, and so prepare fewer copies than the checkpoint has. Those that it does prepare are then matched by the text of the lines that prepared them. A missing one is refused if it had changed to other weights than the job's, or if a later batch had called it before its backward pass.

A late model that no checkpoint can hold, such as a quantized copy to evaluate, is left out with a warning. Failing the save would lose the training.

Cost: each late model is in the checkpoint, and is hashed and copied before each step. The second kind of relaunch repeats its forward passes. Neither was measured.

A second model found that the first fix refused two scripts that 0.5.0 resumed: one refilled its copy to evaluate, and one made such a copy in mid-epoch. Neither now asks anything of a relaunch.

Still open, each with a test that is expected to fail. No further fix was tried:

- A script that skips a teacher is not refused if it calls that only by a method, such as `forward`. It ended 6e-3 from stock. Nor is one that skips a snapshot which it keeps for the end. The same goes for either if it was made in mid-epoch, under a budget.
- With a budget, an average that is prepared in mid-epoch is lost if the checkpoint is of that very step, as it has yet to change. It ended 1.1e-2 from stock.
- A script that skips a copy which evaluates before a batch's backward pass is refused, as that looks like a teacher. So is one whose refilled copy is in bfloat16, and so differs from the job's weights. 0.5.0 resumed the latter rightly.
- Evaluating on what the function `skip_first_batches` gives now needs `torch.no_grad()` around the loop, as the training loader does. 0.5.0 ran it without.

Tests: `tests/pytorch/test_accelerate_late.py` and `test_it_draws_what_stocks_does`.

In 0.6.0 [no relaunch replays its past](../accelerate-resumes.md), which replaces those of the fixes above that rest on a replay.
