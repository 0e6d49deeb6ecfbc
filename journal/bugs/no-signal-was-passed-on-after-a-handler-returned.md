# After a handler had returned, no signal was passed on

State: fixed.

A model suspected it from the code, and showed it with [the table of scripts](../table-of-scripts.md). A trainer's script handled SIGHUP, and trained on. A later SIGTERM to one rank never reached the other, which stayed in its evaluation.

Each rank closed its lines to the others just before a signal took its course, so that its end would not count as a death. Nothing opened them again.

A rank now only says that it may end, and says that it stays if its handler returns. Each line counts those words, so a late echo of the last signal is not taken for a new one.

Cost: two more small messages for each signal. The time was not measured.

Test: `test_a_signal_is_passed_on_after_one_whose_handler_returned`.
