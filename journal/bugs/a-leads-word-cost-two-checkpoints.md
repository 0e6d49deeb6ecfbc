# After a restore, a lead's word cost two checkpoints

Ids: admin/5. State: fixed.

A model found it as a tester. A job that read `ledger-behind` was cancelled before the stores were back. Once they were, two of its
three checkpoints were deleted.

The ledger took up the lead's entry, which names only the last checkpoint. That record outranked the store's, so the others were collected.

Such a record now says that it may lack earlier ones, and takes them from the store's copy. It costs one optional field.

Test: `test_a_job_that_its_lead_vouches_for_keeps_its_earlier_checkpoints`, in tests/controller/test_lives.py.
