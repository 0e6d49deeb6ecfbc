# Bringing a ledger replica back

## The problem

Raft assumes that a member's disk never goes back. A replica that returns with an old or empty disk breaks that,
and plain etcd then loses acknowledged writes or diverges in silence. A replica cannot tell that its disk is old,
so every restart has to be treated as that case.

While the others have a quorum, the answer is known: remove the old member, join as a learner, and promote. The
hard case is a restart with no quorum.

## Options for a cold restart

**Start a bare majority that includes the freshest.** Two supervisors can pick different majorities. The model
check shows the loss (`MajorityIsEnough` in `tests/cluster/test_rejoin.py`).

**`--force-new-cluster` on the freshest member.** etcd drops the log past the commit index on its disk, which it
does not sync, so the last acknowledged write goes. The known cure is to parse the write-ahead log and append a
record to it. That ties us to a private file format. Not built.

**Make the database file alone a whole copy.** Chosen. With `--backend-batch-limit=1`, etcd commits its database
inside the lock that guards the current revision (`storeTxnWrite.End`), so a member that reports a revision has
synced it. "Saved" already meant that a majority of the configured replicas report the revision. Freshness is then
`etcdctl snapshot status`, which also checks the file, and a cold restart is `etcdctl snapshot restore`, the
supported path. Backup and restore became the same code. A restored cluster has a new ID, so members of different
epochs cannot talk to each other.

It costs two more syncs a write, in series. One writer got 76 commits a second on a busy shared disk. That
is why the leader merges all waiting transactions into one write: 400 writers then got 6,080 there.

## Telling epochs apart

The first sketch had every replica read the others twice, and numbered epochs "highest seen plus one". On paper it
failed when a disk is wiped and later replaced by an older copy of itself: two different ledgers could bear one
epoch, and the abandoned one could win. Numbering by the clock makes a skewed clock lose data instead. So the
freshest replica now claims an epoch of its own residue, and every replica writes a promise before it seeds, as in
the first phase of Paxos. That also made the second reading unnecessary. The clock is used only for an override or
a restore, where the operator has accepted loss.

## What went wrong on real etcd

- **Every join that needed a snapshot took 6 s.** Installing the snapshot resets the member's connections and drops
  its announcement of itself, and it opens its client port only after the retry. Restarting the learner once the
  snapshot is in took a join from 6.2 s to 0.4 s.
- **Two replicas joining at once lost 3 s.** Raft drops the second of two concurrent membership changes without an
  answer. Changes are now retried after 0.4 s and judged by the list of members.
- **A replica with a full disk could hold the only learner's place for ever**, since it always looked as if it were
  starting. It now reports `failing` between tries, and the others remove its learner.
- **The status line advised an override that would leave one replica of three.** That replica would have seeded a
  newer epoch, and a majority returning from a partition would have discarded its saved writes. An override now needs
  a majority present.

## What is left

A new member learns its ID from a peer's list of members. A peer with a stale list could hand it the ID of its old,
removed self. The supervisor checks the ID at the member's first answer and kills it if it is wrong, but does not
prevent it. The model does not cover this, and no soak has shown it.

A few rejoins in each soak still take 6 s, probably the same lost announcement by another path.

## The rules

**Saved** means that a majority of the replicas in the cluster file have synced the write. etcd's own
acknowledgement is not enough, as its majority shrinks while a replica rejoins.

**No etcd member is ever restarted on its own disk** (`storage/rejoin.py`).

- While the others have a quorum, a returning replica removes its old member, copies the ledger as a learner, and
  only then votes. It keeps its old copy until the new one is whole.
- With no quorum, every replica stops and reports its copy. The freshest claims a new epoch, all promise to run no
  older one, and it starts a new etcd cluster from its copy. The others join as above.
