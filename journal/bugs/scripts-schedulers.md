# A scheduler that the script stepped left its course

Ids: session/3, session/10, session/11, connectors/13. State: fixed.

A model found these, testing from outside. After a relaunch on more workers, a session's schedule ran twice as fast, or `OneCycleLR` raised at its end.
A relaunch with another schedule was silently overruled by the checkpoint.

Only `Job`'s argument was known as a scheduler. One in `shared` or `state` missed the recipe, the refitting to another batch, and the guard at its end.

Every registered `LRScheduler` is now in the recipe. Those whose count has moved with the batches are run again for a new batch, by the code that does so
for a `Job` (`update/course.py`). One that counts epochs keeps its count, and a change to it is refused. After a resize, `schedule_steps` stops at a
`OneCycleLR`'s end. With no scheduler, `own_steps` counts the batches that `max_steps` does.

Stock Accelerate steps a prepared scheduler once for each worker, and the connector scaled that again, so twice the workers ran it at twice the speed.
It now steps once for each of the workers that it was written for. One that is only registered is stepped by the script once an update, which the job
cannot pace. With another batch it is refitted if the script has changed its length, and refused if not.

That test found one more bug. A job on a cluster loaded an export a second time at its first step, and so undid the code that had closed the export's epoch.
Under Accelerate each such launch raised. The export is now taken up as the job joins, as a checkpoint is.
That change made `test_incomplete_metrics.py` fail: Lightning's tallies, saved again before training began, forgot which metrics had been left out. They now pass that on.

A model then found that this fix broke Lightning, which steps all but the job's own scheduler once for each of the first launch's batches. Refitting such a one ended at 65 times stock's rate,
or was refused. As in 0.5.0, it now gets its saved length back (`test_a_second_scheduler_keeps_its_course_at_another_batch`). A fitted `LambdaLR` there is refused.

These two cases were [taken up later](a-rate-by-hand-left-its-course.md), with the rule about `max_steps`:

- A plain function of `own_steps`, or a scheduler that is no `LRScheduler`, is not refitted if its length is `epochs * len(loader)` and the budget is `epochs`.
- A checkpoint of 0.5.0 says nothing of these schedulers in its recipe, so the first relaunch from one is neither checked nor refitted.

Cost: a relaunch that lengthens such a schedule is now refused, and needs a new `stage`. Checkpoints gain one number. The time was not measured.

Tests: `tests/pytorch/test_scripts_schedulers.py` and `test_accelerate_schedules.py`.
