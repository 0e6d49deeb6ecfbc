# Some state did not come back as it was saved

Ids: crew/10, job/19, job/7. State: fixed.

Models found these, testing from outside. A large `state` with a slice of a tensor could not be resumed. Named tuples, and masked and structured arrays, came back as something else. An export with an empty or complex buffer did not load.

Loading hashed the state again, in a form that depended on strides and on dictionaries' order. The hash now ignores both, and the header notes it, so nothing is hashed at a load. Subclasses and enums are saved by name, and found again among
the classes that the script has defined. `model.safetensors` takes empty and complex tensors from the header.

A `defaultdict` with a function of the script's gets it from the one that it replaces. A mapping that is not a `dict`, or a subclass whose attributes cannot be stored, still comes back plain: refusing them broke scripts that ran, as a model found.

Cost: Earlier releases cannot read the new kinds.

Test: `tests/pytorch/test_round_trips.py`.
