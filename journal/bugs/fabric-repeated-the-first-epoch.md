# A resume on Fabric's loader repeated the first epoch's order

Id: clients2/11. State: fixed.

A model found it, testing from outside. A resume between two epochs silently read the first epoch's order again, and one inside a later epoch was refused.

Fabric's wrapper overrules the job's `set_epoch` with a count of its own openings, which a new process begins at 0. Between epochs, a library's loader is not checked.

A bookmark now holds that count, both as its epoch opened and at the save. Setting it to the epoch would have been simpler, but a script that also evaluates on
that loader would then differ from stock. For a checkpoint of 0.5.0, the count is taken to be the epoch.

Cost: two numbers in a bookmark. The time was not measured.

Test: `tests/pytorch/test_fabric_loaders.py`.
