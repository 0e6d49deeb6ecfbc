# The live page told of restarts that never were

Ids: pages/1, pages/2, and the first part of pages/4. State: fixed.

A model found these in a browser.

- A stopped job read "started again", and counted a restart. Its save is a generation, and each generation counted. The ledger now marks those that only save.
- A job whose script had raised left the top figures. It had saved, and so was stopped, which no figure counted. One now does.
- With no leader, a link to a job said that none had that name. A replica that stands by lists no job. Its page now denies none.

Cost: an optional field in an entry, and one in a job's record. Saves that 0.5.0 recorded still count as restarts.

Chromium also read a real cluster's page once, over HTTPS on an address that is not loopback. A signalled job was under Stopped, a killed one under Failed, and neither had started again.

Tests: `test_a_generation_that_only_saves_is_no_restart`, `test_a_stopped_job_is_among_the_top_figures`, `test_with_no_leader_a_link_to_a_job_does_not_deny_it`.
