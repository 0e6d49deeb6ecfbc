# Measuring what a rung costs a job

## The problem

At half a bit one model loses nothing and another ends 30% higher, and the training loss is too noisy
to tell which within a trial. We wanted to find a 1.5-fold slowdown in 50 steps, at under 2% of a run.

## Method

All figures are real training with two pods emulated, on 14 open models; those set aside were not run.
A run's **true slowdown** comes from its final held-out loss: it is the logarithm of its budget over the
budget in which the exact recipe ends at that loss. Each model is judged by a calibration fitted to the
others, and errors are root mean squares. At 4 bits, true slowdowns scatter by about 0.04.

## Candidates

Each saw 48 steps of 84 runs at 4 to 0.03 bits, one seed, before the low-rank codec's feedback was
bounded. An alarm is a reading past half of the slowdown's logarithm; 50 runs were harmless (under 1.05).
The runs came from `benchmarks/harm_lab.py` in commit 5b5e20e.

| candidate | error | 1.2-fold found, of 24 | false alarms | 1.5-fold, of 16 | false alarms | cost |
| --- | --- | --- | --- | --- | --- | --- |
| none: a table by rung | 0.36 | 18 | 6 | 7 | 6 | |
| the training loss's slope | 0.41 | 0 | 0 | 0 | 0 | |
| the slope on a fixed probe batch | 0.42 | 0 | 3 | 0 | 3 | a batch in 8 steps |
| an exact branch on the same data, 8 steps | 0.40 | 17 | 5 | 9 | 5 | those steps, and a snapshot |
| the same, 48 steps | 0.36 | 19 | 2 | 10 | 0 | 2 to 30% of a run |
| the residuals' product across pods | 0.32 | 14 | 0 | 9 | 0 | a sketch |
| the gradient times the displacement that was lost | 0.37 | 13 | 1 | 9 | 1 | a sample |
| the owner's optimizer on uncoded values | 0.33 | 19 | 3 | 9 | 1 | a sample |
| an exact relative's training loss | 0.21 | 20 | 13 | 14 | 3 | a second job |

We expected the branches to win. They see a spell of bad loss, but not which part of it will last. The probe
batch removes the data's noise and leaves the weights' own. A relative is sharp, and the tuner's fit uses one
where there is one; but it had run exact from step 0, so it sees all the harm so far and not 48 steps' worth.

The owner's optimizer was the best cheap one, and had two faults. Muon and Lion turn a 4-bit rounding into
a large change of direction that costs nothing, so one plain Adam, without momentum, now stands for all.
And the same deviation cost `student` several times what it cost `clicks`, whose gradient is nearly all noise.
That was the finding that mattered. On 96 runs of 10 models, switched to their rung at a tenth of the budget:

| reading | error |
| --- | --- |
| a table by rung | 0.31 |
| the deviation alone | 0.28 |
| times the share of signal, from the noise scale | 0.25 |
| **times the share of signal in the shadow's own updates** | **0.18** |

Paths of 4 or 64 steps, other decays, the angle between the paths, and the gradient's autocorrelation
gained nothing clear. `COSTS` is the fit to those 96 runs.

## The chosen one

It sends 5 kB a step and takes about 0.1 ms. Its first reading comes at a setting's 16th step. These are 241
runs of two fresh seeds and the bounded codec, with eight of the models also at accumulation 4 to 16:

```sh
python benchmarks/harm.py train resnet resnet:8 ... --seed 1 > runs/1.jsonl   # and seed 2
python benchmarks/harm.py score runs/*.jsonl                                  # --no-leave-out for COSTS
```

| | fitted to other models | `COSTS` |
| --- | --- | --- |
| error over the run (a table by rung: 0.28) | 0.22 | 0.21 |
| error of the first 50 steps, as a forecast of the run | 0.28 | 0.32 |
| error where it reads under 0.05; to 0.2; above | 0.08; 0.19; 0.38 | 0.06; 0.14; 0.34 |
| noise of one reading, likewise | 0.01; 0.04; 0.08 | 0.01; 0.03; 0.10 |
| 1.5-fold found in 50 steps; false alarms of 151 | 27 of 27; 32 | 27 of 27; 49 |
| 1.2-fold found in 50 steps; false alarms of 151 | 49 of 50; 62 | 50 of 50; 80 |
| read under 0.05, yet the final loss was over 2% up | 11 of 119 | 5 of 90 |
| the worst of those | 25% | 9% |

These false alarms count at any time in a run, so they do not compare with the first table's. A fit to all
241 gives (0.02, 1.93, -0.07). We kept the more cautious costs, as a miss does harm and a false alarm only costs time.

## What it cannot do

- **It does not prove a final loss within 2%.** That loss rises by the slowdown times the curve's slope, which
  is 0.04 to 0.8 for each e-fold of budget. On a steep curve an error of 0.06 is already too much.
- **It raises many false alarms.** Readings are highest early, where there is most signal, and so 50 steps
  forecast a whole run no better than a table. It also overrates harm under SGD, which ignores faint values:
  `lstm-words` reads 0.45 at no cost, and `glyphs:8` 0.4 at 4 bits. Dividing by only the root of the size for SGD
  took one seed's error from 0.20 to 0.18; as the best of 13 variants, that was too little to keep.
- It reads half of Muon's harm, and little of what `ratings` loses at 0.125 bits.
- **It says nothing of local steps.** On 56 runs with a plain average every 8 or 32 steps, no candidate beat a
  table (0.18), and on 60 more the pods' drift did not either. The product's later, overlapped scheme was not tried.
- Batches are left to the noise scale. More than two pods, and real large models, were not tried.

## Rungs that the job is not running

Coding the exact sum on the side for 48 steps, with its own residual, forecast as well as running the rung:
0.20 against 0.21, on 76 runs of 8 models (`benchmarks/harm_ahead.py` in 5b5e20e). But each rung takes a
whole coding and a copy of the gradient, which is about what a trial takes. So it is not in the product.
A sample of rows was not tried.

## What it turned up

The deviations showed that low-rank residuals could [grow without bound](low-rank.md), and switching in the
middle of a run showed that [the lookahead could blow the loss up](lookahead.md).
