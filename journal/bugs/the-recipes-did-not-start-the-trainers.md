# The recipes did not start the trainers

Ids: K25. State: fixed.

Models found these, by setting the recipes' variables by hand, and in a run under Slurm. Hugging Face reads none of Slurm's variables, and under the Kubernetes manifest each Lightning process took itself for rank 0.
With a ticket, both now fill in what torchrun would have set. The tests set the variables too: no scheduler has run the trainers.

A job that had saved on SIGTERM read `failed` until it was requeued. It now reads `stopped`, if its lead has exited and its last step is in a checkpoint. The ledger holds what it did before.

The manifest now keeps the stash on the node. A Lightning rank that a signal ends there exits with 143, as with 0 it would not be started again.

Cost: `status` has one more state, for which the alert on failed jobs does not fire.

Tests: `tests/pytorch/test_trainer_recipes.py`, `test_a_job_whose_lead_has_exited_has_failed_only_if_a_step_is_lost`.
