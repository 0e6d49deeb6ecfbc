# A lossy setting's NaN at a job's end failed every launch

State: fixed.

A model found it, in [a run of the audit](the-audit-excused-any-pause.md#every-run). A trial's NaN met the job's end, and the job failed unsaved. Six relaunches opened at lossy settings, and failed alike.

A divergence took four bad steps in a row. A job that ended sooner was refused its save, but no setting was blamed, so the controller learned nothing.

Weights that are in doubt at the end now count as a divergence, if any setting but the owner's had a part in the bad steps or the one before them. The job goes back, and the tuner bars that setting. At the owner's own setting it fails as before.

Cost: a job whose own data spoils its last steps goes back before it fails. That was not timed.

Test: `test_a_lossy_settings_nan_at_the_jobs_end_sends_it_back_to_another`.
