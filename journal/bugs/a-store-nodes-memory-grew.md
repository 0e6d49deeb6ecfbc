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

Neither rise was traced.
