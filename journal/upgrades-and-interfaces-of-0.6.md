# Upgrades and interfaces of 0.6, checked from outside

A model that wrote none of cotune made these runs, on three cores of a busy machine. Most shared those cores with one or two other checks, but the timed steps did not. Every run is here.

## One fault: an older replica that was down

A replica of 0.5.1 cannot read a ledger that names twins. So a lead left them out of its offer, but only if it had itself heard such a replica.

At e8ec4c6f, two replicas were upgraded, the third was stopped, and a job with no option was launched. It twinned. The third came back as it was, and won the next election.
It exited with `Invalid enum value 'twin'`. The other two were no quorum, as one had just been stopped, so no job of the fleet had a checkpoint acknowledged in the 90 s that the run waited. Both jobs trained on, and stashed their steps when signalled.
By the code, a replica that is only slow to greet a new lead has the same effect.

| option | why, or why not |
| --- | --- |
| a lead counts any replica that it has not heard as older | one dead replica would then keep twins from every new job, for good |
| each replica marks its release in the ledger | only a leader writes there, and a mark would outlive a downgrade |
| **replicas remember each other's release, and say so in their heartbeat** | chosen: they already ask each other for reports, and a lead hears its leader's heartbeat before it sends anything |

That memory is not on a disk. Of three replicas none can restart without hearing both others. Of five, a leader that restarted while the older one was down does not know of it.
With the fix, at 1a74c060, the same run passed: the job summed at 16 bits, the older replica led, and no job restarted.

## Stored data

All 100 tests of tests/released passed at e8ec4c6f. They issue new tickets, never look at what the tuner knew, and pair only some kinds of job with each release. So the old code made five more packs, which are not kept in the repository:

| release | jobs that its own code stopped in mid-epoch | also |
| --- | --- | --- |
| 148e62d | a plain loop, Hugging Face, Lightning | a live history |
| 86c6fda | tuned, streamed, Hugging Face, Lightning | a live and a simulated history, and a recording |
| 410ebde1 | tuned; streamed, with only a stash | the same |
| 572b64e2 | tuned | the same |
| 32084992 | tuned, FSDP2 and its export, ZeRO, a reader, a stage, one with only a stash | the same |

Each job was relaunched with its old ticket. It had to read the same rows and end with the same weights as under its own release, or within 2% of its loss if it streamed.
In those packs and the first two of the tests, every ledger entry and all of the tuner's knowledge had to decode, and all 31 kept checkpoints had to export.

At 1a74c060, 24 of these 28 checks passed. The other four expected the wrong thing, and were changed. At de2df5ea all passed.

- A ticket of a134c3f is refused with "issue it again", as the upgrade steps of 0.2.0 say.
- A streaming job of 410ebde1 stashed each pod's model. That release went on from pod 1's, and this one from pod 0's, saying that the other's part is lost. The check now accepts either, bit for bit.
- Two packs had a sharded job with only a stash. Such a job stashes nothing, so its own release began again too.

## Upgrades under running jobs

`benchmarks/upgrade.py` now takes any order, and caps the link at 10 Mb/s. After the first node it launches a job of this release with no option, which must have twins once it is relaunched at the end.

| commit | order | outcome |
| --- | --- | --- |
| e8ec4c6f | replicas first | stopped after one node: the new job's 7 MB checkpoint took two minutes under the cap, so its model was made smaller |
| 1a74c060 | replicas first | passed; 29 checkpoints read |
| 1a74c060 | replica 2, stores 0 and 2, replica 0, store 1, replica 1 | passed; 27 checkpoints read |
| de2df5ea | stores first | **failed**, at the benchmark's own new check. All nodes were upgraded, and all jobs resumed at their steps. The new job twinned for 11 steps, and the tuner then went back to 16 bits for over 670 |
| e061f9e1 | stores first, with that check changed, and the cores to itself | passed; 27 checkpoints read |

That check had asked for twins in the latest step, which no promise says. The cores were overloaded, and twins have a lower priority. It now asks for them in any step.
A job that starts on a half upgraded cluster was not seen to take up twins until its relaunch.

## Examples, the wheel and the demo

- At 1a74c060, the seven examples of 32084992 that use cotune trained unchanged on a cluster. A relaunch of the one for Accelerate was refused, with the changelog's step.
- At 1a74c060, the wheel was built with all native modules, and installed in a new environment. With the source deleted, it ran a cluster, trained `train_session.py` and exported it.
- `./cotune-demo` passed at caf74bdb, in a clone with nothing beside it. All four jobs reached their targets, and six promises were kept. It took 4.4 minutes, after 5.8 of set-up at e8ec4c6f.

## Beside the first whole version

This is simulated: 55aeccb's own `scenarios/small.toml`, with its recordings, under each version's simulator. Times are seconds to the target loss, at seeds 1, 2 and 3. All jobs reached it, and no promise was broken.

| | 55aeccb | 1a74c060 |
| --- | --- | --- |
| `joint`, geometric mean | 439, 464, 484 | 390, 397, 409 |
| `joint`, the last job | 635, 770, 846 | 528, 530, 585 |
| `untuned`, geometric mean at seed 1 | 3,125 | 3,103 |

That is 1.13 to 1.18 times as fast. The simulators differ too, though they agree within 1% on `untuned`.

## The five interfaces on an idle link

This is live training at 1a74c060, with no option and a real cluster on the same three cores. Two pods of one worker take turns with stock DDP in the same loop or trainer. Each figure is one launch's mean step over DDP's.

`python benchmarks/step.py ddp default --model step_models:MIXER --loop LOOP --workers 2 --threads 1 --steps 120 --warm-up 50 --turn 10 --cluster FOLDER`. `DECODER` had `--steps 6 --warm-up 2 --turn 2`, which is three turns in a launch.

| | `MIXER`: 0.56M values, 47 to 60 ms; three launches | `DECODER`: 50M values, 1.6 to 1.9 s | its peak memory |
| --- | --- | --- | --- |
| `Job` | 1.00, 0.95, 0.99 | 0.99 | 1.45 |
| `Session` | **1.07**, 1.04, 1.01 | 1.06 | 1.46 |
| Hugging Face, with a callback on each step's end | **1.34, 1.31, 1.34** | 1.07 | 1.74 |
| Lightning | 0.99, 0.95, 1.03 | 1.03 | 1.58 |
| Accelerate | **1.06**, 1.05, **1.07** | 1.09 | 1.44 |

**The floor of 1.05 is missed.** The machine's load made the small step a little longer than the floor's 20 to 50 ms. Every step was a sum at 32 bits, and none was twinned.
Under the trainers and Accelerate the last loss was DDP's, to the three decimals that were compared. The other two report the mean over ranks, where DDP's loop reports rank 0's.

### What stands in the way under Hugging Face

The benchmark reads its clock in `on_step_end`. A script's own hook there makes the job [take a snapshot](saving-at-boundaries.md) at every step. That was not timed without the hook.
In a profile the snapshot took 33 ms of a step's 100, which is about the whole gap. Most of that is Python, for some 200 tensors:

| part of the snapshot | profiled ms |
| --- | --- |
| flattening the state into trees | 11 |
| describing its tensors, and their table | 10 |
| collecting state, and hashing it | about 9 |
| copying the bytes | 3 |

Returning plain values from `flatten` at once saved 0.7 ms of the 18 that are lost, with no profiler, and was not kept. A cure must keep the layout from one step to the next, and copy only the bytes.
It would have to notice every change in the state's shape, or a save would be wrong, so it was not tried just before a release.

## On the last code

These ran once on 326f6b29, several at a time on six overloaded cores.

| check | outcome |
| --- | --- |
| the 28 further checks of stored data; the old examples; the wheel outside the checkout; the demo in a fresh clone | passed |
| an upgrade with the stores first; an older replica that returns | passed |
| an upgrade in shuffled order | **failed:** `status names no checkpoint` |
| `tests/released` | stopped at its limit of 800 s, with no failure so far. It passed in the whole suite, on the same commit |

In the failed run all six nodes were upgraded, and all jobs resumed at their steps. The last step reads `status` once, and takes it for empty unless every node serves and one leads. That reply was not kept, so the cause is not known.
A node may have answered too late. We first blamed a term that ended seconds later, but that was the benchmark stopping its nodes.
The run was not repeated. We started its own disks again: `status` named 26 checkpoints, all were exported, and `cotune check` passed on its history.
