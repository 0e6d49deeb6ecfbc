# The live page showed wrong reasons, workers and losses

Ids: pages/6, pages/7, pages/8. State: fixed.

A model found these in a browser. A restart was listed under the last decision's reason, which the ledger carries on; it now reads as a restart. A lost worker read as healed when the job trained on without it; that is now "not known" until
it rejoins, and the count is of the workers launched. A job whose loss was NaN showed its last healthy losses as recent; only the last steps' now count.

Tests: `test_a_restart_is_not_listed_under_the_last_decisions_reason`, `test_a_worker_is_not_known_to_be_back_because_the_job_trains_on`, `test_a_job_whose_last_steps_have_no_loss_shows_no_recent_one`.
