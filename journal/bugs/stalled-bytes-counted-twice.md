# Stalled bytes counted twice

Ids: none. State: fixed.

A model found it, testing from outside. On a link that dropped packets, `explain` said that a job had sent 75 MB where the kernel counted 51. The saving and the tuner's view of the link were off as well.

A sender charges its grant again for bytes that have waited long in its socket, so that they cannot leave in a burst. It also added that second charge to its count of bytes sent.
The count now has its own balance. The same run then gave 52.9 MB, beside the kernel's 51.1.

Test: `test_bytes_that_stalled_count_as_sent_once`.
