# The last check of 0.5

The audit had [never passed on this release](outside-check-of-0.5.md#the-audit). A model that had written none of the product ran it again, with seeds that were fixed beforehand.
That model then changed the judge, fixed what its fuzzing found, and made the settlings coarser.
Another model read the changes to the judge's checks of work and of streams, and found them as strict.

## Every run of the audit

All are live training for 300 s. A run passes if it has no breach, and if every check catches its spoiled copy of the record.

| seed | commit | where | faults | rounds; streamed | result |
| --- | --- | --- | --- | --- | --- |
| 6101 | `b338edd3` | 12 cores | 206 | 8,626; 6,888 | **failed,** with 82 breaches: (1) and (2) below |
| 6101 | the same, with a changed audit | 12 cores | 208 | 12,355; 7,729 | **failed,** with 44 breaches and one spoiler missed: (3) and (4). It was ended by hand |
| 6101 | `e99230b4`, with the audit of `62de16cb` | 12 cores | 208 | 12,136; 7,284 | passed |
| 6201 | `ee64c1d0` | ten machines | 193, and five power cuts | 12,396; 6,938 | passed |
| 6103 | `69526d5b`, with [coarser settlings](settling.md#a-coarser-grid) | 3 cores | 207 | 2,740; 1,847 | passed. This seed was chosen just before its run |
| 6102 | `2046ac41`, the final code | 10 cores | 234 | 10,279; 5,082 | **failed,** with 4 breaches: (5) and (6) |
| 6202 | the same | ten machines | 204, and five power cuts | 11,606; 5,370 | **failed,** with 3 breaches: (7) and (8) |

### Where the audit was wrong

1. **It took a running average for the agreed weights.** Four jobs end at a target that their script judges, and so are now shown an average. The judge therefore saw none of their settlings, and all 80 such breaches were theirs.
   Passing `average_weights=False` would have left the default unchecked. The record now has both sets, and the old checks run on the latest weights with the same limits. A script cannot see those, so the client reads them from inside
   the job, and the operator from an export's shards. The new check `averages_follow` holds each step's average to its formula within 0.001, and wants that very average in each export and at the end.
2. **It dated a job's going back by its next step.** Two streaming jobs rightly gave up a pod that had been cut off for 7 and 9 s, as they save every 2 s. Further faults then held them up for 25 and 45 s, and the judge found the cut long healed.
   It now asks who was lost when the generation that went back began. A holder that is lost only after that no longer excuses anything.
3. **The new job `sharded` could not be read back in time.** Its eight checkpoints of 17 MB were paced at the fleet's cap of 1 MB/s, so the nodes ended before the other jobs had been read. The cluster now has a `store_cap`.
   The operator also no longer waits 90 s for a fork that failed on a full disk.
4. **The new check missed a case.** An average begins as the latest weights, and a settling just then moves only those.

### The breaches on the final code

Every check caught its spoiled record in both runs. Neither the product nor the judge was changed afterwards, and neither run was repeated. Nobody else has checked these readings.

5. **The product is wrong.** [A spare process took a holder's rank](bugs/a-spare-took-a-holders-rank.md), so `thin` gave up 239 steps and then stood still. That gave three breaches.
6. **The judge is wrong.** It found the mean of `hasty`'s pods off by 0.67 after a step. But it had paired that step with the next one of another run, 52 s later, as a late landing leaves both with the same agreed weights.
   The step's real successor began from the rightly settled mean.
7. **The judge is probably wrong.** Two launches of `twice` began 4 s apart, around a cut, and the later one was told that another had taken its place. The judge allows that error only to the earlier. No step was lost.
8. **A limit was passed, though no work went missing.** In the second step at 1 bit, one rank of `wide` had a share of 0.29 in the sum, where the least is 0.3. Its neighbour had 0.31, and both had 1.1 a step before. The bold form holds values back,
   and over those 19 steps the weights stayed within 1.03 steps of exact sums.

### What it now covers

| new | how it is judged |
| --- | --- |
| `coded`, with `min_bits=2.7` on two machines of two workers | each rank's share of the sum within 10%, and the sum's norm within 5%, as at 4 bits |
| `sharded`, with 4.2M values on three workers of one machine | 256 scaled copies of the judged weights must stay in proportion, to the bit. `heavy` has eight |
| shared memory | each step logs whether its process maps a neighbour's segment. Both jobs' spoilers need a step that did |
| skewed clocks | the record's times come from each machine's steady clock |

It still does not cover a streaming job with a sharded update, an optimizer with state, FSDP2, or a job of over four workers.
A second reviewer found three more gaps. The final average is checked only for agreement, an average that vanishes on all ranks passes, and a job that stays `forking` counts as ended.

## The question for several machines

**Does an acknowledged checkpoint, a ledger entry or a stash outlast a real power cut, and do the promises hold while clocks disagree and jump?** The store is new in this release,
and had never lost unsynced writes. One machine cannot answer that, as a killed process keeps its page cache and all processes share one time of day. The audit has ten hosts, each with its own address,
disk and clock, so ten small machines are the fewest that serve.

They were virtual machines with 17 cores in all: one for each node, three for each pod and two for the operator. A power cut killed every process and dropped all unsynced writes, and the host was started again 3 s later.
Clocks began between a day behind and three days ahead.

| seconds into the run | beside the audit's own faults |
| --- | --- |
| 53 | one controller loses power |
| 73, 113, 148, 273 | clocks jump, some ahead and some back: the controllers' by 2 hours, the pods' by 10 minutes, the stores' by 3 days, and all nine by 45 s |
| 88, 288 | all three stores lose power |
| 128 | one pod loses power |
| 218 | all nine lose power |

Every kept checkpoint read back right, and no ledger entry was lost. The run does not answer for stashes, as the judge excuses any unacknowledged step whose holders all lost power.

The way in which a store node writes and syncs an upload was rewritten after that run. **Does the answer still hold for the final code?** The same machines and cuts serve, with seed 6202. It does: all 113 exports were right, and no ledger entry was lost.

## Fuzzing

A throwaway script damaged sound inputs, both byte by byte and field by field, for 120 s each with seed 6301. A case failed if it raised anything but the decoder's own error, took 5 s, or added 200 MB. None did either of the last two.

| input | cases | found |
| --- | --- | --- |
| the bounded coder's payloads, with the checksum off | 1,235,000; and 430,000 under ASan and UBSan, with seed 6302 | nothing |
| streamed blocks and factors, through both native builds and numpy | 253,000; and 51,000 under those | nothing; the builds always agreed |
| a settling's payloads, for 60 s | 287,000 | a frame could claim any amount of memory; and errors of the wrong kind |
| sums that leave out their zeros | 726,000 | errors of the wrong kind. Reading the code also showed that a pattern could inflate without bound |
| references to shared memory | 497,000 | nothing |
| a job's requests to three live store nodes | 12,900 | nothing that outlasted its connection |
| a store node's file names, tombstones and list of members | 37,000 | **a dangling link, or a name that is not text, kept the node from starting.** It also vouched for a folder, and believed a list whose hash was damaged too |
| one of three Garage databases | 64,000 | **one damaged bucket name kept that job's checkpoints from being moved,** though two disks had it whole. Damage that read as deep nesting was not caught, here or in a list of members |
| shards' headers | 890,000 | an export of a foreign header ended in a traceback |
| a stash's files | 46,000 | **a damaged index raised `KeyError` as the stash was loaded** |
| cluster files, tickets and scenarios | 13,000 | nothing |
| reports to a live leader | 1,700 | nothing that outlasted its connection |

Those finds are fixed, each with a test. The first guess at Garage's was wrong: that a damaged record could outvote two sound ones. That was a bug too, but the fuzzer still failed after its fix.

On the final code, the two coders, settlings, store requests and files, Garage's databases, stashes and configuration files were fuzzed again, with nothing new.

Two things were left. A message that nests a thousand deep raises `RecursionError`, and a download with an infinite floor `OverflowError`. At a store node or the leader, either ends only its sender's connection.
Such nesting in a stash's header or a sparse sum is not caught either, but no damage to a disk or a link is likely to make it.

## Alerts

`promtool` 2.42 accepts all 20 rules, and `tests/controller/test_alerts.py` passes with it. `benchmarks/alerts.py` had fallen behind: it reported no standstill, and damaged blocks that the store no longer has.
With that mended, all 20 fired in a real Prometheus, `CotuneJobWaiting` among them, and none while all was well.

## Switches

| `benchmarks/switches.py` | commit | result |
| --- | --- | --- |
| 8 workers, 40 switches and 2 failovers | `ee64c1d0` | no mixed round, wrong sum or hang in 352 steps |
| 256 workers, 1,000 switches and 10 failovers, on 10 cores | `2046ac41` | none in 3,753 steps |

## The explorer

Of the 1,000 schedules from seed 4900000, on `2046ac41`, one fails the judge. In 4900392 a worker left with step 1 only in its stash, just after its job had given that step up. The next launch resumed from that stash,
so no step was lost. Whether the worker should have saved it in the store was not settled.

## Scripts of earlier finds

All 175 scripts that outside testers have written, which are not in this repository, ran on the final source. As written, 163 pass.

| the other twelve | why |
| --- | --- |
| three look for Garage's files or process, and one for a table cell that the report has changed | an updated copy of each passes |
| five need an upgrade step or a new option, or meet a documented refusal | likewise |
| one passes an optimizer that Accelerate has prepared | it is refused before its first step, and needs `cotune.accelerate` |
| one on streaming, run with no option, did not end in its 120 s | by arithmetic, its 32 bits need 176 s |
| one expects a setting of under 16 bits by default, under AdamW and Muon | the cautious coder is not the default |

With `tolerance=0.02`, eleven of the twelve scripts on streaming pass, though those with unshuffled data then sum. [The model of two tables](separate-adams.md#still-at-its-limit) does not.

## Installing it

`./cotune-demo` ran in a fresh clone, and kept every promise, though it claimed no saving. The forty-job fleet ran from a wheel, outside the checkout. The first such wheel lacked the bounded coder's
kernels, as the sdist had missed a header; a test now checks for that. The first whole version could not be timed beside this one, as it lacks the `cotune.lab` that the benchmarks need.

The explorer's test that a broken build lets two sides go on stopped finding a schedule among its first 1,000, with three workers. Later seeds still found three, so it now uses six workers, where seed 28 does.
