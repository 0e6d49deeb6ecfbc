# A save inside `torch.func` took other weights, or failed

State: fixed by [saving only at a step's boundary](../saving-at-boundaries.md), also for sharded models. The fixes below are those of 0.5.1, and are gone. A model found both faults, testing from outside.

| a signal's save interrupted | what happened | cause | fix |
| --- | --- | --- | --- |
| `functional_call(model, other)` at a step's top or in its passes | `other` was acknowledged as the model's weights | the call puts other tensors into the modules. The job's hash reads the optimizer's, but a save reads the modules | the job notes which tensors the modules hold whenever it returns to the script, and a save puts those back while it runs (`torch/tensors/stand_ins.py`) |
| `grad`, `vmap` or their kin | the save failed, even after `step_done()` | each tensor that it made was the transform's wrapper, with no memory | a save runs outside the transforms, as it did outside dispatch modes |

The first also struck a module in `shared`, and a parameter that was swapped by hand. Waiting for the call to end was rejected: an evaluation is inside one nearly all the time.

Cost: two dictionaries are copied for each module, twice a step.

Tests: tests/pytorch/test_functional_calls.py.

The fix made a wrong answer, which a model found. If FSDP2's `reshard_after_forward` is a number, an evaluation leaves other shards in the modules. The job noted those, and a save in the next step put them back.
The relaunch ended 0.70 from stock. Its test is the first of tests/pytorch/test_signals_in_shards.py. No sharded tensor is swapped any more, so a `functional_call` on those is still unguarded.
