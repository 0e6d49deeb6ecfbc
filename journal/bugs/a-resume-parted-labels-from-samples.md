# A resume parted a stream's labels from its samples

State: fixed.

A model found it, reading the code, and showed it in a test. A stream shuffled a tensor of samples and a list of labels together. A resume at an epoch's end restored the list, which is of a kind that is saved, and not the tensor. Every label was then wrong, with no word.

A list is now left out of a bookmark if another list or array of its length, in the same object, has moved and is not saved. The stream then begins from its first order, and a resume in mid-epoch is refused.

Test: `test_a_resume_never_parts_a_streams_labels_from_its_samples`.
