# SIGTERM to one node soon after `up` stopped all six

Ids: operator/11. State: fixed.

A model found this as a tester. A node that is told to stop ends with status 0, and in the first 30 s the launcher took any such end
for a failure to start. Only a status above 0 now counts. No cost.

Test: tests/cluster/test_launcher.py.
