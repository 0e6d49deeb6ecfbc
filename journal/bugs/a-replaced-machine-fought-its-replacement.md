# A replaced machine came back and fought its replacement

Ids: vault/5, ops/5. State: fixed.

Models found these as testers. Two replicas put each other out of the ledger without end, and the stores wrote to the old machine and
never to the new one.

A node's identity comes from its number, and nothing compared its address with the one in the others' cluster files.

Reports now carry those addresses. A node gives way if most of the others name another address, and the node there runs. A disk that
all the others once knew at its address does not even start. It costs a round of reports at each start, of 1 s at most, and one every 3 s.
An old machine that still runs an earlier release does not give way.

Tests: tests/cluster/test_places.py.
