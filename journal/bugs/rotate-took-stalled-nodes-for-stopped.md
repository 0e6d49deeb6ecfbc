# `rotate` took stalled nodes for stopped

Ids: vault/10. State: fixed.

A model found this as a tester, by pausing the nodes while `rotate` ran. They went on with the old secret, so old tickets worked
and the operator was locked out.

Any node that did not answer in time counted as stopped. Now a node is stopped only if its lock on this machine is free and its
host refuses the connection.

A machine that is off looks like one that is stalled, so it now has to be named, with `--without`.

Tests: `test_a_stalled_node_is_not_taken_for_stopped`, in tests/cluster/test_revoking.py.
