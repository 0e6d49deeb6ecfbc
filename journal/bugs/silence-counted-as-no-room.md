# A silent node, or one report, cost older checkpoints

Ids: store/2, admin/2, D2. State: fixed.

Models found these. Restarting one store node deleted kept checkpoints, as the leader summed the room of only the nodes that answered.
One worker's report of a full store deleted all of its job's older checkpoints.

The room is now an upper bound (`cluster/room.py`): a node that is silent, or just back, may have any amount. The cluster's own store goes by that alone,
so the figure also knows that a full pod stops saves. An S3 service has no such figure, and a small trial put would prove nothing of a large shard.
There most endpoints must say that they are full, and each refusal costs one checkpoint. That still rests on a worker's report.

Cost: less is thinned while a node is away. Time was not measured.

Tests: `tests/cluster/test_room.py`, `tests/controller/test_older_checkpoints.py`, `tests/storage/test_answers.py`.

A false report is K3, and is open. No check was built, as each that was considered does more harm. A trial of one shard passes where a whole checkpoint does not fit, or where only the job's key has a quota, and the job would then never get room for its newest steps. A trial of a whole checkpoint would cross the spine outside any grant. The job's own key can delete those checkpoints anyway. `test_a_false_report_of_a_full_s3_service_costs_no_checkpoint` is expected to fail.
