# An optimizer counted an aborted step twice

Ids: none. State: fixed.

A model found it by restoring a check that a rewritten test had lost. One streaming pod updated for step 5, the step was aborted, and the job started again from that pod's state. After step 5 AdamW's own count read 6.
Under momentum, most of that batch's pull was counted twice.

A settling or a save took the aborted update out of the weights, but not out of the optimizer's state, and the step was then done anew. A streaming worker now copies that state before each update. The copy is what is saved
until the step lands, and what a settling goes back to. A worker that joins the pod gets both.

Cost: one more copy of the optimizer's state in memory, and a pass over it in each streamed step. The time was not measured.

Tests: `test_adamw_counts_an_aborted_step_once`, `test_settling_takes_an_aborted_update_out_of_the_momentum`.
