# A spare process takes the rank of a pod's last holder

Ids: none. State: open.

A model found it in [the audit](../last-check-of-0.5.md), at seed 6102. A launcher had started a second process for a worker that was only paused. The worker woke in time, so the second waited as a spare.
Half a minute later that worker was the last of its streaming pod, and two short cuts made it fall silent. The spare, which held nothing, took its rank, and the holder was not let back in. The job gave up 239 steps
11 s after the cuts had healed.

The launcher then ended and restarted the job, but knew nothing of the old process. That one led by itself and still claimed its steps, so the relaunch stood still for 170 s. Two ranks then finished the job.
The other two were still waiting 13 s later, when the job read `waiting-for-copy`. No weights were wrong, and no acknowledged checkpoint was lost.

In simulation, a pod's only worker was paused or cut off for 6 to 20 s. With a spare, the job went back in all eight cases, and with none it lost no step. The standstill was not reproduced.

By reading, `Gathering.attend` leaves a rank with whichever process answers a ping, whatever each holds. It should prefer one whose state the job needs. The bug was found after the code had been frozen.

Expected to fail: `test_a_pod_that_is_cut_off_beside_a_spare_process_costs_no_step`.
