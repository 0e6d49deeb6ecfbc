# A new lead had to learn again that a worker crawls

Ids: K65. State: fixed. Its two schedules had another cause, which is open as K56.

A model found it in the explorer. Only the lead held the workers' timings, so the next one mirrored again at the crawler's pace, until it had timed it.
The lead now tells a worker when its slowness changes, and the worker repeats that in each roll call. A new process has none to repeat.

Schedules 6931036, 6931045 and 6954144 still take over 600 s. In each, half or more of the workers crawl, so none is far slower than the median, and the explorer's policy keeps mirroring. They make steady progress.

Test: `test_a_worker_that_was_found_to_crawl_holds_up_no_step_of_the_next_lead`.
