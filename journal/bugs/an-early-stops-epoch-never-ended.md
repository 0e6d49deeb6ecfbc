# A relaunch after an early stop left out `on_epoch_end`

State: fixed.

A model saw it, testing from outside. Hugging Face's early stopping ended a job in mid-epoch. A relaunch then returned without what `on_epoch_end` does, such as an update of an average.

The last checkpoint is from before that hook. The relaunch forgot the open epoch, so as to begin it again as the stock resume does, but a stopped job begins none.

A job that stays stopped now keeps its epoch open, and ends it.

Cost: none.

Test: `test_a_relaunch_after_an_early_stop_ends_the_open_epoch`.
