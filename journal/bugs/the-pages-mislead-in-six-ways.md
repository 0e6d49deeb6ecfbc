# The live page and the report mislead in six ways

Ids: none. State: open.

A model saw each of these in a browser. The tests are expected failures, in `tests/history/test_misleading_pages.py` but for the fourth, which is in `tests/pytorch/test_own_history.py`.

| how it shows | cause | test |
| --- | --- | --- |
| The live page shows `cotune terms` as a fault, "waited for a worker to join" | Its generation has the cause `rejoined` | `test_the_live_page_does_not_take_a_change_of_terms_for_a_late_worker` |
| It has no fault for a job whose script has raised, until the relaunch | Not traced | `test_the_live_page_has_a_fault_for_a_job_whose_script_has_raised` |
| Older decisions vanish with no note | They are read from the ledger, which keeps 64 entries of a job | `test_the_live_page_keeps_a_decision_that_checkpoints_have_pushed_out_or_says_so` |
| The report of a healthy job's `COTUNE_HISTORY` has false alarms | Checks that need the ledger's entries are run without them | `test_the_report_of_a_healthy_job_has_no_alarm` |
| A simulated job with only `max_steps` is shown with a loss and a target | The simulator makes up a curve for it | `test_a_simulated_job_with_only_a_budget_is_shown_with_no_loss_or_target` |
| "Last to finish" stands beside unfinished jobs, and a pause that healed after the history's end reads "never" | The history's end is taken for the run's | `test_no_job_is_the_last_to_finish_while_another_is_unfinished`, `test_a_pause_that_outlasts_the_history_is_not_said_never_to_have_healed` |

Three parts have no test: the loss of all workers reads as that of one, a job's own history counts three restarts for one, and the live chart's newest steps are less smoothed.
