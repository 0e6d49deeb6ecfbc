# With five replicas, a restore did nothing, and struck later

Ids: operator2/5. State: fixed.

A model found it from outside. With one of five replicas lost, `restore --without` succeeded, but three served the old ledger on. When the lost machine was replaced, the ledger went back to the backup, and undid a `freeze` that had been confirmed since.

No member stopped while a replica was missing, as a cold restart could not then finish. That is right if another has only promised a later epoch.
A *copy* of a later epoch will replace whatever the older one saves. So a member now stops as soon as it hears of one, and no replica joins the older epoch.

Cost: with five replicas, as with three, nobody leads after such a restore until the lost one is back or overridden.

Test: `test_a_quorum_stops_for_a_restored_copy_though_a_replica_is_missing`.
