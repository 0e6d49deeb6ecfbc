# Lightning's own `zero_grad` was refused in an uneven step

State: fixed before any release.

A model found it by running the suite. The new refusal of `zero_grad` between a step's passes also caught Lightning's own call. Lightning makes that by the batch's number, which is out of phase after a worker has had more or fewer batches than its share. The loop now leaves that call out inside a step.

Tests: `test_on_two_workers_unevenly_and_resumed` and `test_on_two_workers_through_a_change` in `tests/pytorch/test_lightning.py`.
