# A save hook that drew random numbers changed training

Ids: clients3/6. State: fixed for the global generators. A model found it while it tested the fix for a step that is given up.

That fix calls Lightning's `on_save_checkpoint` after each step, where the stock trainer does not. A hook that drew a preview then moved the next step's dropout, and the weights left the stock trainer's.

The job now puts the global generators back after each of its own calls. A generator that the module holds is not put back.

Test: `test_the_jobs_own_calls_of_a_save_hook_leave_the_generators_alone` in `tests/pytorch/test_trainers_aborts.py`.
