# A session saved its merged model

A model found it by reading the code, beside connectors/3. State: fixed.

At its last step a script called `step_done()`, merged its adapter, and let the loop end. Asking for the next step dropped the copy, so the last checkpoint
had the merged model, and no launch could load it.

If the job has finished, and the model's names, shapes or types are no longer the copy's, it now ends from the copy. Any other write still belongs to the step.
A script that merges inside the loop without that call has no copy, and still saves the merged model.

Cost: one more copy of any recast weights while the job ends. It was not measured.

Test: `tests/pytorch/test_merged_model.py`.
