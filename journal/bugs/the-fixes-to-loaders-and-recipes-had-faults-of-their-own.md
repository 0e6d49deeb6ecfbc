# The fixes to loaders and recipes had faults of their own

State: fixed, before any release. A model found these, trying to break those fixes from outside.

| it showed | because | now |
| --- | --- | --- |
| a rank that was paused drew other noise in its optimizer, so the weights differed | it kept its live loader, and all its generators with it | one that missed steps takes those that all ranks seeded alike |
| a model of 220 layers that share a generator failed its job | the generator was saved once for each layer | each is saved once |
| a sound resume was refused for a log, a cache or a staged copy that the dataset names | any named file counted | none counts that the launch has written, or has only been added to |
| it was refused for a global with the name of an attribute that `lr` reads | names were not told apart | only globals that are loaded count |
| a file rewritten in place at another size was not refused | it was taken for a log | its old part is compared |
| a sampler that counts its readings, or drops its tail, was refused on other workers | the check moved the one, and read past the other's end | it is put back, and its end is found first |
| a wrapper around a subset, a weighted sampler or two loaders stayed unsplit | only one plain loader was compared | all are |

A launcher that stages the same data with other bytes, as gzip does with its time, still makes a relaunch read as another dataset.

Tests: the last of `tests/pytorch/test_live_loader.py`, the last two of `test_recipe.py`, and new cases in `test_loaders.py`.
