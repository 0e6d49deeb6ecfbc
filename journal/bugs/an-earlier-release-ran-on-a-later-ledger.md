# An earlier release ran on a later ledger

State: fixed.

A model suspected, by reading, that 0.3.0 would condemn the copies of a ledger that 0.4.0 had run. It does not: it has no such notion.
It led that ledger instead, as the formats' numbers had not changed. It drops the fields that it does not know from each record that it
rewrites, such as a fork's life, by which a later upgrade tells one job of a name from another.

A copy's seal, and the key that says who leads, now have format 2. 0.3.0 refuses the first as a replica starts, and the second if it is
given a later backup. It changes no copy. The cost is that there is no way back after the upgrade.

Test: `test_its_ledger_is_left_in_a_format_that_it_refuses`, in tests/released/test_release_0_3.py.
