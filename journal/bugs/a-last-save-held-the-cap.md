# A job's last save kept new jobs from starting

State: fixed.

A model saw two jobs wait 135 s under a `fleet_cap`, while a third uploaded its last checkpoint. A cut frees nothing until a round has committed under it, and that job had no round left.
If it also had a version pending, no cut could even be written.

A new generation is as good a proof as a round. The leader now tells a lead that others wait for its cut. If that lasts 10 s during its last save, the lead regroups, and the
generation's ceiling is lowered to the job's share. A signal's save is never slowed in this way.

The upload then begins again. Carrying it over was tried, and dropped: a last snapshot may be a view of the script's own tensors, which a new generation is free to touch.

Tests: `test_a_job_with_no_round_left_makes_way_once_by_a_generation`, `test_a_job_that_makes_way_during_its_last_save_still_ends_well`.
