# A slow upload was taken for silent

Ids: disks/7. State: fixed.

A model found this as a tester: at 500 kb/s no checkpoint was ever saved. Progress was counted when a piece was handed to the event
loop, whose buffers then took longer than the 20 s of silence to empty. New bytes that the kernel sends now count as progress. No cost.

Test: tests/storage/test_slow_uploads.py.
