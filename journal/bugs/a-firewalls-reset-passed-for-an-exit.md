# A firewall's reset passed for an exit

Ids: K29. State: fixed.

A model found it by reading. Behind a firewall that answers with resets, a live launch looked dead in three ways. The leader took the reset for its lead's exit. A relaunch took it for a vacant door. And the lead took it for stopped replicas, so did not halve its rate.

A reset that answers a message of ours, which the kernel shows as unacknowledged, is now silence. A refused door frees a grant only on a machine that the new crew is on. A lead halves when replicas refuse it, too. A device that ends a healthy connection of its own accord, and then refuses every new one, [still looks like an exit](a-presumed-end-stopped-a-live-job.md).

The costs: capped jobs run at half rate while the controllers are stopped. After a power cut, a relaunch on other machines waits 13.5 s, and has half its grant until `cotune release`.

Tests: `test_a_reset_in_answer_to_a_message_is_told_from_that_of_a_process_that_exits`, `test_a_reset_that_a_firewall_may_have_sent_is_no_exit`, `test_a_refused_call_frees_a_grant_only_on_a_machine_of_the_new_group`, and tests/transport/test_uplink.py.
