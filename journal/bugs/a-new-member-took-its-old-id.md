# A new etcd member could take the id of its old self

Ids: K44. State: fixed.

A model found this by reading, and no soak has shown it. A joining etcd takes its id from the first peer that gives it a list of members,
by matching its URL. A peer that lags could give the id of its old, removed self, whose votes and log it does not have.

Each join now adds a random user name to the member's URL. A stale list does not match, so etcd ends at once, and the join is tried
again. An earlier release does not know whose learner has such a URL, so two joins at once during an upgrade may need another try.

Test: `test_a_new_member_takes_no_id_from_a_list_that_has_only_its_old_self`, in tests/cluster/test_damaged_copies.py.
