# `set_epoch` drew another order at a resume

Ids: recipes/3. State: partly fixed.

A model found it, testing from outside. A dataset drew each epoch's order in `set_epoch`, from PyTorch's global generator. After a signal in mid-epoch it trained on some samples twice and on others never, without a word.

A resume told the epoch again, but with the generators as of the checkpoint's step. A bookmark now holds those that `set_epoch` moved, as it found them, and they are lent to it again.

A dataset that shuffles its last order in place depends on all earlier epochs. Saving its order would not fit a rank's own part, and would part its lists from its tensors. So a resume now tells it every earlier epoch again, with the
generators as each found them. A forked copy first tries whether the dataset needs that, by telling one epoch before and after the next: one that mines or draws anew is not told twice. A process that goes back first puts the dataset's lists and arrays as they were.

Cost, not measured: one fork at a launch, of up to 15 s, for a dataset with `set_epoch`; and for one that builds on its past, a copy of its lists and arrays, and one `set_epoch` for each earlier epoch at a resume.
Going back over a shuffled array of more than 256 MiB is refused, and takes a relaunch.

Open: a generator that something else draws from too adds 3 to 7 kB to the log at each epoch. At 200 kB the log is dropped, with a warning, and a resume has another order as before. Giving the later shuffles seeds of their own was built,
and taken back: a job with no fault then had other data than a plain loop, and ranks' orders could part (third/13). `test_a_shared_generator_is_logged_for_very_many_epochs` is expected to fail.

A sampler that shuffles an array, a tensor or a list of batches was refused in mid-epoch, and took another order at an epoch's end. Those are now saved like its lists, up to 10,000 indices.
A tester (third/1, third/2) found that one which was made late came back as a list, and one that the script shares as a copy. Only an array that was there at first is saved now, and it is filled in place unless it had been replaced.

A report that a stream's batches differed from plain PyTorch's was the documented read-ahead: with no other draw from the stream's generator, they were the same on real processes.

Tests: `tests/pytorch/test_orders.py`. On a cluster, through two signals, each of these recipes ended equal to its unbroken run.
