# A scheduler that the script stepped left its course

Ids: session/3, session/10, session/11, connectors/13. State: fixed for a `Session`. A resize under Accelerate is still open.

A model found these, testing from outside. After a relaunch on more workers, a session's schedule ran twice as fast, or `OneCycleLR` raised at its end.
A relaunch with another schedule was silently overruled by the checkpoint.

Only `Job`'s argument was known as a scheduler. One in `shared` or `state` missed the recipe, the refitting to another batch, and the guard at its end.

Every registered `LRScheduler` is now in the recipe. Those whose count has moved with the batches are run again for a new batch, by the code that does so
for a `Job` (`update/course.py`). One that counts epochs keeps its count, and a change to it is refused. After a resize, `schedule_steps` stops at a
`OneCycleLR`'s end. With no scheduler, `own_steps` counts the batches that `max_steps` does.

These cases were read in the code, and are still open:

- A scheduler that Accelerate has prepared steps once for each worker. The core has `steps_by_worker` and `schedule_workers` for that, but the connector does not use them.
- A plain function of `own_steps`, or a scheduler that is no `LRScheduler`, is not refitted if its length is `epochs * len(loader)` and the budget is `epochs`.
- A checkpoint of 0.5.0 says nothing of these schedulers in its recipe, so the first relaunch from one is neither checked nor refitted.

Cost: a relaunch that lengthens such a schedule is now refused, and needs a new `stage`. Checkpoints gain one number. The time was not measured.

Tests: `tests/pytorch/test_scripts_schedulers.py`.
