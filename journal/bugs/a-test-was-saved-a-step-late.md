# A test's job was saved one step after its signal

State: fixed. The test was wrong.

`test_it_draws_what_stocks_does` failed once in a fresh clone: its job signalled itself after step 7, and was saved after step 8.

A handler only tells the worker's event loop, and the lead then hears through a socket, even from its own rank. If the loop's thread wakes late, the script begins a step that was ordered already. These models take a millisecond for one, so its vote reaches the lead first. The job saves a whole later step, as it would for a signal a millisecond later, so nothing is lost.

Six busy loops on four cores did not bring it about, in 24 runs. Waking that thread 30 ms late did in 6 of 6, and a trace showed the lead deciding step 8 before it heard.

`preempt()` now waits until the lead has passed the news on. So do the helpers of that name in `test_average.py` and `test_accelerate.py`. The others waited already. No test's limits or expectations have changed.

Test: `test_these_tests_stop_at_their_step_however_late_the_lead_hears` in `tests/pytorch/test_accelerate_loader.py`.
