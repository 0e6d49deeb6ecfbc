# `adopt` could end a job that was training

State: fixed.

A model suspected this as a tester, but could not win the race on real processes. Another showed it on a leader in a test.

Just after a restore, a job's lead may have yet to call. `adopt` then took its upload for a dead job's last, and ended the job there.

If there is a snapshot to adopt, the leader now first waits for the lead, until 15 s after it first reached the store. So `adopt` of
a dead job can take that much longer. A lead that is cut off for longer is still taken for dead, on the operator's word.

Test: `test_adopt_gives_a_lead_time_to_call_before_it_ends_the_job`, in tests/controller/test_store_away.py.
