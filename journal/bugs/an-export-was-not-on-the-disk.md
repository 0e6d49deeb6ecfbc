# `export` returned before anything was on the disk

Ids: ops/3. State: fixed.

A model found this as a tester: a power cut 8 s after an export left its files empty, and the job had been deleted meanwhile.

The files were written and renamed with no `fsync`. They are now synced before the rename, and the folders above after it. An
export takes that much longer.

Three leads of the same tester are closed with it. A new cluster's file is synced. `up` makes no new secret beside disks that were
written under a lost one. And `restore` outranks the stopped replicas of its own machine whatever the clock says; for a stopped
one elsewhere it still goes by the clock.

Tests: tests/cluster/test_durability.py.
