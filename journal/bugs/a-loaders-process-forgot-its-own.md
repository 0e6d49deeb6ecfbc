# A loader's process forgot what it had made or counted

Ids: scripts/10, and a lead of recipes. State: fixed.

Models found both, testing from outside. A generator that a dataset or a collate function made in a loader's process began anew at a resume. And with `persistent_workers`, a process has its own count of epochs, which no `set_epoch` reaches:
a new one took the main process's, so a stream was refused in mid-epoch, and took other orders at an epoch's end.

A process was searched for generators only at its start, and gave back nothing else. It is now searched after its batches 1, 2, 4 and so on. If a saved generator is missing at a resume, it loads one batch to make it, and drops that.
A process that lasts also sends its dataset's `epoch`, and the whole numbers that its stream has changed, with each batch, as each epoch opens, and through a pipe as it ends.

A tester (third/5) found that this first opened a stream that is its own iterator over and over. It is now only asked for its next sample.

Tests: `test_a_generator_that_a_loaders_process_makes_is_resumed`, `test_a_process_that_lasts_resumes_with_its_own_count_of_epochs`.
