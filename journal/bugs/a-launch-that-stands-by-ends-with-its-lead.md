# A launch that stands by ends with its lead

Ids: record2/6. State: fixed.

A model saw this as a tester, and another repeated it in virtual time. A launch has saved its step for a second one, and waits to see whether that trains. If its lead was killed then, or a rank was replaced, it ended.
Only the lead knew that its launch stood by.

All workers are now told, and say so to any later lead. A replacement is taken in once the other launch is known to look for rank 0 elsewhere. If both look in one place, a new process may be the other's, so the first still gives way.

Tests: `test_a_launch_that_stands_by_outlasts_its_lead` and `test_a_launch_that_stands_by_takes_a_replacement`, in virtual time.
