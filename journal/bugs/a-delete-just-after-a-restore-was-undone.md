# A delete just after a restore was undone

State: open.

A model saw it once, from outside, on an overloaded machine. Just after a restore, with a slow store, `cotune delete` said "Deleted", and the job came back with all its checkpoints. No data is lost.

Probably the leader's look in the store timed out, so it doomed only the backup's edition of the record. It was not isolated, and has no test.
