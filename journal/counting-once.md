# Counting each sample once when streaming pods are saved or united

**Problem.** A streaming pod steps its optimizer before the step commits. So when a worker dies, the other pod has nearly always
updated for a step that is then aborted. If the job streams on, that pod keeps its update. But under torchrun the survivors
are saved next: the update went into the checkpoint, and the restart did the step again. A live test, in which each sample has
a weight of its own, counts 3,412 for 3,408 samples without the cure below. The test had been limited to on-time landing, as a
checkpoint of one pod's own weights also counts that pod's late pieces double, and the other's not at all.

## Options

Only the last was built; the rest were weighed by reasoning.

| option | why not |
| --- | --- |
| undo the update | three more copies of the weights, written at every step |
| update only once all pods have their sums | one more crossing of the spine in every step, and the race remains |
| finish the step before saving | needs a script that still steps, a quorum, and a step shorter than the grace |
| count the step as done | drops the other pods' samples. It is kept for where pods cannot settle |
| **the state names the spans of the order that its weights hold** | |

The spans ride on the settling's pieces. A micro-batch in one is counted but gets no backward pass, so a pod that has nothing
else takes no optimizer step. They are positions in the order, so they hold at another size. With a `DistributedSampler` and
another number of workers, as many samples are left out, but not all the same ones.

The same rule, that a pod's distance lands once and at the share for which it was earned, was missing in four more places:

- After a fault, pods united without settling. They now settle in a generation of their own.
- A settling after a loss weighed pods by the workers left, 1/3 and 2/3, and at 4 bits whatever the setting.
- A lost pod's share went to the others, whose distance then counted double.
- A periodic checkpoint never settled. It does now where that is cheap. Always settling would cost 11 steps' link time in every
  ten minutes, to gain [under 0.1% of the loss](streaming-research.md#shards-settling-and-restarts) at each restart of all workers.

Going back to a copy also took one pod's own weights, and sent them over the spine: 96 bits a value, or 270 steps' worth. A copy
now holds a pod's two sets of weights, so each pod goes back to its own. That makes it a third larger.

## What the explorer had excused

| exemption | now |
| --- | --- |
| any hang or error, once a save on the way out held weights that were going bad | It hid a real fault: a signal while the job was going back saved the NaN step. The doubt now stays with the state, and with its copies. What is left follows from promise 4: the step's loss must have been finite, and the job must fail by name |
| the same for a second launch's save | the same rule. Vouching for it would lose the three steps that vouch |
| a stash counted as saved | only if the store refused, or a cut, pause, failover or bad network used up the grace. A worker that came late to a save was let go with a later step, and now asks again |
| any worker that waited out its patience after the job's end | only a process that was never in a generation, which cannot tell a finished job from a relaunch. Any other takes the lead after 30 s, and asks the ledger. One that was cut off as it fetched had never watched its lead at all |

Campaigns under the stricter judge found these too, in 18,000 schedules:

- A launch that began while the last was saving took the generation, and deleted the stash. A worker that is leaving now holds
  a lock in the stash's folder, and a new process waits for it.
- One side saved step s while the other held s + 1 from a later generation, which was dropped. The ledger now keeps the last eight
  handovers, and follows a state's line through them.
- Workers passed their grant in three ways: their lead had died, they had found a new lead that had not called them, or their lead
  was silent between rounds. All three now hold back.

A campaign of 12,000 fresh seeds then had four alarms. They had three causes, and each is now a story:

- A second launch took no state from a first that was between generations (seed 205125, three steps). The first now says that it
  regroups, and hands over at the next generation's first commit. The controller waits for that only while its lease is fresh.
- A replaced process whose rank was held in a crew of new ones was never heard (seed 204195). Its hello is now held against the
  ledger. Only it is dismissed, as the crew may be a rightful launch.
- A job whose last step met one bad batch ended unsaved. Two such alarms were first put down to the toy, but a real job did the same.
  The trainer now says whether a batch is to blame. With no other worker's batch to compare, finite weights that the last update
  made useless would be saved, as they would by a job one step shorter.

## A replacement

The others stand still while it takes the state. Replaying their steps to it is not exact, as the script's own code between steps,
such as an average of the weights, would not run. So the pause was cut instead. At 100M parameters a streaming pod's state is 1.6 GB.

Live training, `python benchmarks/losses.py rejoin`: the median and worst of three pauses, in one run each. Old and new took turns on
three cores that other work shared. The second machine has 8 cores to itself, and there a page's first use is far dearer.

| | streaming | summed | second machine: streaming | summed |
| --- | --- | --- | --- | --- |
| before | 5.3 s, 5.5 s | 3.6 s, 3.9 s | 25.0 s, 27.7 s | 15.9 s, 17.3 s |
| the giver sends its tensors' own memory, and the taker copies only the optimizer's | 9.7 s, once | | 11.8 s, 12.1 s | |
| and the taker touches its memory first | 2.4 s, once | | 7.3 s, 7.7 s | 7.8 s, 8.1 s |
| and a fused optimizer's state is not copied again | 2.1 s, 2.2 s | 2.2 s, 2.3 s | | |

A streamed step takes 1.3 to 1.7 s there, and a summed one 2.5 to 3.8 s. About 0.8 s of the pause is the transfer, which one core
seals and sends. The rest is loading, mostly the first use of the memory that the optimizer and the pod's own weights keep.

Wrong guess: large pages were to make the receiver's memory cheap. In a virtual machine their first use cost 2.4 s a GB, five
times that of small ones, and the pause grew. Opening the records costs 0.11 s a GB. So the replacement touches its memory
before it says hello.
