# Another dataset or rate was not refused

Ids: job/13, trainers/14, K22, proof/4, N5. State: fixed.

A model found it, testing from outside. A relaunch on another file of the same length, or with `lr` ten times lower, went on from the checkpoint. In cross-validation, fold 2 was
given fold 1's finished model.

The recipe hashed only the arrays and lists of PyTorch's own kind of dataset, left `lr` out, and knew a scheduler's function by its numbers alone.

It now also holds a sample of any other dataset's arrays, lists and tables (Arrow and pandas), a sample of each file that the dataset names, the numbers of `lr`, and the arithmetic of
each function. Older checkpoints lack these facts, and are held to those that they have.

A string or number that names no file, such as `split="de"`, cannot be compared by itself: such values also hold run names and temporary folders. Nor can samples, which may
hold chance. So a relaunch is refused when both differ. The samples are read twice, seeded, in a forked copy that can change nothing. That costs one fork at each launch.
A tester then had sound resumes refused, where a scratch folder changed together with a seed, or with the processor. A changed seed now leaves the case in doubt, samples are rounded, and most must differ.

A stream's first samples are now read too, in a copy that cannot use them up: a seccomp filter keeps even native code from opening a socket or writing a file, and it ends before a named pipe. A folder that has only moved, by its files' names and sizes, is no change.
A stream that made its own batches was then refused at another size (third/10), so a change in any of a stream's numbers but a fold's now leaves the case in doubt.

Another tester (scripts/3) had sound resumes refused: features differed in their last bit with the number of threads, and a mapped cache had been filled. Each array's real numbers are now compared by their mean and three
projections, within a thousandth of their spread. A first version pooled all arrays, missed other data with a large offset (third/4), and failed on a masked array (third/3). An array that is mapped for writing is known by its file alone, which counts only if the launch has not written it. Older checkpoints have only the exact hash.

With another number of workers a setting may be the rank, so none is compared. Comparing them on a rank that has its own saved part was tried, and undone: it refused a sound relaunch of a dataset that seeds its
noise by the number of workers (retry2/4).

That left a dataset on a server, a stream's numbers and other sizes unseen. And a changed `random_crop` counted as a changed seed, which hid a changed `split` (N5).

So [the data contract](../data-contract.md) reads no sample. Any changed string or number is a doubt, and is refused unless the owner passes `data_id`. Only a path to the same bytes, or a number that was and is the number of workers, is excused.

Cost: a script whose dataset holds a run's name or a new seed must pass `data_id`. The fork at each launch is gone. A difference that the dataset does not hold itself, as in a closure, is seen only through `data_id`.

Tests: the second half of `tests/pytorch/test_recipe.py`.
