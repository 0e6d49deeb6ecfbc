# A stash is seen only on its machine

Ids: K5. State: open.

A model found it, reading the journal. A step that the store could not take is on the workers' disks alone. A launch on other machines, `export` and `fork` go by the last checkpoint.

No process is left on those machines that could upload it later, so a fix needs a new command or a daemon. A launch on any one of them, or `COTUNE_STASH` on a shared file system, does find it.

A step is also only stashed if the store is in reach and no leader is, though 0.3.0 promised otherwise. Only the ledger can acknowledge it, and a save needs a generation and a grant. Uploading it
regardless would leave a snapshot that no launch may trust, as those that diverged look the same. A prototype did mirror the stash to the store. A launch with an empty stash folder then resumed at step 6 if the
store had taken the mirror, and at step 1 if all uploads hung, where nothing can help. It was not kept: its transfers passed outside the grant, nothing deleted its copies, and every launch had to list the store.

Three other causes of a needless stash are mended: [a lead's error and a short
failover](four-schedules-in-a-thousand-breached.md), and [a rank that was still fetching](a-save-waited-for-a-rank-that-had-nothing.md).

Tests, expected to fail: `test_a_launch_on_other_machines_goes_on_from_a_stashed_step`, `test_a_step_is_not_only_stashed_while_the_store_is_in_reach`.
