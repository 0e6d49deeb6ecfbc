# An optimizer counts an aborted step twice

Ids: none. State: open.

A model found it by restoring a check that a rewritten test had lost. One streaming pod updates for step 5, the step is aborted, and the job starts again from that pod's state. After step 5 AdamW's own count reads 6, whether or not the pods had settled. From the other pod's state it reads 5. Before, the test asked for 5 from either, with no settling.

The likely cause: the samples that the other pod had not used are now trained on, and that takes a second update of an optimizer that has made one for this step. So its moments and its bias correction are one step ahead. What that does to the loss was not measured.

Expected to fail: `test_adamw_counts_an_aborted_step_once`, from the pod that had updated.
