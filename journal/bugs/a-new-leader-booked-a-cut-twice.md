# A new leader booked a ceiling that a job had given up

Ids: none. State: fixed.

A model that tested under load saw `status` show more granted than the cap, just after a failover.

A job's old ceiling is booked until a round has committed under its cut. That news was kept in memory until the job's next write, while another job was given the room at once. A new leader read the old ceiling from the ledger, beside the other job's, until the first job's lead reported. No job was allowed to send more.

The news is now written at once. That costs one more write for each cut.

Test: `test_a_new_leader_books_no_ceiling_that_a_job_has_given_up_to_another`.
