# Five things confused a new user

Ids: newcomer, confusions 1 to 5. State: fixed.

A model found them as a new user. Four were gaps in the manual. It now says that a trainer's own files need a disk that lasts, and that an export or a stage takes the last weights and not the best. It also says that a larger budget needs a stage if the schedule follows it, and that every rank must load a frozen base.

The fifth was an error that told a reader with `__iter__`, `state_dict` and `load_state_dict` to have the last two. It now names `__next__` and `Resumable`.

Test: `test_a_reader_that_only_iterates_is_told_what_it_lacks` in `tests/pytorch/test_session.py`.
