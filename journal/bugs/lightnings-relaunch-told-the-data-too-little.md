# A Lightning relaunch told the data too little

Ids: fifth/1, fifth/2, fifth/4. State: partly fixed.

A model found these, testing from outside. A hook calls the dataset's `set_epoch`, and a relaunch repeats such calls (lightning/told.py). In four cases it then trained on other data than an unbroken run, without a word.

Fixed: a dataset inside a `Subset`, `ConcatDataset` or `ChainDataset` was not listened to, nor was a call with further arguments. Both now are, if those are numbers or text. A wrapper of the script's own is still not looked into.

Open:

- A `set_epoch` that acts only in some epochs. Only the last call is repeated, unless a forked copy shows that calls build on each other. Repeating all of them was tried first, but was slow, and crashed where an old epoch's file was gone (third/8).
- A shuffle in place from the dataset's own generator. The log of its states has room for about twelve. It could leave out a state that the previous call left, and we had no time to try that.
- With no fault, a stream that fixes its order as it is opened had other batches than under stock, in the first epoch only. Stock opens that epoch before `on_train_epoch_start`, and the job after it. No fix was tried.

Tests: `tests/pytorch/test_told.py`, where two are expected to fail, as is `test_a_stream_that_the_first_epochs_hook_reorders_is_read_as_stock_does`.
