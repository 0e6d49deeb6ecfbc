# A new user's trial of 0.6

A model that had not seen the source ported a recipe with only the README, the manual, the examples and `--help`, at e8ec4c6f.
It read the source once it was stuck, in the job's last save. The export and the trial of `place` came after that.
All figures are of live training, in one run each on three cores, unless they say otherwise. The link is the cap of `examples/slow-cluster.toml`, 10 Mb/s.

## The recipe

It is PEFT's usual example: LoRA of rank 16 on all linear layers of distilgpt2, with dropout, under Hugging Face's `Trainer`. It took 300 steps of two blocks of 48 tokens
on each of two workers, in two pods. The text is Python's own help topics. The gradient has 4.7 MB, and the checkpoint 496 MB.

The port was the one import that the manual names, and it worked at the first launch. The job opened with twins.

## Advice and its effect

Twins left nothing to advise, so we set `mirror=False` with `cotune terms`, and followed what `explain` then said. Measured times are of the last eight to ten steps before the next command.

| command | setting | forecast for a step | measured |
| --- | --- | --- | --- |
| none | twinned | | 1.15 to 1.59 s |
| `terms tolerance=0.02` | twinned still | no gain | 1.05 to 1.52 s |
| `terms mirror=False` | 16 bits, packed into 9.8 | | 1.83 to 1.96 s |
| and `min_bits=2.7` | 2.7 bits, which sent 3.5 | 1.16 s | 1.07 to 1.30 s |
| or `tolerance=0.02` | streamed, after 18 steps at 16 bits | 0.99 s | 1.04 to 1.34 s |
| `pin --bits 1 --landing split` | the same | 0.93 s | 0.95 to 1.09 s |

For `place`, two jobs of `examples/train_cotune.py` each had one worker in each pod, and took 0.31 s a step with twins. It named the right swap, and forecast 0.25 and 0.28 s.
After SIGTERM and a relaunch they took 0.16 and 0.17 s. The forecast takes a worker's compute as it is, and here the twins had shared the workers' cores.

## Kills, the export and the loss

SIGTERM at step 190 left a stash, and the relaunch went on from it. SIGKILL to both workers at step 219 sent the job back to that stash, and it logged the same losses again.

| | held-out loss, by the trainer | by plain transformers, from the folder |
| --- | --- | --- |
| stock `Trainer` with DDP | 3.5368 | 3.6120 |
| cotune, through all of the above | 3.5369 | 3.6122, from `cotune export` and from `save_model` alike |

## What stopped us

**The last save took 20 minutes, after 9 of training.** `status` said only that the job waited for it, and `export` that there was no checkpoint. No earlier checkpoint had arrived either. Four things added up:

1. The example's store nodes were in no pod, against the manual's own advice, so the checkpoint crossed the capped link. It now has two in each pod, and a save of that size ended within seconds.
2. An upload waited for two token buckets in turn, each of which forgives only 20 ms. Under a small grant a piece takes 62 ms, so the waits added up. It now waits in the first only for the pieces before.
   The pacer alone, on a real clock under a ceiling of 10 Mb/s, gave 7.08 Mb/s before and 10.07 after, in each of three runs of 3 MB in turns. The excess is the bucket's depth.
3. One pod uploaded the only large shard, but each pod has half of the grant for that.
4. The checkpoint holds the frozen base, and its tied embedding twice: 496 MB for 82M values.

Our first guess was that a twinned round's few bytes had set the upload's rate. Here the floor equalled the ceiling, so they had not.

With the store nodes in pods, `cotune export` had fetched 435 MB after 12 minutes, and said nothing. A caller in no pod gets a share of `store_cap`, which is `fleet_cap` by default. The example now sets its own, and the export takes 6 s.

## What misled us

| it said | the truth | now |
| --- | --- | --- |
| "undoing settings that failed, for 17% of its time. A higher min_bits would keep it from them" | Nothing had failed. A signal came during a switch, and the whole relaunch was booked as that switch | a later cause outranks a switch, and the words name switches |
| "110 rounds here and 243 rounds in its family", of the only job | each relaunch or change of terms filed a copy of its trace as a relative's, which the fit used too | a job that returns takes its trace back |
| "streaming only while its drift keeps to its budget", under a pin | a pin heeds no reading | it says so |
| "does not offer 32 bits x1, twinned; it offers bits ... 32 and accumulation 1, ..." | `mirror=False` forbade it | it names the kind of step, and the terms |
| four lossy options, to a job with `mirror=False` | twins were exact, and about as quick | the terms say what it forgoes |
| "Its terms: no limit given" | the defaults are the strictest limits | "the defaults" |

The manual did not say that `mirror=True` replaces twins, and its contract and its page on memory did not name them. The page of limits kept an older form of an open bug.

## What is left

- Items 3 and 4 above. The first touches the promise about grants, and the second the format of checkpoints.
- By its code, an upload within a grant goes at the last round's rate, or at the floor. After a twinned round on a link with a real round trip, that is the floor. We did not measure it.
- A change of terms that keeps the setting counts as a restart, and its entry does not name the terms.
- A job that is alone can get an entry that reads "others lose more by waiting".
- `cotune export` shows no progress.
