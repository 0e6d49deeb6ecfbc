# The check of a dataset dropped the script's file locks

Ids: habits/2. State: fixed. A model found it, trying faults that other projects have reported.

A job samples each file that its dataset names. Closing any descriptor of a file drops all of a process's POSIX locks on it. Another reader of a SQLite database then deleted its log, and 50 of 60 committed rows were lost.

Another process now reads those bytes. The digests are as before. Reading through a descriptor that the script has open would race with its threads, never closing the file would keep deleted ones on the disk, and a thread with its own table of descriptors needs `unshare`, which containers often forbid.

Cost: one short Python process for each such file, as the job is made.

Test: `tests/pytorch/test_scripts_locks.py`.
