# A relaunch ran the old launch's setting, or skipped a saved version

Ids: job/15, grants/17, K31, record/7, K51. State: fixed. Of K51, this covers the checks of skips and of warrants.

Models found these as testers, by pre-empting jobs and launching them again. With a version pending, the relaunch trained at the old bits
and batch, against its own `pin` and `accumulation`. On a capped link, where others had taken the room, the version was dropped
unrun, and the ledger said `failed`. A plain pre-emption often left one pending, as the generation that only saves got a new version.

The cause: a pending version went round the rules that bind every other, and its grant could only be run whole or dropped.

Now `JobSpec.permits` says what a launch may run, and both the controller and the lead ask it. A pending version that fails it is
withdrawn: the `generation` entry names it in `withdrawn`, and its reason says why. Any other runs, under a lower ceiling if the room is
gone. A saving generation gets no new version, and a restart keeps its grant. A lead refuses a forbidden setting. `cotune check` now looks
for every skipped version, excuses none for a job's end, and takes neither "pending" nor a finite job's "evidence" for a warrant.

The cost: optional fields in entries, requests and histories. A version's ceiling may now fall at a `generation` entry. `cotune check`
still judges rates by a version's first ceiling, so it is lenient for the steps that run under such a one.

Tests: tests/controller/core/test_gate.py.

The store has since been [replaced](../a-store-of-our-own.md), and its tests are now in tests/cluster/store.
