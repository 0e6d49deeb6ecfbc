# A cancelled task ran on

Ids: none. State: fixed.

A model found it from a test of the ledger that hung once for four minutes, while its three replicas served. That test's only wait with no limit is for a watch that it has cancelled.

On Python 3.11, `asyncio.wait_for` returns its result and drops the cancellation if both come in one turn of the loop. A task that waits so in a loop then never ends, and whoever stops it
hangs. The ledger's watch did, and thirteen other places in workers, supervisors and the leader used the same call.

All now use `asyncio.timeout`, and ruff forbids the other outside the tests. That costs nothing. The hang itself was not seen again, so that this was its cause is an inference.

Test: tests/storage/test_watch.py.
