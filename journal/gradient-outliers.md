# Stopping a rank whose gradient has gone wrong

## The problem

A model gave one rank's backward pass finite garbage, 10,000 times too large. The job trained to its end, said nothing, and replaced
all of its checkpoints with ruined ones. Only a gradient that was not finite had ever been noticed.

## The rule

`worker/core/outliers.py` holds it. A rank's *size* is its gradient's norm over its count, or over the usual count if its own is smaller.
It is an *outlier* if its size is beyond all three of these:

- 30 times the usual largest size of a step;
- the highest that this usual value has ever been;
- its peers' geometric mean, times 10, times the usual gap between the largest and its peers.

After an outlier, nothing is saved until three steps have had none. A rank with 12 outliers, and never three sound steps of its own between,
ends the job. For a rank that has just been one, the factors are 6 and 2.

## Options

| option | why not |
| --- | --- |
| compare with the peers alone | a rank with another source or scale is always beyond them |
| compare with the past alone | in sound runs of `gru-waves` the largest gradient leapt to 160 and to 119 times the usual |
| each rank keeps its own past | a replacement has none, so a relaunch on the bad machine would ruin the checkpoints after all. The usual *largest* is about the highest of the ranks' pasts, and goes into the checkpoint's shared part |
| a maximum in the vote | it would need a new field in five messages. Sums fit in the tally: the sum of fourth powers over that of cubes is near enough to the largest |
| skip a suspect step | a sound spike would then train otherwise than under DDP |
| excuse a rank whose loss has leapt too | a bad forward pass has that |

One guess was wrong. At first a step in which the rank had no batch counted as sound. `tiny-lm` on 16 unevenly fed ranks then
had 17 suspect steps in 150 faulty ones, and nobody was named. Such a step now clears nothing.

## Figures

These are from real training with emulated ranks: `benchmarks/outliers.py --workers 2 --workers 16 --steps 300`, with `--fault 0` and `--fault 1000`. Each batch is cut
at random, so counts are uneven and ranks are often empty. The constants came from reasoning, and were not changed by either row.

| models | sound runs | suspect steps in them | largest leap | faulty runs | named rightly | named wrongly |
| --- | --- | --- | --- | --- | --- | --- |
| for the design, seed 0: `glyphs`, `tiny-lm`, `gru-waves`, `student`, `clicks` | 10 | 0 | 160 | 10 | 9, before the change above | 0 |
| for judging, seed 1: `ratings`, `skip-gram`, `lstm-words`, `lion-lm`, `denoiser`, `resnet` and the six assorted | 24 | 0 of 7,100 | 7.7 | 24 | 23 | 0 |

The stop came after 12 to 101 steps; the late ones are of ranks that seldom had a batch. The one run with no stop is `lion-lm`, whose
four samples a step almost never reach the last of 16 ranks; its largest leap was that of the sound run. 256 ranks are tested on made-up sizes only.

## Cost

The tally has seven more numbers. A summed step had the norm already. A streamed one took a sum of its gradient to see that it was finite, and now takes
the norm: 6.8 ms for 50 million values on one core, where the sum took 4.6 ms (one timing each).

A signal within three steps of a sound outlier waits for those steps, and saves nothing if they cannot be had. A periodic checkpoint that falls there is left out.

## In a mirrored step

The lead's pod gives all the sizes, so a faulty worker's replicas passed for its peers. Where that pod had one worker, two steps with gradients 15,000 times too large were applied as sound, and a job that ended one step later returned as finished (live training).
With two workers, that fault was seen at once, but the gap to the peers was smaller than in a sum.

A worker now objects if any of its places is beyond the past, and the step is done again as a plain sum, in which the peers are real. A sound leap of 30 times thus costs one more step.
To call such a leap an outlier without peers would have named a rank in sound runs of `gru-waves`. To wait for the other pods' hashes would not say which pod is right.

## What it cannot see

A rank that is bad from the job's first three steps looks like one with another scale. A fault that ends, or whose rank is lost, within 11 steps looks like a spike, and so
does a first outlier in the job's very last step. One that grows by under a fifth a step becomes the usual. The older checkpoints are for those.
