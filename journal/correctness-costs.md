# What the fixes of 0.4.0 cost

Each bug's file in [bugs/](bugs) has its own cost. These are the largest. No benchmark was run again on a quiet machine.

| fix | cost | how it is known |
| --- | --- | --- |
| a job with a budget sums at 16 bits by default | the headline fleet took 26 s streamed, 195 s at 8 bits, and 392 s or more at 16 | single live runs of 0.3.0 |
| streaming keeps a pod's own weights apart, and can take an update back | three fp32 copies of the weights, not one; an emulated step of 17M weights took 183 and 215 ms, against 166 and 184 | two runs each, on a busy machine |
| pods settle before each periodic checkpoint, and vote only once a step is known | about eleven steps' link time for each checkpoint | by arithmetic |
| jobs take turns to move | a fleet follows a change about half as fast | simulated |
| a trainer's workers keep their micro-batches | a slow worker slows the job, as under DDP | by design |
| every way out saves | a failing job ends up to two minutes later | its limit |
| going back is a decision | a relaunch beside silent machines waits up to 120 s | its limit |
| silence frees no share | machines that die unseen strand half their job's share until `release`; capped jobs run at half rate while the controllers are stopped | by design |
| stores keep a reserve, and compare every row | 5% of the disk, at most 128 MiB; up to 5% of a node's time | their limits |
| an aborted step's batches are kept | a stream's batches are copied once | not timed |
| sums are exact by default under Muon, another's optimizer or a step hook | twice the bytes on a slow link | by arithmetic |
| a rank's saved `state` is waited for | a replacement waits outside its job for as long as the store is away | by design |
| a save after a leap waits for further steps | up to a fifth of the grace | its limit |
| `torch.distributed` collectives are encrypted and paced | they are no longer asynchronous, and run at the grant's rate | not timed |
| a stopped job is never deleted for its age | its checkpoints stay until it is cancelled or deleted | by design |
| a launch that gives way stands by until the next has stepped | it keeps its machines for up to 120 s more | its limit |
| a store checks its rows at each start | a damaged one waits for both peers, or an override | by design |
| a restore must hear every replica | a silent one has to be named with `--without` | by design |
| datasets and streams are told apart, and `set_epoch` is repeated | a fork of the process at each launch | not timed |
| weights that a script or a hook writes between steps are saved | a hash of them at each step, and a copy once a write is seen | not timed |
| each shard has a twin | a put of 20 kB takes about 230 ms for 135, and one of 50 MB 1.3 to 1.5 s for 1.2 to 1.4 | a few runs, on three cores |
| a move in any part of a frozen table is seen, and taken back | under a trainer or streaming, one or two hashes of it at each step, 20 to 25 ms for 200 MB; under a trainer, one copy. On a busy machine a step with 240 MB of it took 556 ms for 219 | a few runs; one |
| an aborted step is taken out of large buffers too | a copy of them | by design |

The protocol's number went from 3 to 4, so a cluster is upgraded all at once. The ledger's format went from 1 to 2, so there is no way back to 0.3.0.

## The fixes of 0.5.0

They cost the headline fleet nothing that three runs can show. This is live training on a quiet machine of 32 cores, with 410ebde1 and b3dd611c in turns:
`benchmarks/fleet.py --models unseen --seed 31 --contenders joint`. The second commit has the fixes and no speed work. Compute alone took 18.0 s.

| | seconds | processor seconds | worst loss over DDP's |
| --- | --- | --- | --- |
| 0.4.0 | 35.4, 34.6, 37.2 | 1,122, 1,079, 1,127 | 1.023, 1.015, 1.020 |
| with the fixes | 37.4, 34.3, 37.0 | 1,172, 1,087, 1,173 | 1.019, 1.025, 1.021 |

All twelve jobs streamed to their ends in every run: the histories name no other kind of setting. 0.4.0's false alarm about unlike data did not go off in these three runs either,
so they do not show its fix. The check that raised it is deleted.

The other costs are paid only in some scripts, or after a fault:

| fix | cost |
| --- | --- |
| a step is saved only when it is known to be whole | a script that evaluates with no `step_done()` can lose its steps since the last checkpoint to a signal |
| a rank's `state`, and a streaming pod's, is exact | where it is lost, the whole job goes back to a checkpoint. A streaming checkpoint holds every pod's optimizer |
| streaming needs a stock shuffle, or `iid_data=True` | other jobs sum until their owner adds that |
| older checkpoints are kept | up to nine more for each job, while the store has room |
| checkpoints and control traffic keep to the grant | uploads over the spine are slower, and 4 kB/s or more of each ceiling is held back |
