# Under Accelerate, a rank got another's registered objects

Ids: K14. State: fixed, but for one case.

A model found it by reading. A rank that was killed, that was resized, or whose objects passed 64 KiB went on with another rank's, such as its epoch's sums. Nothing refused.

Each rank now backs up 4 KiB of its objects after every step, so a killed one gets its own. A checkpoint also has each rank's hashes. If a rank's own copy is missing and the copies differed, the relaunch is refused, until the script names the object in `shared`. A checkpoint may lack that new name.

It costs one small message a step, in a job that has registered more than schedulers. One case is left: if a killed rank's object is over 4 KiB and only one other rank lives, nothing shows that it differed. To refuse there would stop every job with a registered average at its first kill.

Tests: `tests/pytorch/test_accelerate_objects.py`.
