# Hugging Face counted an aborted step's operations

Ids: none. State: fixed.

A model found it when `test_hooks_see_what_the_stock_trainer_shows` failed once in several runs: after a signal and a relaunch, `total_flos` was one step too high.

Each pass added its operations to the trainer's count at once. If the signal fell in a step that was then aborted, the save held them, and the relaunch added them again. They are now added once the step stands.

Test: `test_hugging_face_counts_no_operations_for_an_aborted_step`.
