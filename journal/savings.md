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
| **the same, with capacity as the monitors see it** | median -57%, from -86% to +4% (24 jobs, 8 scenarios) | chosen |

The first guess was to show a range, from the second row to the third. A high end that can be 44 times
the truth is what people would quote, so it went. The price is that the claim is usually about half of the truth,
and less in a crowded fleet. The last change was made after seeing these scenarios, so none of them is held out.

With every job untuned, jobs took 2 to 18 times as long as with one untuned. The fleet's total is a
sum of single jobs' claims, so it says nothing of that.

## Errors of the chosen design

These are on the recordings before the corpus. On the corpus the claim can also be too high, so it no longer says that it
errs low: see [the figures](../docs/figures.md#savings).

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
