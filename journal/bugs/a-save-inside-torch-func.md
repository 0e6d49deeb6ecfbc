# A save inside `torch.func` took other weights, or failed

State: fixed. A model found both faults, testing from outside.

| a signal's save interrupted | what happened | cause | fix |
| --- | --- | --- | --- |
| `functional_call(model, other)` at a step's top or in its passes | `other` was acknowledged as the model's weights | the call puts other tensors into the modules. The job's hash reads the optimizer's, but a save reads the modules | the job notes which tensors the modules hold whenever it returns to the script, and a save puts those back while it runs (`torch/tensors/stand_ins.py`) |
| `grad`, `vmap` or their kin | the save failed, even after `step_done()` | each tensor that it made was the transform's wrapper, with no memory | a save runs outside the transforms, as it did outside dispatch modes |

The first also struck a module in `shared`, and a parameter that was swapped by hand. Waiting for the call to end was rejected: an evaluation is inside one nearly all the time.

Cost: two dictionaries are copied for each module, twice a step.

Tests: tests/pytorch/test_functional_calls.py.
