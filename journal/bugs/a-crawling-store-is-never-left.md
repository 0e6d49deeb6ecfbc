# A crawling store is never left

Ids: none. State: open.

A model found it, testing from outside. A tenant flooded the link of one store, and the other two were sound. A job that had saved every 9 s saved nothing in 90 s, while every node read
`serving`. A second run saved twice in 75 s.

The likely cause, by reading: an upload leaves its endpoint only on an error or on silence, as a small grant may make it slow too. One that trickles to the flooded node is never moved.

No fix was tried. No acknowledged checkpoint is at risk, but a crash meanwhile loses more steps.

Test, expected to fail: `test_an_endpoint_that_crawls_is_left_for_a_quick_one` in tests/storage/test_slow_uploads.py.
