# A dataset of several lazy parts was refused

Ids: draws/8. State: fixed.

A model found it from outside: a `ConcatDataset` whose 16 parts each open a file and make a generator at first use could not resume. 0.6.0 resumed it exactly.

The one batch that a resume loads to run such code reaches only some parts. It now also loads the first sample of each part that lacks a saved generator. A part that was opened too soon is put back as it was, with its short lists and dicts, so that its set-up does not count twice. A single dataset that makes one generator for each class or shard is still refused.

Tests: `test_each_part_of_a_dataset_sets_itself_up_once` in `tests/pytorch/test_hidden_generators.py`.
