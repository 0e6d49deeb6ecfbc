# A module's notes are saved from one rank

State: open.

A model found it by reading the code, and a test then showed it. A module counts its rank's tokens in a plain number, beside a buffer that changes. Two ranks ended with 6 and 8 after a resume, and with 4 and 8 in an unbroken run.

`Notes` takes any number that changes along with a buffer for a note of it, and `PassingBuffers` saves both from one rank.

No fix was tried. A rank's own part could hold its notes. But the buffer is still one rank's, so a true note, such as a cache's length, would then part from it. A replacement's own part is also of an earlier step than its buffers.

Test: `test_a_number_that_differs_by_rank_comes_back_to_its_rank`, which is expected to fail.
