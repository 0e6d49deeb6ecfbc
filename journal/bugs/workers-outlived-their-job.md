# Workers outlived their job, or could not find it

Ids: crew/12, K38, K39. State: fixed.

A model found crew/12, testing from outside; the others were limits in the documents. A worker that woke after its job had failed waited for ever.
A process that had never been in the job waited half an hour after its end, and could not join while rank 0 was away.

A lead took no failed ending for the job's end, as the controller also writes one for a lead that has merely exited. A new process knew only
rank 0's address, and never spoke to the controller.

An ending that the controller presumes is now marked so, and any other ends the workers that it finds. A new process that is alone asks the ledger
(`membership/inquiry.py`), which gives it the crew's doors, or the job's end.

Cost: when a job that has finished is launched again, a rank that is alone for a minute gives up. One that starts after a failure still
waits 30 minutes, as that is how a relaunch looks.

Tests: `tests/lab/explorer/test_ways_out.py`, `tests/controller/test_refusals.py`.
