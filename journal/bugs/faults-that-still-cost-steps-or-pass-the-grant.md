# Faults that still cost steps, or pass the grant

Ids: K30, K35, K47, K48, K49, K50 and K74, as numbered at 0.6.0. State: open.

A model found each of these by reading. The tests are expected failures. Most run in the explorer, beside a case without the trigger that passes.

| how it shows | cause | test |
| --- | --- | --- |
| K30: a job seems to lie in one pod, and so to use no link, after it loses its first 16 ranks while the other pod is away | [Only heirs know absent ranks' pods](a-new-lead-forgot-the-absent-pod.md) | `test_a_job_keeps_its_pods_though_its_lead_and_all_heirs_are_lost_while_a_pod_is_away` |
| K35: after `cancel`, a launch that is cut off and the next job may send 1.5 times the cap | The half is freed on the operator's word, and never expires at the launch | `test_the_fleet_keeps_to_its_cap_beside_a_launch_that_is_cut_off` |
| K47: one rank of four is one bit off, and all steps since the checkpoint are lost | Weights are compared to the bit, and no rank's are chosen | `test_one_rank_that_rounds_otherwise_costs_no_earlier_step` |
| K48: an exception after a launch's second step loses both | [A launch's first steps are not yet trusted](only-a-signal-saved-the-last-step.md) | `test_an_exception_costs_no_whole_step` |
| K49: a regroup loses a periodic save whose parts still cross the spine | Parts go through the lead, within one generation | `test_a_periodic_save_is_kept_though_its_parts_are_slow_to_cross` |
| K50: a job of 34 workers begins again behind a worker that was paused for 15 s. One of 32 waits | [Only 32 doors are on file](holders-were-taken-for-gone.md) | `test_a_relaunch_awaits_a_paused_holder_in_a_wide_job` |
| K74: a second launch that takes 150 s to fail leaves nothing training | The first stands by for a fixed 120 s | `test_a_job_trains_on_though_a_second_launch_is_slow_to_fail` |

K48's other exits have no test of their own here. Nor has K74's [slow `export` or `fork`](a-slow-copy-blamed-the-store.md), which fails if its checkpoint is thinned meanwhile.
