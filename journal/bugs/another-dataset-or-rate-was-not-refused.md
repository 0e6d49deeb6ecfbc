# Another dataset or rate was not refused

Ids: job/13, trainers/14, K22. State: partly fixed.

A model found it, testing from outside. A relaunch on another file of the same length, or with `lr` ten times lower, went on from the checkpoint. In cross-validation, fold 2 was
given fold 1's finished model.

The recipe hashed only the arrays and lists of PyTorch's own kind of dataset, left `lr` out, and knew a scheduler's function by its numbers alone.

It now also holds a sample of any other dataset's arrays, lists and tables (Arrow and pandas), a sample of each file that the dataset names, the numbers of `lr`, and the arithmetic of
each function. Older checkpoints lack these facts, and are held to those that they have.

Still open: a dataset that differs only in a string or number that names no file, such as `split="de"`. Such values also hold ranks, run names and temporary folders, so comparing them would refuse
sound resumes. Reading samples to compare them would do what a plain loop does not. `test_a_dataset_that_differs_only_in_a_name_is_refused` is expected to fail.

Tests: the last four of `tests/pytorch/test_recipe.py`.
