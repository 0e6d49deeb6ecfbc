# A StatefulDataLoader's state was believed where it lacks the stream's place

Ids: public/1, 2. State: fixed.

A model found these, testing from outside. A resume lost a shuffle buffer's rows, and a second resume in an epoch skipped batches.

Hugging Face's state leaves out that buffer, and torchdata counts twice what it skips of a stream with no state. Such an epoch is now read again.

Cost: a resume reads a Hugging Face stream up to its place. Not measured.

Tests: `tests/pytorch/test_torchdata.py`. They were written after the fix, and not run without it.
