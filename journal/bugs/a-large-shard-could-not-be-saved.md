# A shard of over 5 GB could not be saved on AWS

Ids: S2. State: fixed.

A model found this in AWS's guide to uploading objects: one `PUT` takes at most 5 GB. One worker with Adam gets there at 450M weights.

A shard of over 1 GiB now goes to another S3 service in parts, as does a fork's copy of it. An upload that fails is aborted by its worker, or else
by the collector. The key therefore needs the right to abort one. AWS itself has not been tried.

Tests: `test_a_fork_copies_a_large_shard`, `test_parts_are_paced_and_not_read_back` and `test_an_abandoned_upload_is_aborted`, in
tests/storage/test_checked_uploads.py. Their proxy refuses a request of over 5 MiB, as AWS does one of over 5 GB.
