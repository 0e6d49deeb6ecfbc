# Restoring the ledger

## The problem

Only the ledger knew which objects made a checkpoint. After a restore from a backup taken in mid-job, the store held
three whole checkpoints that `export`, `fork`, `adopt` and a relaunch could not use. With a backup older than the job,
a relaunch began at step 1, and the finished model was deleted: by the collector, and by the workers, which removed
whatever lay between their checkpoint and their generation.

A whole snapshot is not yet a checkpoint. It is published only after three healthy steps, so the newest may hold the
start of a divergence. The store had to learn which ones were acknowledged.

## Options

These were compared by reasoning; only the last was built.

| option | why not |
| --- | --- |
| take the newest whole snapshot | it may have diverged, and any crash can leave one |
| the lead writes a manifest before it publishes | gives no outcome, generation or spec, and a fenced lead can write one |
| the leader writes to the store before the ledger | an outage of the store would hold up a job's end and its next generation |
| look in the store only after `cotune restore` | misses `up --first` on wiped disks, and `override` with an old one |
| **the leader files the job's record after the ledger, and tells the lead after that** | chosen |

## What each part gains

- **The filed record** brings back the checkpoints, the outcome and the generation, so no number is used twice.
- **A seal on it**, from the cluster's secret. A job can write to its bucket, and could otherwise give itself a grant.
- **Holding the lead's update** until the record is filed, for 2 s at most, closes the gap in which a job could hear of a
  checkpoint that only the ledger knew. It costs a listing and two small writes for each checkpoint.
- **Looking before a launch** stops a finished job from starting again at step 1. The price is that a launch waits for the
  store, even a new job's. Survivors that hold the state do not.
- **Looking before each collection**, and leaving all deletion but that of a failed upload to the leader, means that a
  ledger that is behind deletes nothing.
- **Sparing.** Where the store has no record, or the ledger was behind it, each later snapshot is marked in the store and
  outlasts collection. That can keep one useless snapshot for each job, until `cotune delete`.

## Checkpoints of 0.2.0

They have no record, but their headers count their shards, so wholeness takes a few ranged reads. Whether the last was
acknowledged cannot be known. Two later snapshots, one of a later generation, or the loss of the ledger's newest show
that the ledger is behind: then a launch is refused until `cotune adopt`. One later snapshot of the same generation
looks just like a crash. The job then resumes from the ledger's, and the later one is spared.
