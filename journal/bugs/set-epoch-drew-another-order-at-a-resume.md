# `set_epoch` drew another order at a resume

Ids: recipes/3. State: partly fixed.

A model found it, testing from outside. A dataset drew each epoch's order in `set_epoch`, from PyTorch's global generator. After a signal in mid-epoch it trained on some samples twice and on others never, without a word.

A resume told the epoch again, but with the generators as of the checkpoint's step. A bookmark now holds those that `set_epoch` moved, as it found them, and they are lent to it again.

Open: a dataset that shuffles its last order in place depends on all earlier epochs, and a new process begins from the first. A sampler that does so is restored or refused. A dataset's lists may be too large for a rank's own part, and
a refusal by their hash would also stop every resume of a dataset that mines examples with the model. Restoring its short lists, as for a sampler, would part a list of files from a tensor of labels that was shuffled with it. None of these was built.

Test: `test_set_epoch_draws_the_same_at_a_resume`, whose case in place is expected to fail.
