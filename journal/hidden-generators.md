# Generators that a search misses

A resume drew other numbers, with no refusal, whenever the job's search of a script's objects missed a generator: in a list of over 64 parts, in `__slots__`, a closure or a `partial`, deeper than eight levels, in a module's global, or not made until `__getitem__` or `forward` ran. A wider search alone would only move the edge, so the question was how to know that one has been missed.

## Options

**A hash of each rank's next batch and loss in the checkpoint.** Rejected on paper, and not built. A save at a boundary does not know the next loss, so a signal's save would have to make one more pass within its grace. A mismatch cannot tell a lost generator from a dataset that is unseeded on purpose, or from another processor, and both are sound. And it can only refuse: the state that would make the resume exact is gone by then.

**Watching calls with `sys.setprofile`.** Not built. It reports calls of built-in methods, and not the generator that is passed to `torch.rand`.

**List all generators in the process, and refuse if an unsaved one has moved.** Libraries draw from their own, as `tempfile` does, so this would refuse sound scripts.

**List them, and save those that have moved.** Chosen. They have no names, so a relaunch knows each by its state as the loop began. That needs no list of libraries: a generator with a seed is in the same state in both launches and is restored, and one without matches nothing and draws new numbers, which is all that an unbroken run promises of it. `gc.get_objects()` lists Python's and NumPy's in 73 ms, in a heap of 535,000 objects. It does not list PyTorch's. Adding every object's referents finds them, but took 209 ms more and grows with a dataset's length, so these come from a walk of the script's variables.

## What was built

1. `torch/search.py` walks slots, closures, partials, methods, classes and the globals that the script's own code reads. What it finds is treated as any generator is: taken back with a redone step, told to twins, and kept in a loader's processes.
2. It watches the places where a generator could appear. For one that came late, a resume makes it and puts it there. If the code that makes it also sets other attributes, that code would be skipped, so a dataset loads one batch to run it, and a module is refused.
3. `torch/strays.py` saves the rest. A redone step does not take these back, as a script may decide by one what to log or when to inject a fault. If they take over 1 MiB, or two have one seed and no names, the resume is refused.

## Cost

Measured in one process on a shared machine, twice each, with transformers imported:

| | before | after |
| --- | --- | --- |
| from `Job(...)` to the first step, one linear layer | 5 ms | 72 ms |
| its step, with the ranks' comparison of generators too | 1,126 and 1,143 µs | 1,205 and 1,219 µs |
| a step of a tiny GPT-2 of 24 layers | 20.6 and 21.4 ms | 21.0 and 20.9 ms |

A whole search of that GPT-2 takes 6.5 ms, and the watch 51 µs. So the first plan, to search again in every step, was dropped.

## What is still missed

A generator that is made after the loop has begun, where no walk from the loader or the model leads, as in a library's cache. So is one of PyTorch's that only a library's global holds.

`rigs.table` showed one more: a step in which a generator is first made, and which is then done again, draws on from it, as its first state was never seen. Deleting the generator again was considered and not built. Accelerate sends an aborted step's gradient again without repeating its passes, and a hook that made the generator may not run twice, so the script could crash where it now only draws other, unused numbers. Both gaps have an expected failure in tests/pytorch/test_hidden_generators.py.

## A check that this loosens

This goes back on a part of [asking the script](asking-the-script.md). `torch/search.py` and `torch/strays.py` read a script's closures, globals and variables, so `tests/test_no_introspection.py` now excepts them. They look only for objects of a generator's type. That test also excepts `torch/streaming/bounds.py`, which asks whether cotune is its caller.

## What a tester then broke

A model tested these fixes against 0.6.0 and found scripts that they had harmed. Two parts changed.

**The loop's own generators are no longer restored.** The contract says that a loop's variables start again, so a script may skip its own stream to the resumed step. With the restore it moved twice. Nothing at a resume tells such a script from one that does not skip, and a refusal would stop both. Sparing only those that an iterator holds was considered, but it leaves a plain `for` that skips wrong. So that part is undone: what only the script's variables lead to starts again, unless `state` names it. A loader's processes still keep all that they draw from.

**A resume makes a late generator only if the code plainly does nothing else.** Comparing the types of the holder's other attributes missed a list that is filled and a number that is set. Comparing their values would still miss work outside the holder. Never making one was the simplest, but it refuses a module that makes an unseeded generator in `forward`, or seeds it for each use, and 0.6.0 resumed both rightly. So `torch/making.py` reads the `if`. What it does not recognise costs a batch or a refusal. It is a third exception in `tests/test_no_introspection.py`.

A model that tested `making.py` (draws2/5) made a generator in Lightning's `on_validation_start`, and the resume was refused. One that only methods of evaluation name, and that one of them makes with no look at whether it is there, now counts as made anew. Those methods are known by their names, so another name still meets the refusal. Test: `test_a_generator_that_each_evaluation_makes_for_itself_need_not_be_restored`.
