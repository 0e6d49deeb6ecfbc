# A launch that stands by ends with its lead

Ids: record2/6. State: open.

A model saw this as a tester, and another repeated it in virtual time. A launch has saved its step for a second one, and waits to see whether that trains. If its lead is killed then, or a rank is replaced, it ends. Should the second launch
fail too, nothing trains until the job is launched again. No step is lost.

Only the lead knows that its launch stands by, so an heir is turned away like any old lead. No fix was tried.

Expected to fail: `test_a_launch_that_stands_by_outlasts_its_lead`.
