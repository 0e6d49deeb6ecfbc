# Streaming used memory that the script had moved, or kept

Ids: stream/3, loops/2. State: fixed.

Models found both, testing from outside. A script that handed its model to another process died of a corrupt heap. An optimizer that kept `p.data` from its first
streamed step later moved nothing, and the job ended `finished` at four times DDP's loss.

The agreed weights lived in the parameters' memory, whose addresses the coder kept, and each step pointed the parameters at the pod's own. PyTorch moves a storage
in place to share it, and a view follows no pointing. Both sets now live in memory that the script cannot reach, and are copied into the parameters. A view from before the job
is now right inside a step too, so a job that writes through one streams on.

The same mistake was in the gradients, under a sum as well: `model.share_memory()` moved the storage of every `.grad` away from the array that the exchange fills. The views
that are lent now have a storage of their own, which is checked at each step.

Cost: three fp32 copies of the weights in place of one (the third is for [aborted updates](streamed-samples-counted-twice-or-never.md)), and four passes over them in each streamed step.
An emulated step of 17M weights took 183 and 215 ms, against 166 and 184 before, on a busy machine.

Tests: `tests/pytorch/test_pod_weights.py`.
