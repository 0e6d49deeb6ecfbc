# `state` on one rank hung the job

Ids: none. State: fixed. A model found it, trying replacements from an edited script.

**How it showed.** A script that passed `state` on only some ranks hung in its first steps. 0.5.0 ran and resumed one that passed it on rank 0. A job also hung if a replacement had dropped its `state`.

**Cause.** Ranks with `state` meet at a barrier before they apply a step. Each went by its own script, so some never came.

**Fix.** The lead says in each `Start` whether the job has `state`. Its followers remember that, so an heir with none does not train on without the rank that has it.

**Cost.** One byte in `Start`.

**Test.** `test_one_rank_alone_may_pass_state_and_the_others_do_not_go_on_without_it`.
