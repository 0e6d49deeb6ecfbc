# The tuner stays at slow settings, and its advice misleads

Ids: tuner/1 to tuner/8, as numbered at 0.6.0. State: open.

A model found each of these from outside, on a live cluster. No fix has landed. The tests are expected failures on the tuner's own code or in the simulator: 1 to 5 in `tests/tuning/test_stuck_settings.py`, and the rest in `tests/lab/scenario/test_misleading_advice.py`.

| how it showed | cause | test |
| --- | --- | --- |
| 1: a job that had diverged for its rate stayed at 32 bits under a lower one, at 2.2 s a step for 0.27 | `Hazards` blames an exact twinned step, and `JobMemory.under` carries failures into another recipe | `test_a_job_that_diverged_as_written_too_may_twin_once_its_rate_is_lowered` |
| 2: one slow spell of 30 s ended a job's twins for good | Only a twinned step changes `Timing.twinned` | `test_a_slow_spell_that_drove_a_job_from_its_twins_is_forgotten` |
| 3: with monitors, a job on slow network cards went on summing | A crossing is predicted from the links, and not from the job's own pace | `test_monitors_do_not_keep_a_job_summing_over_a_slow_path_of_its_own` |
| 4: with no monitor, other jobs' slow pod made a job mirror on idle links | `implied_capacity` charges a whole crossing to every link that it uses | `test_other_jobs_slow_pod_drives_no_job_off_idle_links` |
| 5: each evaluation sent a job with `mirror=True` off an idle link | It enters `update_s`, which a sum's forecast has and a mirrored step's lacks | `test_an_evaluation_does_not_make_mirroring_seem_quicker_than_a_free_sum` |
| 6: `place` advised a swap that made a job three times slower | `Profile.on` goes by the number of pods alone | `test_no_swap_moves_a_job_onto_a_link_that_slows_it` |
| 7: `scenario` put one pod's `fleet_cap` on every link | A scenario has one cap, and takes the least | `test_a_snapshot_puts_no_pods_cap_on_the_links_of_others` |
| 8: `scenario` took the fleet's own bursts for tenants, with a monitor that reads an interface | The fleet's mean over ten steps is taken from one second's load | `test_a_snapshot_takes_none_of_the_fleets_own_bursts_for_tenants` |
