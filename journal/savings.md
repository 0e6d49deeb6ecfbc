# What to claim as time saved

A lab wants one number: how much longer would this job have taken at its owner's setting? That run
never happens, so the number is a prediction, and the product that makes it has every reason to
flatter itself. `benchmarks/savings.py` makes the missing run: the same scenario, with that one job in
observe mode. That run's forecast is checked against the tuned run in the same way.

## Options

All are simulated, one seed each. The error is of the time saved, or of the untuned time where it says so.

| claim | error | why |
| --- | --- | --- |
| price each step at the links of its moment | untuned time +59% to +205% (6 jobs) | a slow job makes few steps in a busy spell and many afterwards, but this put all of them in the spell |
| race a twin second for second, at the planner's pace | -6% to +208% on the 4 scenarios used so far; then +92% to +4,321% on 5 others | the other jobs end or give way. Under a cap, the planner also multiplied a ceiling's pace by the link's crowding: 43 s for a round of 10.9 s |
| the twin has the links to itself, **and** harm is at its worst | -118% to -31% (15 jobs) | it said that Larkspur's jobs lost time, when they saved 11 minutes or more |
| the worse of those two cases | -77% to +61% (25 jobs) | the planner's capacity falls to a third while ceilings bind |
| **the same, with capacity as the monitors see it** | median -57%, from -86% to +4% (24 jobs, 8 scenarios) | chosen for 0.2.0 |

The first guess was to show a range, from the second row to the third. A high end that can be 44 times
the truth is what people would quote, so it went. The price is that the claim is usually about half of the truth,
and less in a crowded fleet. The last change was made after seeing these scenarios, so none of them is held out.

With every job untuned, jobs took 2 to 18 times as long as with one untuned. The fleet's total is a
sum of single jobs' claims, so it says nothing of that.

## Errors of that design

These are on the recordings before the corpus. On the corpus the claim can also be too high, so it no longer says that it
errs low: see [the figures](figures-0.2.0.md#savings).

At that release:

```sh
python benchmarks/savings.py scenarios/{small,dozen,larkspur}.toml \
    scenarios/live/{binding-grants,faults,tenants-tcp,full-size,spikes}.toml
python benchmarks/savings.py scenarios/live/savings.toml
```

| | time claimed | time forecast | bytes claimed |
| --- | --- | --- | --- |
| simulated: median, and range | -57% (-86% to +4%) | -22% (-49% to +5%) | -10% (-28% to +4%) |
| live training, one pair of runs on a busy machine: 11 s tuned, 66 s untuned | -34% | -1% | -4% |

The forecast assumes that the tuner finds the preferred setting and stays there. With the target at 1.9, the same
live job crossed a plateau, the tuner took that for three stalls and went back to 32 bits, and it saved 142 s
of 543 s where 450 s had been forecast.

A setting that the tuner leaves as stalled is credited with no progress for its whole stay in the case of worst harm.

## A range after all

One number was still false precision. Three live jobs were told 138, 56 and 53 s where 244, 144 and 143 were measured,
and one was told "-3.6% batches" though it ended 1.4% worse. Three things changed.

- **A job with no target is charged no extra batches.** It runs its budget whatever the harm, so the worst case of harm
  took time off its saving that it never spent.
- **People are shown a range,** with every doubt against the saving and then for it. The old cases did not bound the truth
  even together: in `small.toml`, a saving of 500 s lay under 798 to 1,310 s, and one of 1,262 s over 363 to 823 s. So a
  round's time gets an error of 15%, and another batch 25% more. Those three jobs chose the second constant.
- **Harm under 6% has no figure,** as that is the error of the workers' test.

The cost is width. In a crowded fleet of jobs with targets, the range is three times the truth wide, as nobody knows what
the owner's setting would have needed, or how the others would have given way. A lone job with a budget gets 0.4.
[The figures](../docs/figures.md#savings) are of other cases than these.

## Advice

Live training, one run of each, alone on a capped link of a busy machine. The gain is the share of the time saved.

| design | truth in range | what went wrong |
| --- | --- | --- |
| the saving's own errors; runs of about half a minute | 0 of 2 | gains of -23 and -6% against 27 to 65%. The machine's load may explain that, so later runs had a slower link |
| the same | 3 of 11 | four times it advised `max_accumulation` to a script that counts steps, which keeps its batch. A job that waited for 12% of its time was told "up to 51%" |
| **an untried round is off by up to 1.5 times; no batch beats its computing; no batch for such scripts** | 5 of 10, on other models | two gains were 5 and 12 points above the range. All three for `clicks` fell short, and two were losses of 40%; the cause is not known |

In those first two sets, the time saved was in its range for 5 jobs of 6, and so was the forecast.

## Later runs

Live training at 0.4.0, one run each, on a very busy machine. Seconds:

| | saved | forecast | truth |
| --- | --- | --- | --- |
| `clicks` | none claimed | 118 to 123 | 128 |
| `conv-lm` | 185 to 250 | 233 to 239 | 244 |
| `vit` | 187 to 254 | 227 to 234 | 235 |
| `vit` and `muon-lm`, whose cores other work took during the run in `observe` mode | 207 to 292; 184 to 279 | 243 to 272; 267 to 307 | 306; 323 |

Every forecast fell short. It prices a setting that has never run, with the error of one that has; that this is the cause was not confirmed. So [only its lower end is now shown](bugs/a-forecast-fell-short.md). No job was given advice, so the check of its range had no case.

## One baseline

The baseline was the owner's setting as cotune would run it. That was no one thing. Floats leave out a sparse gradient's zeros, which only a job that had run at 32 bits could know: one script, run twice on a capped link, put its own baseline at 305 and 556 MB.
A pinned job was its own baseline, so the best run of a user's trial had saved nothing.

A first cure withheld the claim until floats had run. It needed a signal from the workers, and missed packed sums. The baseline is now arithmetic, the whole gradient at 32 bits, and that signal is gone.

## Holding a claim against the evidence

Two checks came from [a saving that read as a loss](bugs/a-saving-was-shown-as-a-loss.md) and [one that was far too large](bugs/a-saving-was-scaled-up-from-a-wait.md). Scaling the twin by the job's own miss was
rejected: a slow link and a slow codec give the same miss, and move the twin differently. So the claim is withheld, at the range's own error of 15%.

In eight simulated fleets, of 144 jobs, none had its saving withheld, and one had steps whose twin was extrapolated. Their timed rounds took 0.88 to 1.03 times the prediction.
