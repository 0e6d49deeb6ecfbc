# A divergence withdraws a saved version

Ids: K32. State: open; two of the brief's demands conflict here.

A model found it by holding docs/promises.md against the brief. Every saved version is to run, and a setting that is known to be bad is not to be tried again. But a version that is pending when its job diverges at that version's setting is withdrawn, and never runs.

No design keeps both. Let a version that only changes the grant be saved for step 100. The job diverges at step 97, and its workers are killed. The next round that it runs is either under that version, and so at the bad setting, or not, and the version is skipped. Saving such versions later or sooner only moves the window, as a job can diverge at any step.

What can be done is done. No version keeps the setting of a job that is known to be unhealthy. A diverged job that is alive runs on for a few steps, until its pending version has run. So only a version that is in flight, or whose workers are lost, is withdrawn. The ledger names it before any worker has used it, and `cotune check` asks for the divergence in the workers' own logs.

The other choice was to run the version for one step and undo that. It keeps the letter of one promise, breaks the other, and costs a second restart. It was not built.

Expected to fail: `test_a_version_that_is_pending_at_a_divergence_runs_and_the_bad_setting_does_not`.
