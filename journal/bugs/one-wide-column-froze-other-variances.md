# One wide column froze the other running variances

Ids: stream/1. State: fixed.

A model found it, testing from outside: with BatchNorm on raw columns, a streamed model's accuracy was 0.67 for DDP's 0.98.

All changes to running variances crossed in a byte each, under one exponent, so those far under the largest were rounded to nothing at every step. Each variance's change is now
counted in that variance's own power of two. The sender also checks every value, means too, and sends whole any that its byte misses by more than the promised share.

Cost: four more bytes for such a value. The format between workers changed.

Test: `test_one_wide_column_holds_no_other_still`.
