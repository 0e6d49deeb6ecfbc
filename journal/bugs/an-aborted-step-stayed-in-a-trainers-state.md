# An aborted step stayed in a trainer's state

Ids: clients/4, clients/5. State: fixed.

A model found them from outside. After one SIGTERM in a pass, a Lightning module that kept a count by `on_save_checkpoint` had 128 samples for 120. A Hugging Face callback's `ExportableState` had 16 annealing steps for 15, and GRPO's `TrainerState` too many tokens.

What was saved was read from the live objects, and what was taken back was a shorter list. Under Hugging Face one list is now noted before each step. A save reads it, and an abort puts it back. Under Lightning, a script that has both `on_save_checkpoint` and `on_load_checkpoint` has Lightning's checkpoint made after each step, without a copy of the weights or the moments. A save uses that, and an abort hands it to `on_load_checkpoint`. It is made on all ranks before they ask for the next step, as the hook may meet the others.

Copying the module's attributes would have called no hook. But that is a search, which misses a count in a nested object or a closure.

In one run on one worker, the list cost Hugging Face 0.05 ms of a 16 ms step. Under Lightning only a script with both hooks pays: 0.7 ms of 5.3 with four tensors, and 3.9 ms of 16 with 204, besides its own hook and a copy of what that adds.

Test: `test_a_step_that_is_given_up_counts_once` in `tests/pytorch/test_trainers_aborts.py`.
