# The memory of a controller replica

## Problem

With 400 live leads the leading replica passed its 500 MB floor within ten minutes, counting its etcd
member. The guess was that the tuner's state would be the large part. It was etcd, which keeps its last
5,000 or so writes in memory, about doubled by Go's garbage collector. So its size follows the size of a
write, not of the ledger, which held under 20 MB.

## Steps

Live, with `benchmarks/control_plane.py` at 400 jobs on 20 pods. The tuner changed between runs too.

| version | written | Python | etcd |
| --- | --- | --- | --- |
| a job's whole record and memory with every entry (`4c9d435`), before most jobs had checkpoints | 243 kB/s | 193 MB at 90 s | 159 MB at 90 s |
| each part under its own key, and written only when it changes (`7a00d07`) | 176 kB/s | 277 MB at 16 min | 372 MB at 16 min |
| also: values deflated, traces held encoded, and `GOGC=25` for etcd | 136 kB/s | 230 MB at 15 min | 190 MB at 15 min |

The last three changes were measured together, so their shares are not known.

- A change of grant alone, or a deferral, saves no policy memory. It follows from no lesson, and the lead
  still holds the measurements.
- A trace is saved whole once in nine times, and otherwise as the steps since.
- A change's entry names the newest checkpoint without listing its shards.
- Deflating is done beside the state machine, not in it, so the simulator does not pay for it.

## Not done

- One write for each job would cut etcd's tail further, but 40 changes would then wait for 40 syncs in
  turn. Writes are closed at 12 kB instead.
- The 250 MB goal is out of reach for Python and etcd together: imports alone take 124 MB.
- Standbys that follow the ledger with a policy already loaded would take part of the second or so of
  loading out of a failover at 400 jobs. Each would then be as large as the leader, and at 40 jobs a
  failover already takes 0.7 s.

## The leader kept growing

An hour's soak left the leader growing by 5 kB a second, and 400 jobs by 23, while the standbys and the simulated
week were flat. We first blamed ended jobs and traces that had not reached their limits. But a loop of bare commits
grew by 1.1 kB each, with no more Python objects. Each commit asks every member for its revision, and cancelled the
slowest call once a majority had answered; grpc.aio does not free a cancelled call. With those calls left to end by
themselves, 7,500 commits added 0.2 MB where they had added 8.4.
