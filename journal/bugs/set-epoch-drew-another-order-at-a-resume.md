# `set_epoch` drew another order at a resume

Ids: recipes/3, U3. State: fixed.

A model found it, testing from outside. A dataset drew each epoch's order in `set_epoch`, from PyTorch's global generator. After a signal in mid-epoch it trained on some samples twice and on others never, without a word.

A resume told the epoch again, but with the generators as of the checkpoint's step. A bookmark now holds those that `set_epoch` moved, as it found them, and they are lent to it again.

A dataset that shuffles its last order in place depends on all earlier epochs. Saving its order would not fit a rank's own part, and would part its lists from its tensors. So a resume now tells it every earlier epoch again, with the
generators as each found them. A forked copy first tries whether the dataset needs that, by telling one epoch before and after the next: one that mines or draws anew is not told twice. A process that goes back first puts the dataset's lists and arrays as they were.

Cost, not measured: one fork at a launch, of up to 15 s, for a dataset with `set_epoch`; and for one that builds on its past, a copy of its lists and arrays, and one `set_epoch` for each earlier epoch at a resume.
Going back over a shuffled array of more than 256 MiB is refused, and takes a relaunch.

A generator that something else draws from too added 3 to 7 kB to the log at each epoch. At 200 kB the log was dropped, and a resume had another order as before. Giving the later shuffles seeds of their own was built,
and taken back: a job with no fault then had other data than a plain loop, and ranks' orders could part (third/13). But all three global generators are Mersenne Twisters, so a later state follows from the last one and a count.
Past 25 kB the log holds that count, in 20 to 110 bytes (torch/data/twists.py). On a cluster, three such jobs of 120 epochs, each through signals in epochs 70 and 100, then saw just what their unbroken runs saw. None had before.

Cost: the count is found by a search, which took 0.4 s for an epoch that had drawn 100 million numbers. A resume takes twice that for each earlier epoch. A search that fails takes 1.4 s.

That failed for a generator that was seeded anew in each epoch. Samplers' lists and arrays were saved too, but only up to 10,000 items, and a longer one resumed between epochs in another order without a word (U3).

All of this but the lending of generators is now gone, for [the data contract](../data-contract.md). Such a dataset or sampler has a `state_dict`. Without one, the dataset is refused before the first step, and the sampler by the check of
its order, which is now also made between epochs.

Cost: those scripts add two methods. What 0.4.0 saved for them goes on only with `data_order="any"`.

Tests: `tests/pytorch/test_orders.py` and `tests/released/test_data_positions.py`.
