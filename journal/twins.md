# Twins: no gradient on the spine, with no option

**Problem.** With no option the headline fleet took 10.3 times its compute, and with `mirror=True` 2.2. Mirroring runs other ranks' micro-batches through the script's own loop, and
[16 of 23 scripts went wrong](breaking-the-mirror.md) when that was the default. No hash sees a pass's side effects, and no reading of a script can be complete.

**Decision.** The script's step stays an ordinary sum. Another rank's gradient is *predicted* by a fork of the worker, and is used only if its hash is that of the rank's own. That is a
lossless codec with side information, so nothing has to be known about the script. [twinned-rounds.md](twinned-rounds.md) has the round.

Being right rests on two things alone: the hash, and that the kernel keeps the fork from changing anything outside it. All else here only makes a prediction likelier to hold.

## Which process

| option | result |
| --- | --- |
| the worker itself | That is `mirror=True`. It needs its owner's word. |
| a fork for each step | [It took 2 to 3.2 times as long](mirrored-passes.md#replicas-in-a-forked-child) as both passes in one process. |
| one lasting fork for all other ranks | Not built. It would need a view of buffers, attributes and generators for each rank, as mirroring has. |
| **a lasting fork for each other rank** | Chosen. It makes as many passes as the rank does, so even a script's count of its passes stays right in it. Four pods take three twins a worker. |

The fork is made inside the loop over a step's micro-batches, and that loop never ends in it. If the script leaves the loop, the iterator is closed, and the process exits there.
Under Accelerate the update is inside the script's loop, so to a twin `sync_gradients` is false after every backward pass.

What the script changes between steps goes stale in a twin. Most such changes come once an epoch, so each epoch has new twins. That also spares them the opening of an epoch. So does each miss, and
a twin that has outgrown its worker by half, as when the script empties a list between steps.

Other state changes in every step: a count of steps, a temperature, an average of the weights. Sending what the script has registered would serve only some of those. So twins that go stale twice
in twelve steps are forked for each step, for 256 steps or as many as the job has taken. The tuner then weighs that time against a sum's.

## Random numbers

| option | result |
| --- | --- |
| seed each pass by its place, as mirroring does | Not built. The script's own draws would depend on the kind of step. One that seeds all ranks alike before a pass would train otherwise, with equal hashes. |
| a copy of the rank's generators | One draw between steps broke it for good, in the first trial of mirroring. An evaluation's loader makes such a draw. |
| **that copy, and a hint when it is out of date** | Chosen. |

A rank knows what its twins hold: the states that its last passes left. If a generator that this step drew from began elsewhere, its state goes with the hash. That is 5 kB for PyTorch's.
A loader's processes count as more generators, and a twin loads each batch as its process would have.

A twin that has begun must then do its passes again, which would put a script's counts out by one. So it waits for the hint whenever one is likely: if it is new, if the last step had one, or
if its own worker has drawn between steps. A script that draws between all steps has its two passes in turn, with the trip between them.

So on two workers a twinned run equals a summed one to the bit, with dropout, whichever steps it twins.

## Containment

| what could leave the process | what stops it |
| --- | --- |
| inherited descriptors | A file that is only read is opened again at its position. All others lead to `/dev/null`, so a pass may print and log. |
| shared mappings | They are read-only. Small ones in `/dev` are copied instead, as a progress bar takes a lock in one. |
| system calls | A seccomp allow-list: no opening to write, no socket, signal, lock or process. It is for x86-64 only, as nothing else could be tried. |
| a named pipe, which is read like a file | The filter sends each `openat` to a handler that checks the file's type. An audit hook did that at first, and missed native code. |
| the script's signal handlers | All signals are blocked over the fork, and the handlers are then reset. |
| memory | No twin is forked unless every worker of the machine, and of each cgroup, could have one. The kernel ends a twin first. |

The trial of other batch sizes had only the first two and an audit hook, and now shares all of this. Hooks of the fork first ran before it, which [broke scripts](the-fork-in-one-call.md).
A collective would hang in a twin, and trainers make some only to log. So there it returns at once. So does a `put` to a full queue, as TensorBoard's writer has no thread in a twin.
Lightning's loggers and Accelerate's trackers are turned off there. A Hugging Face pass with a backward of its own, as TRL's has, needs all ranks' numbers of labels. A twin
then begins after its worker's passes, and is given what those heard.

## A child that nobody hears of

A twin was first an ordinary child. So a `SIGCHLD` handler heard each one end, and a script that called `os.wait()` until no child was left hung.

| option | result |
| --- | --- |
| no twins for a script with a handler, and an idle twin ends after ten seconds | Built first. It missed handlers that were wrapped or set later, and `os.wait()` still returned twins. |
| a go-between that ends at once | Not built. Its own end is heard, and its orphan stays a zombie under a PID 1 that reaps none. |
| a lasting go-between that is a copy | Not built. Each twin would take two forks, and keep a third copy of what both others have written. |
| a lasting go-between that shares the worker's memory, and calls `fork` | Not built. A thread that a library's hook starts again after a fork would belong to the wrong process. That risk falls on the worker. |
| `clone` with no exit signal | The kernel then hides the child from `wait` and sends no signal. But it skips glibc's and the libraries' hooks, which mend their locks and pools of threads. |
| **that, and the copy calls `fork` under a filter that makes it return 0** | Chosen. glibc then runs its hooks as in a child, with no second process. None runs in the worker, so all of the risk is a twin's, and costs only time. |

The hooks that prepare for a fork now run where the other threads are gone. OpenBLAS's would wait for its threads to end, so it is first told that it has none. gRPC's does so too, and that of SciPy's FFT with several threads: such scripts
took 20 s for five misses, and lost their twins. So after one copy has hung for five seconds, the later ones run no hooks. The script with gRPC then twinned every step. SciPy's FFT then runs on one thread
in a twin. A pass that needs another such pool hangs its twins, which is what this design costs. A twin is still listed in `/proc`, so `psutil` finds it. A thread reaps it at once, in case a script kills it and waits for it to be gone.

## The end of twins

Misses end twins by a regroup, and each regroup dealt the data again, in new loader processes. Those got back the generators that the job knows. A module's own began again, and repeated its draws.
A regroup between two steps, for whatever reason, now leaves the loader alone. Only a step that is done again, a state that is loaded or another deal restarts it.

## What it costs

This is `flow-policy` on pods of 1+1, pinned, over loopback on a busy machine (live training). Each figure is the median step of 80, in milliseconds, and the rows took turns three times.

| step | cores | time | processor time of a worker, and of its twin |
| --- | --- | --- | --- |
| summed | 4 | 53, 54, 62 | 62 to 75 |
| twinned | 4 | 65, 68, 54 | 54 to 76, and 31 to 42 |
| twinned | 2 | 100, 104, 103 | 67 to 71, and 38 to 40 |
| `mirror=True` | 4, of which it uses 2 | 80, 89, 77 | 87 to 102 |
| twinned, with a fork for each step (one run) | 4 | 165 | 160, and not measured |

So with spare cores twins are quicker than mirroring, and without them about a quarter slower. Of a twinned step of 50 ms, 29 went to loading and the pass, and 5.5 to the update. The rest is
mostly passes over the model's 7.7 MB: 1.6 to publish the weights, 1.9 for the copy that any small model's step takes, 1.7 to hash them, and about 5 to hash two gradients and add them.
Those first two were the same copy, so one now serves both, which a twin cannot write to. That took the second from 2.4 ms to 0.4 on a busier machine (one run each).

With several threads it is worse. Two unpinned workers of two threads on four cores took 175 to 199 ms a step, and 100 with `mirror=True`. Each counts all four cores as its own, so their threads
spin against each other. With `OMP_WAIT_POLICY=passive` it was 116 to 120. Such workers now count only their share of the cores, and so take turns with their twins.
That was timed only on three cores, with each way forced: 250, 202 and 193 ms in turns, against 317, 296 and 271 at once.

The headline fleet, with the unseen models at seed 67 on 32 quiet cores, took 39.8 and 39.6 s with no option (live training). Every step was twinned, and the worst loss was 1.001 of DDP's.
That is 1.73 times its compute, which was measured once at 23 s. Other machines gave 17 to 21 s, so the ratio flatters. It is **1.29 times one pod's time,** where the aim is 1.10. What stands in the way is that
48 processes share 32 cores: a step's compute took 58 ms, its update 9, and all waiting 12.

The manual's first job, on a link of 10 Mb/s, took 31 s with no option, where it had taken 136 s (one run each).

## Where the processor's time goes

These are the six unseen models, each pinned to twins on pods of 1+1, with its four processes on three cores of a busy machine (live training, one run of 100 steps each). Figures are mean milliseconds a step.

| | `ssm-audio` | `ctc-speech` | `point-clouds` | `next-item` | `vae-strokes` | `flow-policy` |
| --- | --- | --- | --- | --- | --- | --- |
| megabytes of weights | 1.3 | 1.3 | 1.9 | 3.3 | 5.1 | 7.7 |
| a worker's loading and pass | 28.2 | 31.6 | 19.0 | 28.2 | 25.6 | 27.0 |
| publishing the weights, and ordering the twin | 0.7 | 0.9 | 0.9 | 1.1 | 1.5 | 2.1 |
| hashing two gradients, and adding them | 0.8 | 0.8 | 1.1 | 1.9 | 2.7 | 4.0 |
| hashing the weights twice | 0.5 | 0.5 | 0.6 | 1.0 | 1.4 | 2.1 |
| the rest: the update, the round and Python | 9.2 | 9.8 | 9.2 | 11.0 | 10.8 | 13.7 |
| all of its twin | 31.0 | 33.6 | 21.3 | 31.3 | 27.5 | 29.8 |
| the limit: four loads and passes on three cores | 38 | 42 | 25 | 38 | 34 | 36 |
| all four processes' time, over three cores | 47 | 51 | 35 | 50 | 46 | 52 |
| **the step** | 65 | 65 | 47 | 66 | 62 | 65 |

So a step takes 1.5 to 1.9 times the limit. **What stands in the way** is that the passes are 69 to 82% of the processor's time, and that the rest has no large part. In a sampling profile of `vae-strokes`, the largest were the optimizer
at 2.7 ms, the checked sum at 2.2, publishing at 1.6 and the copy of the kept sum at 1.3. A summed worker took as much time as a twinned one: 43.7 ms against 43.5.
A lone job also leaves a fifth to a quarter of these cores idle, as only its workers run between passes. A fleet's other jobs can use that.

| tried | result |
| --- | --- |
| a twin's niceness 5 higher | Kept. `flow-policy` took 72, 67, 69 and 73 ms, against 76, 79, 70 and 78. `vae-strokes` took 60, 62 and 64, against 65, 63 and 65. Beside two busy loops the first took 144, 102 and 140, against 132, 138 and 132. On the headline fleet, whose cores are about full, a niceness of 10 gained little: 43.4 s for 43.9 (one run each). |
| `SCHED_IDLE` for twins | Worse: `vae-strokes` took 67, 65 and 66 ms. |
| `SCHED_BATCH` with slices of 10 ms | No gain: 63, 64 and 67 ms. |
| keeping twins over an epoch's end | Not built. An epoch's first step took 174 and 179 ms for the usual 75, of which 31 went to the fork. That is 1.4 steps an epoch, and a stale twin costs more. |

## Why `mirror=True` stays under the trainers

Their replicas take about 190 lines, which twins could replace only at a loss. A mirroring lead runs ahead, and so trains on while the spine is down. It also serves FSDP2, and a machine with no
memory to spare.

## What still misses

The tests have a script of each kind, and all end with the weights and counts of a summed run.

- A loss that depends on the rank, or on an unknown generator.
- A state that differs by rank and outlasts an epoch, such as a hidden state in an attribute. A new twin has its worker's.
- A pass that opens a file to write.

A job whose twins can never work pays about five sums at 32 bits to find that out, in each launch.

A validation in the middle of a step misses too, if the passes draw. So does a step that Accelerate sends again after an abort.

`python -m rigs.table 1 --only '(job|accelerate|lightning)-twin'` ran 89 cells, through signals and aborts, and all ended as under the stock library. Two were first marked as idle, as none of
their predictions held: each rank has a memory in `state` there. The rig now takes a miss for a twinned step in such a recipe.

## Wrong guesses

- A sampler's generator was hinted like any other. It draws as its epoch ends, so each last step's passes were made twice, and a loss that used Accelerate's batch number missed.
- A worker went on at once after the fork. It sometimes held a progress bar's lock just as its twin copied that, and the twin hung. It now waits until the twin is contained.
- Only generators that had moved were hinted. With two loader processes and two micro-batches the turn never moves, so a twin kept the last epoch's.
- A twin that died took its rank's generators with it, and that rank heard a step late. So each such miss was two. A rank now hints all until it has heard that the last step held.
- A fork was taken to be harmless to the worker. OpenBLAS ends its threads before one, and hung a worker whose other thread was in a product. The worker now first keeps the interpreter's lock
  until the script's other threads sleep. `_Fork` would skip such hooks, but PyTorch needs its own to mend its pool of threads in the twin.
- A child was taken to be its parent's own business. A script's handler for `SIGCHLD` heard each twin's end, and one that watched a helper ended its job.
- A mapped dataset's pages counted as memory that a twin would need.
- Small mapped files were first copied like locks. A trial of other sizes that wrote to one then passed, where it should fail.
