# A spare process takes the rank of a pod's last holder

Ids: K8. State: fixed.

A model found it in [the audit](../last-check-of-0.5.md), at seed 6102. A launcher had started a second process for a worker that was only paused. The worker woke in time, so the second waited as a spare.
Half a minute later that worker was the last of its streaming pod, and two short cuts made it fall silent. The spare, which held nothing, took its rank, and the holder was not let back in. The job gave up 239 steps
11 s after the cuts had healed.

The launcher then ended and restarted the job, but knew nothing of the old process. That one led by itself and still claimed its steps, so the relaunch stood still for 170 s. Two ranks then finished the job.
The other two were still waiting 13 s later, when the job read `waiting-for-copy`. No weights were wrong, and no acknowledged checkpoint was lost.

In simulation, a pod's only worker was paused or cut off for 6 to 20 s. With a spare, the job went back in all eight cases, and with none it lost no step.

A rank stayed with whichever process answered a ping, whatever each held. Now a job that lacks a pod's state or a rank's `state` also waits for a replaced process, for up to a minute. That process gets its rank back until a generation has begun without it.
It counts as dead only if its port refuses, on the machine of the lead or of its replacement. A job with `state` keeps its generation meanwhile, as ending that could leave ranks a step apart.

The explorer met a standstill like the audit's once saves waited longer. An old process went back to the new lead every 30 s, which began its own wait anew. It now stays apart for longer than that wait.

Cost: a replacement on another machine can wait for up to 60 s, if the job would have to go back without the old process.

Test: `test_a_spare_gives_way_to_the_process_that_holds_a_part`.
