# A replica's log was heard under Hugging Face

Ids: clients/13. State: fixed.

A model found it from outside. With `mirror=True`, a `self.log` in `compute_loss` left 20 entries in `log_history` for 10, as nothing kept a replica from logging. `Trainer.log` now does nothing during a replica.

Test: `test_hugging_face` in `tests/pytorch/test_mirrored_trainers.py`, whose trainer now logs in each pass.
