# A late report of an exited lead took back its share

Ids: none. State: fixed.

A seeded schedule found it, once a change in the order of writes had shifted its draws. A lead exited, and its share of a cap went to another job. One of its earlier reports then arrived, and
was taken to show that it lived. The job's next launch kept its old ceiling, so the link carried 133% of its cap. Nine of 1,200 schedules passed the cap, and none does now.

The job's record now keeps the clock of the exited lead's last report, and only a later one renews its lease. A lead that only seemed to have exited still gets its share back, and others are then cut.

Test: `test_a_late_report_of_a_lead_that_has_exited_takes_back_no_share`.
