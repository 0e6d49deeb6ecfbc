# A divergence withdrew a saved version

Ids: K32. State: fixed.

A model found it by holding docs/promises.md against the brief. Every saved version is to run, and a setting that is known to be bad is not to be tried again. But a version that was pending when its job diverged at that setting was withdrawn, and never ran. So was one whose setting a relaunch's options forbade.

This file once said that no design keeps both. That took every round to train. Such a version now gets a generation of its own, whose configuration says `why_empty`. The workers take up the state, commit one round with no gradient under that version's stamp, and log it. The lead reports the commit and asks for the next generation, which gets a new version at the same step. If the report is lost with its lead, the empty round runs again.

| option | why not |
| --- | --- |
| train one step and undo it | it runs a forbidden batch through the script, and needs a second way back |
| let a diverged job run on until the version has run, as 0.4.0 did | it wastes steps, and fails if the workers are lost. It is deleted |
| switch versions within the generation | the next cannot be saved until this one has committed, so a round would wait for the controller |

The cost is one more roll call and ledger write. The state stays in memory.

`cotune check` now excuses no skipped version. It wants the empty round in a worker's log, with the weights that the generation began with, and lets a round be empty only if the ledger said so. A ledger and a history with a withdrawal, made by 0.4.0, were opened: the job went on, and the check named the withdrawal as its only breach. The audit's clients cannot see an empty round, so it accepts one only where they saw that setting fail.

Tests: `test_a_version_that_is_pending_at_a_divergence_runs_and_the_bad_setting_does_not`, `test_a_pending_version_runs_and_trains_unless_the_relaunch_forbids_it`, `test_the_check_wants_the_empty_round_and_wants_it_empty`, `test_the_check_names_a_withdrawal_in_an_old_history`, and tests/lab/explorer/test_empty_rounds.py.
