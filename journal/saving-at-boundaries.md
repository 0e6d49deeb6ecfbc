# Saving only at a step's boundary

**Problem.** Up to 0.5.1, a signal's handler saved from wherever it found the script. So the save had to guess what the script was in the middle of: which random state it meant to go back to,
which tensors were its real weights, which collective a peer was in, and which hook each rank had reached. Each guess had wrong answers, and each fix added another guess:
a [search of the heap](bugs/a-resume-omits-an-evaluations-draws.md) for generators, [SIGURG](bugs/one-ranks-signal-left-only-a-stash.md) to borrow a busy script's thread,
[hidden weights](bugs/a-returning-handler-undid-a-settling.md), and [a copy for each hook](bugs/one-ranks-hook-was-never-finished.md). No save could supply what an evaluation had yet to do.

**Choice.** A save holds only bytes that the script's own thread took at a boundary: when it asked for a step, called `step_done()`, or was about to call `evaluate`.
A relaunch calls `evaluate` again, so nothing that it does needs saving. [The manual](../docs/steps.md#evaluating) has the rule.

## How it works

The handler only notes the signal. A thread hears it through `set_wakeup_fd`, so a script that is in native code is still saved, and then ended (`torch/engines/preemption.py`).
A snapshot is the bytes of a checkpoint's shards (`torch/boundary.py`), which the worker's thread uploads without the script. That thread first waits, as a script that comes back has more to save (`worker/recovery/busy_script.py`).

| the busy script has | it is awaited for | then |
| --- | --- | --- |
| a snapshot from before `evaluate`, or a trainer's hook | a tenth of the grace | that is saved, and the relaunch repeats the rest |
| one from `step_done()` | the grace, less 4 s and the upload at 25 MB/s, but at least half | that is saved |
| none | half of the grace | the other ranks save its step, with its generators as of the commit. A job with `state` or a trainer cannot do that |

- The round that opens a save says whether any rank is still busy. If one is, all save their snapshots, and compare those hashes. A rank that has rounded its weights since then no longer spoils the save.
- Of a step's repeatable snapshots the first stands, as only that is common to all ranks. A later `step_done()` replaces an earlier one. A stash always takes the snapshot, as no rank knows what the others stash.
- If a signalled rank is replaced, the survivors go back to their snapshots too, so that all evaluate together.
- A streaming pod cannot settle under a running script. Its snapshot is unsettled: every pod adds the moves that it has not landed, and a load lands them. So one pod can resume or export it.
- A step whose collective waits for three tenths of the grace has lost a peer. It leaves the loop, and the step before is saved.
  So does any step that is still running at two fifths of the grace, if the signal would end the script anyway. The handler only raises: the save is that of any other exit.

## Rejected

| option | why not |
| --- | --- |
| take back the draws that follow `step_done()` | the job would differ from the stock script with no fault at all, and a prefetched batch would come twice |
| save the generators as they are at the signal | a script that isolates its draws with `fork_rng` would become wrong |
| settle the pods before each snapshot | each evaluation would cost an exchange over the spine, with no signal |
| settle on the worker's thread | it writes the weights that the evaluation reads |
| take a snapshot after every step | see the cost below. The job does so only after a step that took over a quarter of the grace |

## What got worse

- A script that draws after `step_done()` without `fork_rng`, and outlasts the wait, is [refused at its relaunch](#work-that-a-save-lacks). The search of the heap had made that exact for draws that were already made.
- A step with no snapshot is redone if the script's next step outlasts the grace in native code, or under a handler of the script's own.
- A trainer's relaunch repeats all of the step's hooks, where 0.5.1 began with the one that was cut short. Each counts once in the saved state, but may log twice, and the check against Hugging Face's trainer now expects that.
  Lightning then wrote its checkpoint again as `-v1`, so it may now replace a file of the same step and weights (`lightning/rewriting.py`).
- The long wait after `step_done()` leaves the save less time to outlive a fault. Of 400 patient schedules in the explorer, two left only a stash, and one of those, seed 9100017, was saved by 0.5.1. Neither lost a step.
  The 4 s were chosen with a known script in view, whose evaluation takes 20 s, so that script is no evidence for them.

## Work that a save lacks

A save from `step_done()`, or one that leaves a busy rank out, lacks the rest of that rank's work for the step. The relaunch had other draws, or lacked a best loss, in silence.
Now each rank's own part says whether its work was cut short, and whether the script was ever seen to draw there or, after `step_done()`, to change its objects (`torch/checkpoint/late_work.py`).
Once both are known of a job, from any ranks, it is refused until it passes `keep=["step"]`. That may be at the load, or at the relaunch's next evaluation.
Draws that are under way at the signal count too, but only without `step_done()`. Counting them after it was a mistake: nothing shows that they are inside `fork_rng`, so five exact scripts of the table were refused when a signal met a launch's first evaluation.
A script that does not fork is still refused, at its next evaluation.

To refuse every such save, or to go back to a checkpoint, would be exact in all cases. Both were rejected, as they would cost a script that keeps the contract a launch or its steps at each signal in a long evaluation.
So `step_done()` is still believed where nothing speaks against it: if the only work of the whole run was the part that was cut off, or it writes only to unregistered objects.

At first only draws and objects were watched, an exception cut nothing short, and trainers and Accelerate got only a warning. Now the weights, buffers, rates and moments are watched too, under every interface.
That takes two more hashes of the weights for each `step_done()`, whose time was not measured. The moments were first read by their versions and a sample, which missed a write through `.data` to a few of them (K7). Now they are hashed twice too.
A generator cannot tell an exception from a `break`. To count every such exit as a cut would refuse each relaunch of a script that leaves at a time limit, and elsewhere only opens a `DataLoader` after `step_done()`.
So an exit counts if the script has drawn since the call, or is seen at any step to do more than draw.

## Why a handler still raises

Elsewhere a handler only sets a flag. But a step that hangs in Python has no snapshot, and the script's thread alone can give the step before it. With the raise at two fifths of the grace taken out,
the manual's loop saved nothing when both ranks slept in step 6, where it had saved step 5. Only a snapshot at every step could replace it, at the cost below. The handler saves nothing, and raises only where the signal would have ended the script.

## Cost

This is the time from `step_done()` to the loop's next body, with no signal. A snapshot before `evaluate` is the same copy. Each range is of three runs' medians, alternating between the versions, on one thread of a busy machine, under AdamW.

| job | 0.5.1, ms | now, ms |
| --- | --- | --- |
| a tiny model, whose step takes 3 ms | 1.6 to 1.8 | **3.3 to 4.4** |
| 25 million weights, whose step takes 650 to 960 ms; at every step | 262 to 331 | 66 to 89 |
| the same, at every third step | 300 to 644 | 76 to 96 |
| the same, on two workers that share a machine | 189 to 215 | 30 to 35 |
| the same, streaming | 242 to 625 | 191 to 205 |

A tiny model pays for making the shards' headers. A large one pays for new pages, so a script that takes a snapshot at every step keeps its memory.
A trainer's snapshot now holds the optimizer's moments too. Peak memory was not measured, nor was a model of over 25 million weights.

## Wrong guesses

- A generation's `sources` were read as the ranks that give state. They are listed by receiver, so sharded jobs and the survivors' way back broke.
- The first test of an unsettled snapshot had no move left to land, so it passed whichever shards were chosen.
- The note that a signal may need a snapshot was cleared at each commit, which missed a signal in the step that it let finish.
- A save after a stopped job's last commit forgot the stop, and the relaunch trained on. A model found it, testing from outside.
- Models also found that a hung micro-batch saved nothing, that a save which gave up left with no goodbye, and that a hung rank was awaited as long as one that still worked after `step_done()`.

## An abort at exit

A worker once died at exit with "terminate called without an active exception". One cause was reproduced: a daemon thread was still in gloo's wait as the interpreter ended. It now polls on its last turn, and keeps its tensor (`test_lockstep.py`).
