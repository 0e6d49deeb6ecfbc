# A StatefulDataLoader's collate function was replaced

Ids: draws/3. State: fixed.

A model found it from outside: an evaluation's loader that was given `loader.collate_fn` crashed while the job ran.

The job's hooks stayed in `collate_fn` and `worker_init_fn` for the whole run. They are now there only while the job opens the loader, whose iterator keeps them. The cost: processes that the script itself opens first, as by asking for `state_dict` before the loop, have no hooks, as in 0.6.0.

Tests: `test_its_collate_function_stays_the_scripts_while_the_job_runs` in `tests/pytorch/test_torchdata.py`.
