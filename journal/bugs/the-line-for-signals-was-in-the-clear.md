# The trainers' line for signals was in the clear

Ids: none. State: fixed.

A model found it by reading; it was in no release. Each rank of a trainer keeps a line to rank 0 for signals. Its token and its words crossed the spine as they were, and any byte on it was sent to the process as a signal.

Each word is now sealed with AES-256-GCM, under a key that the sealed process group carries. One that does not open counts as a broken line, so the job saves and exits.

Cost: 32 bytes for a word.

Test: `test_what_is_not_sealed_is_no_signal_but_a_broken_line`.
