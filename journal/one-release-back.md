# Talk only to the previous release

Each release had kept a little code for the peers of all before it, and two known bugs concerned only those of 0.5.0. Now a release works with the one before it, as etcd does.
Stored data is another matter, and still opens from every release.

0.5.0 and 0.5.1 both print 0.5.0, and both greet with protocol version 4. That number cannot be raised, as 0.5.1 refuses any other. So the greeting has gained a last field, the release,
which 0.5.1 ignores. The next release need only raise `PREVIOUS` in core/releases.py, and delete the three checks below.

| peer | what 0.5.1 always sends, and 0.5.0 never | who refuses it |
| --- | --- | --- |
| a lead | `names_its_pod` in a request; a fifteenth signal in a measurement | the leader, at the job's launch or its next step |
| a supervisor | `is_unmoved` in its report | whoever asks, so `status` names it. It cannot be overridden, as it is alive |
| a store node | `fails_writes` in its news | its peers, which count it as absent |

A store node still takes an old worker's uploads, which can only save steps.

| other option | why not |
| --- | --- |
| go by the package's version | both say 0.5.0 |
| refuse a lead by its heartbeat, as for 0.4.0 | the two send the same |
| refuse only at a launch | a running job of 0.5.0 would go on with no booking for uploads that leave its pod |

Gone: `names_its_pod` and its booking, the check for 0.4.0's heartbeat, overrides told beside the list of members, and a second round of calls before a trade of revocations.

Cost: while a leader of 0.5.1 still leads, it takes a one-pod job whose record a newer one has written for one of 0.5.0, and books its pod's link. That may lower grants until it is upgraded.

`benchmarks/upgrade.py` upgrades a live cluster under the old release's jobs.
It passed from 0.5.1 to 77948182 in both orders: no job restarted, each saved after every node, and each resumed under the new release at the step where it had stopped.
With real nodes and workers of 0.5.0, `status` named the old nodes, and the refused job stopped after step 223 and resumed at 224.
