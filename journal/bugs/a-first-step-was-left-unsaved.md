# A worker was let go with a first step unsaved

Ids: none. State: open.

A model found it with the explorer. Of seeds 600000 to 600999, chosen beforehand, 600499 gave "rank 1 was let go with step 1 not saved". No other broke a rule.

Whether the product or the judge is wrong is not known. No fix was tried.

Test: `test_no_signalled_worker_is_let_go_with_its_first_step_unsaved` is expected to fail, though not strictly, as any change to the workers gives a seed another schedule.
