# The gate on twins by default

**Problem.** With no option, a job on a slow link takes [twinned steps](twins.md). [Mirroring by default](breaking-the-mirror.md) had failed this gate: a tester who did not write it tries for an
hour to make a script that follows the manual train or report wrongly through a pass's side effects. The tester was a model. It took 64 minutes, of which the first two went to reading.

**Result.** No twin's pass changed a weight, a logged number or a file. But the twin is a child process, and three things about that do reach a script:

- **A script that calls `os.wait()` until it has no child left hangs for good.** It ends normally with `mirror=False`.
- A `SIGCHLD` handler that is first set in mid-run hears a twin end. One that is set before the job now gets no twins.
- The fork restarts the worker's OpenMP threads, which then follow `torch.set_flush_denormal`. A count of denormal values differed, and the weights did not.

The first two [have since been fixed](twins.md#a-child-that-nobody-hears-of), and the third is in [the limits](../docs/limits.md).

## Method

All is live training on one busy machine, on two to four cores, with one run of each script unless a count is given. The code was being fixed meanwhile, up to 1a9ec6d4. Each find was run again after its fix,
but most scripts that passed were not.

- **About 170 scripts and variants** each ran twice: pinned to twins, and pinned to 32 bits with `mirror=False`. Weights, losses, counts, later random draws, files, output, exit codes and leftover
  processes were compared. On two workers numbers had to be equal to the bit, or to 1e-12 under the two trainers. On three to five, most had to be within 1e-4.
- They covered all five interfaces and TRL; pods of 1+1, 2+2, 3+1, 1+2, 1+1+1 and 2+2+1; up to 20 million weights; and kinds switched at random. Their habits included loggers, progress bars, loader processes, HDF5, LMDB, Arrow,
  OpenCV, Albumentations, fp16, `torch.compile`, collectives, background threads, and passes that write to the weights.
- **31 seeded runs on a cluster had up to four random faults each:** workers and pods killed or paused, twins killed or paused, and signals to process groups with a relaunch. All ended within 1e-4 of an
  unbroken summed run's weights, and left no process.
- **14 trainer runs were signalled and relaunched.** Thirteen equalled an unbroken run to the bit, and the other is under "Wrong guesses".
- With no pin, on a spine of 10 Mb/s: six scripts timed against `mirror=False`, an operator's pins and terms in mid-run, a growing job, and six runs of examples under `torchrun`. Two were the released 32084992's.

Not tried: several machines, a long round trip, unlike processors, a cgroup that runs out of memory, and loggers that need a server.

## Finds that change what a script gets

| find | seen | now |
| --- | --- | --- |
| A script's `SIGCHLD` handler hears each twin end | A script that watched a helper process exited with 1 after its first epoch. | Fixed: a twin sends no signal |
| The same, once PyTorch's handler wraps the script's | The first fix missed it. | Fixed |
| `os.wait()` waits for the twin | The job hangs. | Fixed |
| The end of twins restarts a loader's processes | A generator in them that the job was not given repeated its draws, so the weights differed. | [Fixed](twins.md#the-end-of-twins) |
| Restarted OpenMP threads flush denormals | See above. | Open |
| Not twins: a process's first square root on two threads can round otherwise | The manual's model failed with "the workers' weights differ after step 1" in 4 of 50 launches. Plain PyTorch showed it in 12 of 700 processes, and in none of 700 after one call on one thread. | Fixed: 0 of 60 |
| Not twins: `multiprocessing.Pool` between steps | The job hung as the pool ended its children, which had inherited the job's signal handler. | Fixed: 0 of 6 |

## Finds that cost time

| find | seen | now |
| --- | --- | --- |
| A miss in every fifth step stayed under the limit, and the tuner never left twins | 59 s, against 23 s with `mirror=False`, for 150 steps | Fixed: 19 s against 16, for 100 steps |
| A miss that another pod heard of late caused a second, if passes draw | Two lost twins ended them all, and the log blamed the processors. | Fixed |
| The worker ran on while its twin copied locks and files' positions | A twin hung on tqdm's lock, and a stream missed up to three times for one change. | Fixed, before it was reported |
| TensorBoard in a pass, also through Lightning or Accelerate | Twins hung on its queue. | Fixed |
| TRL's `SFTTrainer` | Every step missed. | Fixed |
| The `file_system` sharing strategy | Every twin died from the second epoch on. | Fixed |
| A mapped dataset counted as the worker's memory | No twin was forked once much of it had been read. | Fixed |
| `fsync` of an open log | Every twin died. | Fixed |
| A job whose twins can never work sends five raw gradients at each launch, and waits out each hang | 42 s, against 18 s with `mirror=False`, for 40 steps | Open |
| Twins' threads spin against other workers' | Two unpinned workers of two threads on four cores took 175 to 199 ms a step, and 100 to 101 with `mirror=True`. With `OMP_WAIT_POLICY=passive` they took 116 to 120, and 116 to 161. Three runs each. | Open |

## Ordinary scripts that get no speed-up

They train rightly. Most end their twins after five steps, with a line in the log.

- Data that is read through SQLite, LMDB with its default lock, `np.memmap` in its default mode inside `__getitem__`, Polars, or a pool of threads; and a dataset that writes a cache.
- A generator that the job cannot find, in a module's variable or a closure, or one that is seeded from `get_worker_info().seed`.
- A loss that needs a collective, as a contrastive one does, or a count of all ranks' tokens; and `broadcast_object_list` in a pass.
- A pass that perturbs the weights and puts them back, or that changes a list's batches in place.
- A thread that spends long in native code, as in compressing a checkpoint.
- Lightning's `limit_train_batches`, for which no twin is offered.
- Loading that many loader processes hide. A twin loads alone, so the tuner left it, after 12.6 s in all against 9.1.

## Wrong guesses

- Three faulted runs ended far from their reference. The recipe had BatchNorm over two rows, and two summed runs on different pods were as far apart. With a stable recipe the same seeds passed.
- An Accelerate relaunch differed from an unbroken run, with twins or without. The script counted its batches from 0 after a resume, against the manual, and so evaluated at other steps.
- A thread inside OpenBLAS did not hang the fork in two of the tester's scripts. The twins' author then made it do so, and fixed that.

## A second trial

Another tester, also a model, had a quarter of an hour for two later changes: [the hidden child](twins.md#a-child-that-nobody-hears-of), and [the loader that a regroup leaves alone](twins.md#the-end-of-twins).
Each had brought a bug. Live runs were on one busy machine, once each.

| find | seen | now |
| --- | --- | --- |
| A regroup at an epoch's end changed the next epoch's order, if a `Job`'s script had drawn since its last step | Three of three scripts ended with other weights than an unbroken run. Before the change none did. | Fixed: none of three |
| A worker that was killed while a hook of the fork hung left its copy for good | Both copies stayed, in a script that had used SciPy's threaded FFT. | Fixed: neither stays |
| A redone step or new quotas restart a loader's processes | A module's generator there repeated its first draw, though it was named as in `state`. This was on the loader alone. | Open |
| SciPy's threaded FFT hangs in a twin, once its worker has used it | The twins' author measured 68 s against 1 s. | Open |

To save named generators in each process would cure only forked ones, and would add to a part of the checkpoint that must fit in one message. So it was not built.

- Thirty scripts had misses end their twins, at an epoch's end or in its middle, under `Job`, Accelerate, Lightning and Hugging Face. They had loader processes, streams, ragged epochs and `break`. Three showed the first find, and two were rightly refused twins.
- Nine runs on a cluster each had four kills, pauses or relaunches, with loader processes or a stream. All ended within 1e-7 of an unbroken run's weights, and left no process. Their scripts drew nothing between steps.
- On the loader alone, 300 seeded runs had regroups, joins, changing quotas and draws between steps. Twenty differed from an unbroken run before the first fix, and none after it.

Not tried: streaming or sharded jobs, gRPC, and workers of several threads.
