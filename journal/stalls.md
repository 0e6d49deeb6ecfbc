# Telling a stall from noise, a rest and a hump

**Problem.** A setting can stop learning without warning, and must be left within about two minutes. But
real loss curves rest: the wide model sits at 2.9 for 30 steps, and the small one's slope falls threefold
within a doubling of its steps. A false alarm bans a good setting.

All figures are simulated.

| design | what happened |
| --- | --- |
| a hinge fit within one setting, 2.6 deviations, the ban spread by simple rules (`9e94e84`) | false alarms and their bans cascaded until jobs ran at 32 bits or never finished |
| the line after the onset anchored only by the blocks just before it | false alarms fell from over half of the runs of one recording to 5% or less: the bend of the curve had been read as a stall |
| the test made across settings, since jobs wander while stalled | 1.037 times `best-fixed` on honest scenarios, from 0.956: deleting a false stall's blocks left a cliff, which made the next stretch look flat |
| the healthy slope capped by the fitted curve's (`330503b`) | 0.957 |
| one relative's verdict makes the others convict on slight evidence | 40 copies of a job with loss noise 0.22 ran 1.2 to 1.66 times slower than the oracle in four seeds of eight: among 40 jobs one false alarm is nearly certain |
| doubt grows with the family's size, and all relatives' slopes are pooled for and against each cause (`50907ff`) | 1.04 to 1.10 in all eight |
| an explicit plateau state that lifts bans (`12dc27a`) | it never fired in six scenarios meant to need it, and was removed; the plateau remains as a cause that blames no setting |

**How long it takes.** With a stall injected at a random point of the three real recordings, the median time
to a verdict was 61 to 66 s at a loss noise of 0.02, 92 to 135 s at 0.1, and 172 to 258 s at 0.22, where one in ten
took over 8 to 16 minutes. Of 360 healthy runs, 5 had a false verdict. The delay is set by the noise: the fall that a healthy run would have made must stand out from
it. The fit often moves a job away sooner, without a verdict.

**Why `repeated_bad_trials` is not always 0.** It counts a return to a setting in which the recording had
stalled, even for a few seconds, whether or not any measurement could have shown it. The repeats that
remain mostly follow stints of 4 to 50 s under loud noise. Three remedies were measured on 30 to 50 scenarios, a third to a half of them with traps:

| remedy | repeats | time |
| --- | --- | --- |
| a charge on returning to a setting left during a flat stretch, as the square of the evidence | 17 to 13 | no cost |
| relatives' flat losses may testify more strongly | 41 to 23 | no cost |
| once a family has stalled, return only to settings that were seen to work | 54 to 34 | +0.4% on misleading scenarios |

All three are in.

**Shunning every setting that a job has left: built, and taken out** (`1d4a616`). Several repeats follow a long,
healthy stay that stalled in its last seconds, so a clear fall proves nothing. Stricter rules were measured on 58
scenarios: seeds 1000 to 1039, and the 18 misleading ones from 1040 to 1099. Times are over those without the rule,
on the 28 congested scenarios of the first 40, and on all 30 misleading ones.

| a return is charged | repeats: first 40; all 58 | congested | misleading |
| --- | --- | --- | --- |
| as before | 12; 34 | 1 | 1 |
| after any failure or doubt in the family, unless the stay ended on a clear fall | 4; 11 | 1.002 | 1.004 |
| after a sure stall, however the stay ended | 4; 9 | 1.002 | 1.004 |
| after a stall or a doubt, however it ended | 4; 9 | 1.003 | 1.006 |
| after a stall, a divergence or a recent doubt, however it ended (`1d4a616`) | 0; 5 | 1.002 | 1.012 |
| after any failure, and always if the job left past phase 4.5 | 0; 2 | 1.012 | 1.018 |
| the same past phase 3, and no move before the last one is measured | 0; 0 | 1.016 | 1.027 |

On the new seeds 2000 to 2039, `1d4a616` cut repeats from 19 in three scenarios to 3 in two, so it still missed the
floor. It cost 1.6% on the congested ones, against a limit of 0.5% set beforehand. Most of that was one scenario with
honest recordings, which took 42% longer: stall verdicts early in the wide model's run spread through its family, and
jobs then ran in settings that really stall. Among the corners it cost 15% on the long plateau and 4 to 10% on those that
diverge. With doubts that never expire, it also cost 9.5% on long runs. Time outranks the count, so the rule is out.
Only the last row reached 0 everywhere.

**What is still poor.** A hump or a long plateau that every setting shares. Under the replay rule, each switch
on a hump begins the climb again, so a job now holds its setting there; that took the made-up spike from 1.5 times
`best-fixed` to between 1.15 and 1.35, depending on the run. A higher prior for plateaus helps those cases and
allows more repeats in true stalls: at 0.004 the made-up plateau took 1.86 with 17 repeats over eleven
scenarios, and at 0.03 it took 1.06 with 29. It is 0.03.

The test has since been made more patient, and the charge after a flat stretch is gone: see [tuner-parts.md](tuner-parts.md).
