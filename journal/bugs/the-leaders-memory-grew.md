# The leader's memory was still growing after 49 minutes

Ids: K42, later K14. State: open.

A model saw this in a run of 400 jobs: the leader and its etcd went from 453 to 494 MB in 40 minutes, mostly in Python. Several changes
before 86c6fda were aimed at it, and the run was not repeated.

We measured only the controller's own objects, in one process with no sockets: 900 short jobs under the `joint` policy, five at a time.
From the 150th on, each ended job added one object of about 1.05 kB. That is its archived record, which `ended_jobs_kept` bounds.
Nothing else there grew.

Then `benchmarks/control_plane.py --jobs 120 --pods 6 --minutes 60 --faults 0` ran real replicas and stores, on two cores. It made 216 steps a second, and 736 jobs
ended. The leader's mean resident megabytes, in each ten minutes:

| | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| Python | 200 | 202 | 201 | 200 | 203 | 199 |
| its etcd | 70 | 108 | 126 | 133 | 137 | 137 |

So Python was flat, and etcd, on every replica alike, took 45 minutes to level off. Open files stayed under 170.

The same with `--jobs 400 --pods 20`, on six cores, [once they could all start](reports-starved-behind-other-work.md):

| | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| Python | 249 | 260 | 264 | 269 | 273 | 276 |
| its etcd | 107 | 189 | 226 | 234 | 237 | 241 |

So there it is not flat: each still gains about 4 MB in ten minutes. Two more runs looked for what grows.

The controller alone ran 40 of that benchmark's jobs at a time for 50 minutes of virtual time. From the twentieth minute, its jobs held 5.1 MB and the policy 2.4, and neither grew.
Only the archive did, by 2.5 kB for each ended job. At the 60 jobs a minute that 400 would end, that is 0.15 MB of the 0.4.

Then a real leader ran under `tracemalloc` while 334 short jobs ended. Besides the archive, it gained 1 kB of certificates a job, in a cache of 1,024. It also held about 10 kB for each job whose record it
could not yet file, as the benchmark makes buckets late. With 400 jobs [that queue was starved](retries-kept-launches-waiting.md), which may be the rest. The hour was not run again, as three cores cannot carry it.

Last, a real cluster ended 7,335 jobs of three steps in 12 minutes, 60 at a time. Each left 1.6 kB in the ledger. The leader grew by 3.5 kB a job over the first 4,000, and by 6.5 kB over all of them.
The difference came in one jump of 20 MB, which was not traced. A backlog of records to file would explain it, and launches then all went ahead of those; a quarter of the collectors now keep to the order.
The archive's totals are one running sum, where each status used to add up a kept copy of every job's.

A later search for a leak ran two replicas on real sockets under `tracemalloc`, with a ledger in memory and no store. Over the second 200 of 400 jobs, each left 1.2 kB, nearly all of it its archived record.
With `ended_jobs_kept = 5` each left 0.14 kB, of which the largest part was its name's hash, in a list of at most 4,096. So no leak was found.

To hold nothing, the leader would have to read the archive on demand, and the ledger's checksum would have to leave it out. That was not built: an ended job also keeps a checkpoint, so the store fills long before the leader does.

The summaries stay. Ended jobs are kept by default, the leader holds the whole ledger, and `ended_jobs_kept` ends the growth.

Tests: `test_an_ended_job_leaves_only_its_summary`, and `test_the_leader_stops_growing`, which is expected to fail without `ended_jobs_kept`.
