# A stash is seen only on its machine

Ids: K5. State: open.

A model found it, reading the journal. A step that the store could not take is on the workers' disks alone. A launch on other machines, `export` and `fork` go by the last checkpoint.

No process is left on those machines that could upload it later, so a fix needs a new command or a daemon. A launch on any one of them, or `COTUNE_STASH` on a shared file system, does find it.

Test, expected to fail: `test_a_launch_on_other_machines_goes_on_from_a_stashed_step`.
