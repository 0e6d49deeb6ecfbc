# A module's notes were saved from one rank

Promise: C3. State: fixed.

A model found it by reading the code, and a test then showed it. A module counts its rank's tokens in a plain number, beside a buffer that changes. Two ranks ended with 6 and 8 after a resume, and with 4 and 8 in an unbroken run.

`Notes` takes any number that changes along with a buffer for a note of it, and `PassingBuffers` saved both from one rank.

In an unbroken run, ranks share their buffers and keep their numbers. So each rank's own part now has its notes, and a rank that takes another's state of the same step keeps them.
A true note, such as a cache's length, must not part from its buffer. So the saved buffers' notes still stand if a rank's are of another step, or of buffers with other shapes; and if its script was interrupted, with other values.

A replacement has no number of its own for that step, just as it has no generators. Only `state` sends the job back for one.

Cost: a rank hashes its buffers once more for each save and load, and its own part grows by its notes. Not measured.

Tests: `test_a_number_that_differs_by_rank_comes_back_to_its_rank`, which failed before, and the two after it.
