# Histories lost their order, or a launch

Ids: inputs/10, inputs/15. State: fixed.

A model found both, testing from outside. A clock that stepped back half a second gave a false breach, as all events were sorted by time. A worker's file now keeps its own order.

Two machines that ran one rank wrote files of one name, so copying their folders together overwrote a launch. A worker's file now has a hash of its host and process in its name. That also keeps a relaunch from
appending to a line that a kill had torn. Older histories open as they are.

Tests: `test_a_clock_that_steps_back_is_no_breach`, `test_two_launches_of_a_rank_write_to_different_files`.
