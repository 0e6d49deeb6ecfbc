# An aborted forward pass moved a frozen key encoder

Id: session/19. State: fixed.

A model found it, testing from outside. The forward pass moved frozen weights, as MoCo's does. A signal aborted the step, the job saved the moved weights,
and the relaunch moved them again. It ended 0.022 from an unbroken run. Under Accelerate, a registered counter or average counted such a step twice.

Only the two trainers copied what a step may write. Accelerate now does as they do. A `Session` or `Job` watches frozen parameters in the same way.
It does not copy registered objects, since its script is told whether a step was applied before it changes them.

Cost: a job with frozen parameters hashes them once more in each step. It keeps one copy of them, up to 256 MiB more than is trained. Once they have moved,
each step copies them instead. Under Accelerate each step also copies the registered objects, and hashes the trained weights once more. None of this was measured.

Test: `tests/pytorch/test_aborted_writes.py`.
