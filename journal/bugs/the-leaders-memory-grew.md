# The leader's memory was still growing after 49 minutes

Ids: K42. State: open.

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

So there it is not flat: each still gains about 4 MB in ten minutes. Ended jobs' records were all kept, and may be the cause; that was not checked.
No test shows it, as it takes that hour.
