# An upgrade under an old leader deleted a checkpoint

Ids: none. State: avoided by the order of the upgrade. A model found it, testing from outside.

**How it showed.** The store was about 60% full, and a store node was upgraded from 0.5.0 before the replicas. A finished job lost one of its older checkpoints.

**Cause.** A leader of 0.5.0 takes an absent store node for lost room. The manual gave no order for an upgrade.

**Fix.** Replicas are upgraded first, and go back last. No change to this release could help, as only 0.5.0 runs while the first node is away.

**Test.** None. With the replicas first, the tester's script loses no checkpoint.

**Since 0.6.0** a store node refuses that leader's deletions by name. Neither 0.5.0 nor 0.5.1 names its release, and their deletions are alike to the byte. But each deletion follows a listing of its bucket,
and only 0.5.1 sends `with_lately_deleted` in that. A node obeys an unnamed leader only if that bucket's last listing had the field.
To refuse 0.5.1 too was weighed. Its leader has already dropped a checkpoint from the ledger when it deletes, so that would save nothing, and a long upgrade could fill the store.

The same limit holds for 0.5.0: the files stay on upgraded nodes, but the checkpoint has left the job's list, and nodes that are not yet upgraded obey. So the order still matters when 0.5.1 is skipped.

With replicas of the real 0.5.0 over three upgraded nodes, a `delete` removed no file, and the leader logged the refusal. With those of 0.5.1 it removed all.
The test is `test_a_node_deletes_for_the_previous_release_and_refuses_an_older_one`.
