# A Lightning relaunch told the data too little

Ids: fifth/1, fifth/2, fifth/4, loops2/6. State: partly fixed.

Models found these, testing from outside. A hook calls the dataset's `set_epoch`, and a relaunch repeats such calls (lightning/told.py). It then trained on other data than an unbroken run, without a word, if:

- the call went to a dataset inside a wrapper, or to a collate function, or had further arguments. Those are now listened to (lightning/roles.py), if the arguments are numbers or text.
- `set_epoch` acted only in some epochs, as only the last call was repeated. Repeating all had been slow, and crashed where an old epoch's file was gone (third/8). Now each call notes which values it changed (lightning/glances.py),
  and is left out only once later calls have changed all of those again. If an earlier call raises, so does the relaunch, unless the last call has done its work.
- it had shuffled in place for over a dozen epochs, as the log had room for twelve states of a generator. One that follows from the previous call's is now left out, or noted by how far it has gone on.

Cost, not measured: each call walks the dataset's attributes twice more, and a relaunch repeats every call that seemed to change nothing. A search for how far a generator has gone takes up to about a second.

Open:

- A call that notes the epoch each time, and in some epochs also writes where the job does not look: outside the dataset, or to a few items of a long array or list. It seems outdone by the next.
- A shuffle in place from a generator that the hook seeds anew each time. From about the twelfth epoch a relaunch cannot repeat it, and warns.
- With no fault, a stream that fixes its order as it is opened has other batches than under stock, in the first epoch only. Stock opens that epoch before `on_train_epoch_start`, and the job after it.
  Opening it before the hooks was tried. The first step restores the job's start and so opens it again: the batches still differed, a sampler that counts its epochs then did too, and a relaunch in that epoch was refused. That was undone.

Tests: `tests/pytorch/test_told.py`, where two are expected to fail, as is `test_a_stream_that_the_first_epochs_hook_reorders_is_read_as_stock_does`.
