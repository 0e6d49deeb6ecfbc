# The round of a mirrored step

**Problem.** In a mirrored step every pod computes the whole batch, so only agreement has to cross the spine. A step takes about 90 ms, a round trip
up to 70 ms, and a congested link adds a standing queue and drops small packets too. The job should take little longer than one pod alone, so
no step can wait for the other pods. Yet no pod may apply a sum that the others do not.

The window of 16 steps that is described here [is now two](twinned-rounds.md#running-ahead).

## Options

| option | a step waits for | outcome |
| --- | --- | --- |
| votes go to the lead, and its verdict comes back | a round trip | The first trial. Measured below. |
| each pod sends its ballot to all, as in a summed step | half a round trip | Not built. That is 35 ms in 90, and every loss stalls all pods. |
| each rank computes its own place first, and its tally crosses behind the other passes | nothing, until the last pass is shorter than the trip | Not built. The hash exists only after the last pass, and the order of adding would differ by pod. |
| the ballot is checked a step late, with an undo | nothing | Not built. Every step would copy the optimizer's state, and a script would already have logged the step that is undone. |
| **the lead's pod commits alone, and the others follow** | nothing | Chosen. |

The lead's sum is right by definition, so nothing is ever undone. A follower checks the lead's hash before its own update, and takes the lead's sum
if its own differs. Its pod's ordinary redo carries that sum in, from gradients that are not computed again.

## Numbers

This is `benchmarks/fleet.py --models flow-policy --jobs 1 --part 0.5 --round-trip 70 --contenders fixed:32:1:mirror`, on its congested
spine. Each is one run of 250 steps, on five cores of a busy machine. Times are a step's mean, in milliseconds.

| pods | the lead | step | of that, waiting and summing | followers lag by |
| --- | --- | --- | --- | --- |
| 1+1 | waits for each vote | 151 | 74 | 30 to 40 |
| 1+1 | runs ahead | 69 | 2.1 | 40 to 100 |
| 1+1+1+1 | waits for each vote | 209 | 98 | 30 to 50 |
| 1+1+1+1 | runs ahead | 117 | 2.9 | 40 to 390 |

The rest of the step is the passes, their bookkeeping and the update. One pod under DDP took 50 ms a step in another run, so this model
was still at 1.4 times that, for reasons outside the round.

## What running ahead costs

- **The tally is one pod's.** Each pod tallies every place, and all apply the lead's. A worker elsewhere that must be heard, as after `stop()`, asks for
  a summed step, which comes up to a window later.
- **More steps can be done again.** A lead's pod that is cut off takes up to 16 steps that no other has. If the job goes on without it, those are done
  again on the same data. The explorer's judge and the audit's allow exactly that, where they allowed one step.
- **A follower that loses a worker fetches the state,** as it cannot finish the steps that it lags by.
- **The lead's pod keeps each sum** until no follower can ask for it.
- **A mismatch crosses in fp32,** one way, as the lead has applied those very bits. Rounding every pod's sum to bfloat16 would halve that, but a
  mirrored step would then be no exact one. Two mismatches end mirroring, so it would save little.

The window opens by one step for every two that match. So unlike pods are found in their first two steps, before the lead has run ahead. It closes
for one step after a snapshot, as all pods' weights must vouch for that.

## Wrong guesses

- A lone worker's gradient was hashed as it stood. The lead's, which is added into the copy that it keeps, then differed wherever it had a -0.
- Mirrored steps were not timed, as no worker can take over a lane. In the explorer a worker that crawled then held its job up for good.
  They are timed now, and the job sums until that worker is set aside or has recovered.
- A worker kept only the newest version whose grant it had obeyed. A follower can hear the cut of a version that is two ahead of its own, and
  then ran a step over its ceiling. It now obeys the lower of its own version's grant and any later cut.
- Halting at the least of all votes would have left followers behind at every signal, to fetch the state within its grace. They now play on to the lead's last step.

## Evidence

| check | result |
| --- | --- |
| `benchmarks/explore.py --mirrors`, 1,500 schedules from seed 2000 | **Nine failed.** Seven left a signal's step only in a stash, and one began behind a worker in reach; in none was a pod behind in mirrored steps. In one, two of three pods crawled, and the job passed its deadline. |
| the same with `--rank-state`, `--machines`, `--grows` and `--patient`, 400 each from seed 1000 | **Three failed,** none in a mirrored step. |
| `benchmarks/switches.py --mirrors --switches 150 --failovers 2`, at 256 workers | 471 steps and 4 mismatches, with no mixed round or wrong sum. With `--build hashes_unchecked`, `cotune check` found the first mismatch. |
| `benchmarks.audit run --seed 6202 --seconds 200`, on five cores | No breach in 4,090 rounds, 756 of them at the mirrored pin, and both edits of that job's record were caught. The run **failed,** as three edits of other jobs' records found too little to spoil. |

A cut between the pods, and then a signal, could leave the lead's last steps only in its stash while the other pod saves its own. Summed steps
have [the same gap](bugs/one-pod-can-apply-a-last-step-alone.md), but only within a round trip of a step's end. A mirroring lead is ahead at most cuts.
[A second reading](checks-changed-in-0.6.md#mirrored-and-rested-steps) closed that gap, and traced the failures above.
