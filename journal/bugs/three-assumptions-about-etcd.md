# Three assumptions about etcd were unchecked

Ids: D4. State: two bugs fixed, one assumption checked, and one limit stated. A model found them by reading.

## The quota's alarm

Past its quota of 8 GiB, etcd refuses every put until an alarm is disarmed, and nothing did that. We raised the alarm through etcd's API. It outlasted a cold restart, after which the replicas never all served again.
Taking the seat is a put, so no leader could have deleted anything either.

There is now no quota, as a full disk already reads `failing`. A seed disarms any alarm in its copy. Nothing defragments: the file uses its free pages again.

Cost: only its disk bounds the ledger. Test: `test_etcd_has_no_quota_and_an_earlier_ones_alarm_ends_at_a_restart`.

## The election timeout

etcd advises ten round trips, and ours is 500 ms. Three real replicas, in network namespaces, wrote through a delay line, and etcd's leader was killed and started again. Each figure is one kill; up to three clusters shared three cores.

| round trip, ms | longest gap between writes, s | rejoined in, s |
| --- | --- | --- |
| 0 | 1.3 | 4 |
| 70 | 1.0 | 7 |
| 150 | 1.3 | 10 |
| 200 | 8.6, 1.7 | 10, 14 |
| 300, before the fix | over 14, 11.0, 8.4 | not in 25, three times |
| 300 | 9.8, 16.5 | 15, 19 |
| 450 | 10.3, 19.5 | 26, 24 |
| 600, before the fix | over 14, twice | not in 25 |

No delay deposed a live leader. But from 300 ms no replica could rejoin, and that was our own timeout: a report had 1 s, and takes about four round trips. A replica that waits for a missing one, or has no quorum, now allows 3 s.

The election timeout stays. It did split the vote, for 7 or 8 s, in two of the six kills at 300 and 450 ms whose terms were watched. But with 1,000 or 1,500 ms the gaps at 300 ms were no shorter: 12.9, 7.2, 8.6 and over 14 s.
Those would slow every loss of etcd's leader on a quick network, and no saved write depends on a timeout.

Cost: an override of a silent replica can take 2 s longer to be heeded. Test: `test_a_replica_behind_a_slow_spine_is_not_missing`.

## The database alone as a copy

etcd promises durability only of its log. With `backend-batch-limit=1`, `storeTxnWrite.End` commits the database while it holds the lock on the revision. That was read in 3.4.16, and in the release branches of 3.5 and 3.6.

`test_a_members_database_alone_has_each_revision_that_it_reports` freezes each member as it reports a revision, and reads its file. It fails without that flag, and uses whichever series is on `PATH`.
It passes on 3.4.16 and Debian's 3.4.23. No 3.5 or 3.6 was at hand. It shows the write, and not the sync.
