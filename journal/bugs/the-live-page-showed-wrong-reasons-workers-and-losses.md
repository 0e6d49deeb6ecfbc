# The live page showed wrong reasons, workers and losses

Ids: pages/6, pages/7, pages/8, N16. State: fixed.

A model found these in a browser. A restart was listed under the last decision's reason, which the ledger carries on; it now reads as a restart. A lost worker read as healed when the job trained on without it; that is now "not known" until
it rejoins, and the count is of the workers launched. A job whose loss was NaN showed its last healthy losses as recent; only the last steps' now count.

With a password in the address, picking a job did nothing: `location` drops the password, and `pushState` refuses an address that differs in it. The top figures counted only live jobs, and now name failed ones. A refresh replaced the
element that had the focus, and now hands the focus to its successor. The filter ignores spaces around it, and says when nothing matches.

Tests: `tests/controller/test_live_page.py`, `test_a_restart_is_not_listed_under_the_last_decisions_reason`, `test_a_worker_is_not_known_to_be_back_because_the_job_trains_on`, `test_a_job_whose_last_steps_have_no_loss_shows_no_recent_one`.
