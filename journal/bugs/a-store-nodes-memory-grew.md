# A store node's memory grew by 200 MB in 12 minutes

State: fixed.

A model saw this under faults, with 10 MB stored. The first guess was the two pools of buffers, which may hold 208 MB between them. The memory map of a live node showed otherwise:
the pools had about 20 MB, and the heap about 150.

Each connection took 8 MB from `numpy.empty`. Once glibc has freed a large block it serves such requests from its heap, NumPy asks for huge pages there, and a store node never trimmed its heap.
So the heap kept the pages of every burst of connections. Fifty connections that had closed left 62 MB; with a mapping for each buffer they leave 6.

Every node now trims its heap, and the pools give up buffers that have been idle for a minute. The same run showed that a deleted job's empty folder stayed until a restart, which is fixed too.

What still grows for a time: a tombstone, for one to two days after each deletion; and etcd, for [about 45 minutes](the-leaders-memory-grew.md).

`benchmarks/live_soak.py` found these. Its random faults pause and cut off nodes but restart none, as a restart would hide a leak.

Tests: tests/cluster/store/test_memory.py, and `test_a_deleted_jobs_folder_goes_without_a_restart_unless_it_has_just_changed`.

## Two hours

`python -m benchmarks.live_soak --minutes 120` ran 6e820902 on three cores of a busy machine. It finished 717 of 721 jobs with no violation, and **failed its verdict** on memory.
Descriptors, files and disks were flat. These are median resident megabytes in each 20 minutes:

| | 20 | 40 | 60 | 80 | 100 | 120 |
| --- | --- | --- | --- | --- | --- | --- |
| the controller that grew most | 89 | 100 | 104 | 101 | 107 | 114 |
| the store node that grew most | 76 | 75 | 77 | 80 | 83 | 84 |

Neither rise was traced in that run.

## Looking for a leak

Two shorter soaks of e8ec4c6f each had one core, with a scale of 10,000 and a job of about 30 steps every 8 s (live replay). **Neither showed a leak.**
One ran for 30 minutes, finished 216 of 217 jobs and passed its verdict. Its controllers went from 79 to between 84 and 86 MB, and its store nodes stayed between 71 and 76.
The other ran under `tracemalloc`, until that overloaded its core after about 19 minutes.

| what grew | by | it is bounded by |
| --- | --- | --- |
| a store node's tombstones and log of changes | 0.37 MB in 20 minutes. No other line's allocations grew steadily | two days, and 100,000 changes |
| a store node's resident memory, from one minute to the next | up to 10 MB either way, while `malloc` had 20 to 22 MB in use | probably its pools of buffers |
| a leader's tuner and records | 10 MB resident in two minutes, as the running jobs rose from about 5 to over 15 | the running jobs |
| free memory that glibc holds in a controller | from 3 to between 5 and 6 MB, and to 13 in that backlog | the largest burst |
| a controller's garbage in cycles, mostly closed transports | 1 to 3 MB after 16 minutes, by a forced collection | the next collection |

Under `collect_seldom`, a quiet controller collects its youngest objects every few minutes, and made no full collection in 30. A periodic one would free those few megabytes, but would pause a large leader, so none was added.
A backlog on a busy machine could explain the 25 MB, but that is a guess. The two hours were not run again, so their failure stands.
