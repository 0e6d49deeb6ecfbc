# A shared step lost updates of tied tensors, and blended ranks' writes

Ids: workers/2, workers/6, session/4. State: fixed.

Models found it from outside. With `head.weight = nn.Parameter(embedding.weight)`, two workers of a machine ended at a loss of 7.96, for PyTorch's 5.20. A write by one rank alone ended half in the weights, with no error.
The same held for tied moments or counts, and for a gradient, moment or rate that differed by rank.

Each worker steps its shard from its own old values into a new copy. That equals a step in place only if the tensors are apart, and equal on all workers. Nothing checked the first, and the second was checked before the script's block.

Now the workers first tell each other which of weights, state and gradients may have been written. Each hashes those and its groups' options, and looks for overlap. If anything differs or overlaps, all step the whole model, and the next vote finds any difference.

Cost: one more exchange of notes in each shared step, and in a `Session` a hash of the gradient. Its time was not measured.

Tests: `tests/pytorch/test_shared_premises.py`.
