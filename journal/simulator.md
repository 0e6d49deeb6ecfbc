# What the simulator models

**Problem.** The tuner is developed in the simulator, so the simulator must be fast enough to run hundreds
of times an hour, and close enough to live runs that a gain in it is real. It must also not share the tuner's
formula, or it would only show that the tuner agrees with itself.

## The links

Jobs are fluid flows, and rates are solved again at every event: weighted max-min within floors and
ceilings. The first version had fixed weights. Three things were added as the real sender took shape.

| change | why | effect |
| --- | --- | --- |
| weights follow `pacing.insistence` | real senders push harder as a transfer ends | with it alone, 8 equal jobs that start together stayed in step for ever, and took 5.5% longer than the link needs for their bytes |
| ±20% noise on each transfer's weight, and new weights each time the first to end has halved | real senders never split a link exactly, so equal jobs fall into taking turns | that test passes its 4% bound; 8 equal jobs under TCP tenants: 74.4 s simulated, 75.0 s live |
| one buffer's delay on the verdict while others fill the link | at 40 jobs a live step had 13 ms that the simulated one lacked | 40 jobs were 2.5% too fast before |

A heap of virtual finish times would make an event cost log n and not n, but floors, ceilings and changing
weights all break its ordering. It was not built: sharing is a fifth of the profile at 40 jobs. Links that
always behave alike are solved once, which makes two pods cost as much as one link.

At first `joint` took 10.7 s for the 40-job benchmark, where a fixed policy took 1.0 s. The time was the
tuner's, not the simulator's.

## Wrong guesses

- **A replica that lost its disk could only catch up from a majority.** Under 260 overlapping faults the
  simulated cluster then stopped for good, while the live one recovered by a cold restart. Modelling that
  restart showed the real trouble: random wipes could destroy all three disks within 30 s, which no system
  survives. Random faults now wait while they would do that.
- **Any step with a NaN loss condemned its setting.** A job that diverged, and then switched before it
  restarted, was charged with a repeated bad trial whenever it used the innocent setting again. Only the step
  that makes the loss NaN counts now.
- **A cut in rate was exempt from `largest_move` only on the overloaded link.** A job has one ceiling, so the
  same cut counted as herding on its other link. A hand-made history caught it.

## Links that UDP overfills

Live, the fleet does not get its `min_share` there. With four jobs under `fixed:1:4`, a step took 2.0, 3.8
and 4.0 s at loads of 1.0, 1.1 and 1.25, where the simulator gives 1.5 s. Crossings ran at a half to a fifth
of the floor, and past 1.0 each step lost about another second.

A model with the drop rate p = 1 - 1/load, goodput (1 - p)^3.5 and a timeout for each lost vote was fitted
to one run at 1.4. It gave 1.5, 1.8 and 2.2 s for the other three: the harm comes almost whole as soon as the
queue is always full, whatever the overload. A step function would fit, but it would describe this sender on
this emulated queue, and would hide that the sender falls short of what a scenario promises. The simulator
keeps the promise and says so in a note. The gap is the sender's to close.

## The best fixed setting

Simulating every setting is slow, and most of the time goes on hopeless ones: `untuned` runs Larkspur for
seven virtual hours. A local search over the grid would be quick, but could miss the best and so flatter `joint`.
Branch and bound does neither. The bound is the larger of each job alone on an empty link, and the best order
in which one link could finish all its jobs' bytes, which is an assignment problem. On Larkspur it leaves 8
of 50 settings to simulate, and cuts 5 of those short. A test compares it with trying them all.
