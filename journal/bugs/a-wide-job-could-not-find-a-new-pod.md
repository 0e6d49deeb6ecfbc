# A wide job could not find a pod that was newer than its ticket

Ids: none. State: fixed.

Each worker on such a host asks a replica for its pod. A job may hold four connections to a replica, and each new one pushed out the oldest before it had asked. The test's 64 workers got through by
trying again. Of 512, many gave up after 20 s.

A connection now counts only once it has said something else, and up to 256 may have yet to speak. All 512 are answered within 2.5 s.

Test: `test_a_host_that_is_newer_than_a_ticket_finds_its_pod`.
