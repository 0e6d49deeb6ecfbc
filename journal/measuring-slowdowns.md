# How the tuner measures what a setting costs

**Problem.** The [first learner](learning.md) corrected a table of priors that had been drawn from three recordings. On
other models it followed the table, and could not tell that a rung had halved a job's progress.

**Choice.** A slowdown is the sum of four parts (coding, drifting, batching, luck), each a Gaussian process over settings
and phase, with wide priors (`tuning/learning/slowdown.py`). One fit joins them with a family's loss curve, and with
[what workers measure](measuring-harm.md) (`tuning/learning/fit.py`). It also fits how far real losses stray from a smooth curve,
so a rough model leaves more doubt. The planner pays for doubt, and a trial is made only if its answer could repay it.

All figures are simulated, on open models. They are `joint`'s time over `best-fixed`'s, unless they say otherwise. One
scenario moves by 2 to 3% with any change at all.

| step | effect |
| --- | --- |
| a job waits out a hump or a first plateau, as a switch begins the wait again | 1.11 to 0.99 on a first pass of the corpus |
| a check against a harmless setting, for 2% of a family's time | a rung twelve times slower than its prior: 3,372 s to 887 s |
| no loss is expected to keep falling faster than the root of the progress (later its fourth root, for `muon-lm` live) | 1.04 to 0.98 on seeds 0 to 23 of the whole corpus |
| ignoring the codec's reported error | 2.4% slower, so it stays in the prior |
| a tenth of a link's jobs may move at once even when it is urgent, not a fifth | 4% slower |

**Wrong guesses.**

- *A family will see a slow rung in its loss.* Not if all its jobs open there and stay: that is just a slow curve.
  Hence the checks.
- *A stall is a slope that collapses.* `student` loses two thirds of its loss in ten steps, and then falls steadily at a
  seventh of that slope. Every setting was convicted in turn, at 32 bits too, and fleets took up to 1.29 times
  `best-fixed`. Recordings that were cut short, or made up to be smooth, had hidden this.
- *A job should open exactly as written.* Two rounds pass before a change can land. With 40 jobs in fp32 on a full link
  that cost 3 to 5% overall, and once 200 s of a run of 300. So where a link is known to be crowded, a job opens at its
  owner's batch and a harmless rung.
- *A finite schedule can spend a budget on low rungs.* It was allowed what workers' readings put at 1% of its final loss.
  Live, 16 models kept within 2%, but `dino-lora` ended 1 to 12% above DDP, and over 2% at eight seeds of ten. Even 12 steps
  at 0.5 bits and 26 at 2, of 400, went with 4 to 6%. With the budget gone, the four runs that stayed at 4 bits still
  ended 0.8 to 2.6% above, and twelve at 8 bits ended within 0.1%. So a schedule of under 500 steps keeps 8 bits. That limit was
  chosen on `dino-lora`, which is therefore no longer unseen in live runs.
- *A scheduler means a finite schedule.* Many only warm up. `torch/foresight.py` reads the simple ones ahead.

**The ceiling.** The oracle rides each wiggle of single recorded runs, and `best-fixed` is picked from the same runs, which
have up to 10% of noise. Both flatter the rivals. Runs of the corpus are 50 to 3,000 steps long, and the shortest end
before a trial could pay.

Trials made only out of doubt have since been deleted: see [tuner-parts.md](tuner-parts.md).

**Not built.** A rung for each tensor; a table already costs only its touched rows.
