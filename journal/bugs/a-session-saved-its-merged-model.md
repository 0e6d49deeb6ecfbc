# A session saved its merged model

Ids: K2. A model found it by reading the code, beside connectors/3. State: fixed.

At its last step a script called `step_done()`, merged its adapter, and let the loop end. Asking for the next step dropped the copy, so the last checkpoint
had the merged model, and no launch could load it.

If the job has finished, and the model's names, shapes or types are no longer the copy's, it now ends from the copy. Any other write still belongs to the step.

Cost: one more copy of any recast weights while the job ends. It was not measured.

## With no `step_done()`

Such a script had no copy, so its merged model was still acknowledged. Two things changed.

- A rank notes its parameters' names and shapes as a step begins, if they have changed and the job is not ending. It objects to any save, stash or snapshot that lacks one, under every interface (`torch/checkpoint/model_form.py`). Pruning and added parameters lose nothing, and pass.
- A `Session` or `Job` copies its model at the last commit, if that takes no more memory than a snapshot that nobody asked for. If the model then loses a parameter or is cast, that copy is saved (`torch/last_model.py`).

To copy everything there, as `step_done()` does, would have lost the scheduler's last step. So only the model is copied, and the copy is not used if the launch has seen the script write to weights, or if a buffer has changed since.

Cost: one copy of a small model at its last step, and one more `state_dict()` for each save. Neither was measured. A script with a large frozen base that merges like this now fails at its loop's end, with the remedy, and loses the steps since its checkpoint.
A merge in place that keeps every name, as PEFT's `merge_adapter()` does, looks like any write to the weights, and is saved as one.

The first version noted them only at a launch's first step. A model that tested it (upkeep3/1) dropped a frozen teacher in mid-run, and no later step was saved.
The second took a form up as a step was handed out. Another model (draws2/2, 3) merged and then left by `break`, which was saved, and dropped a teacher just before a signal, which was not.
So a form counts once a step has been committed in it, and a model with its own `load_state_dict` passes if it still holds all that was trained.

Test: `tests/pytorch/test_merged_model.py`.
