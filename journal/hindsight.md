# Finding the best settings in hindsight

**Problem.** `best-fixed` simulated every setting that a lower bound could not rule out. That was exact, but the
bound was loose, and local steps make the grid half as large again. A setting for each job cannot be searched that
way at all: 40 jobs with 70 settings each.

**Options.**

- *Each job's best setting alone on the link.* It ignores what a job's bytes cost the others, so it would be a weak
  rival on exactly the congested scenarios that matter. It survives as the start of the search, at 25 assumed rates.
- *Hill climbing in the simulator.* Seconds for each move, and hundreds of moves.
- *A flow model that only picks finalists* (chosen). Jobs progress smoothly, and a crossing shares its link with the
  mean number of other crossings. It scores hundreds of choices at once with numpy. The simulator then runs up to
  four settings for `best-fixed`; two more choices for `best-per-job`; and two held values of each knob, besides the
  owner's, for `best-single-knob`. Every reported time is a simulated one.

**What the estimate loses.** Simulated, on 20 generated fleets of the open corpus and 11 of made-up models, with 12
to 40 jobs. The search took 0.8 s at most.

| rival | checked against | worst loss |
| --- | --- | --- |
| `best-fixed` | simulating up to 40 settings, all that are estimated within 1.6 times the best | none, in all 31 |
| `best-per-job` | 40 further simulated moves, each of one group of like jobs | 1.6%; under 0.4% in 29 |

`best-single-knob` was not checked this way. Its finalists are ranked as if the free knob were set perfectly.

**Holding a knob.** The jobs are simply offered less: a copy of the scenario keeps only some runs of each recording.
So no policy needs to know about hindsight, and the same rivals run live. A held value becomes the job's own
setting, so the rival needs no evidence to use it.
