# A return to streaming read as a risen loss

Ids: lossy/3, and a part of K27. State: fixed.

A model found it from outside. A job whose loss had fallen from 0.80 to 0.12 gave streaming up for good, three to five steps after it had returned to it.

The losses of an earlier stay were compared with the exact steps that followed them. An exact step now drops those. Both lists have also moved into the job's progress, as a relaunch forgot the level that a rise is judged against.

Tests: `test_a_falling_loss_has_not_risen_because_the_job_returns_to_streaming` in `tests/pytorch/test_scripts_edits.py`.
