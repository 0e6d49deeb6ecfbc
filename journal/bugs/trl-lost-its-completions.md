# A relaunch or an abort lost TRL's completions

State: fixed, but for what the end says.

A model found it, testing from outside. With `num_iterations=2`, `RLOOTrainer` was signalled between two uses of one set of completions. Its relaunch ended 5.6e-2 from an unbroken run, with no error.
`GRPOTrainer` has the same code, and `steps_per_generation` has the same effect.

The trainer keeps those completions, and its count of passes, in plain attributes. No checkpoint held them, so it generated anew from later weights. An aborted step also left the count ahead of the data.

If completions can outlast a step, the ranks now gather them once as they are made (`transformers/completions.py`). They and the count are then a `shared` object, which is saved, and taken back at an abort.
A rank's own part was no place for them: it has 256 KiB.

With other workers or another batch, and from a checkpoint of 0.5.0, the trainer generates anew, as after its own resume.

Cost: for such a trainer only, one more gather for each generation, and a copy of all ranks' completions before each step. It was not measured.

Test: `test_completions_outlast_an_abort_and_a_relaunch`. It runs RLOO; GRPO was only read.
