# DPO's synced reference model started again at a relaunch

Id: connectors/17. State: fixed.

A model found it, testing from outside. With TRL's `sync_ref_model=True`, a relaunch had the first reference model again, and ended 6e-4 from an unbroken job.
Only `trainer.model` was saved.

A first attempt saved Accelerate's other prepared models, and still ended 7.7e-5 from stock's weights. That is just what the test gives with no fix.
The trainer's `ref_model` is now a `shared` object whenever that option is set. A checkpoint of 0.5.0 lacks it, and opens as it did.

Cost: such a job's checkpoints hold a second model, and each step copies it, like any `shared` object. The time was not measured.

Test: `DPO that syncs` in `tests/pytorch/test_trl.py`.
