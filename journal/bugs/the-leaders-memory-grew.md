# The leader's memory was still growing after 49 minutes

Ids: K42. State: open.

A model saw this in a run of 400 jobs: the leader and its etcd went from 453 to 494 MB in 40 minutes, mostly in Python. Several changes
before 86c6fda were aimed at it, and the run was not repeated.

We measured only the controller's own objects, in one process with no sockets: 900 short jobs under the `joint` policy, five at a time.
From the 150th on, each ended job added one object of about 1.05 kB. That is its archived record, which `ended_jobs_kept` bounds.
Nothing else there grew.

That says nothing of the connections, the collector, the allocator or etcd. So it stays open until
`benchmarks/control_plane.py --jobs 400 --pods 20 --minutes 60 --faults 3` has been run again, which needs six cores for an hour.
No test shows it, as we could not reproduce it.
