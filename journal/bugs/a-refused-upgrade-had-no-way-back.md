# A refused upgrade had no way back

Ids: operator3/3. State: fixed.

A model found it, testing from outside. The store nodes refused the move from 0.4.0 for lack of room, and changed nothing. But the new leader rewrote a job's account meanwhile, and each replica of 0.4.0 then exited as it was elected.

A replica that starts on an earlier release's disk now marks that, and does not lead until a store node says that the move has begun or is done. If no store node answers for 30 s it goes on, since an upgrade from 0.5.0 must not wait for a store that is down. Once one has refused, it waits through any silence (store3/3).

Cost: there is no leader while an upgrade is refused. Under 0.5.0's store nodes the wait is one request.

Test: tests/cluster/test_upgrading.py, which failed before.
