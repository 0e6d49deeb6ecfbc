# A fair race against outside methods

## Why DDP alone was not enough

0.1.0 was 2.2 times as fast as DDP at its best on `deep-lm`, `wide-lm` and `glyphs`. On the same link, stock post-local
SGD took only 1.45 of our time, and Streaming DiLoCo 0.8. The judge also overshot the target by up to 45%. So
`benchmarks/peers.py` replaced `ddp.py`; the sections from "The problem" on are about the older benchmark.

| choice | options | why |
| --- | --- | --- |
| the judge | evaluate every 3%; keep copies of the weights | In a pause, bytes in flight cross for free, and an evaluation is as long as several steps. Copies need few pauses |
| the spine | three jobs sharing one; one job on its even share | A shared one makes a model's time depend on its neighbours, so runs could not be split. The ratio is the same, but bursts cannot borrow; how much that costs DDP was not measured |
| the load | 15 s a turn; 2 s | These races last 10 to 60 s, and the quickest would have met only the 70% |
| the clock | from launch; from the first step | Starting takes as long as a short race |
| the suite | the three older models; six of the corpus | The codecs were designed on the older ones, and they cost too much to sweep. The six were chosen by kind, before any race |

`skip-gram`'s rule gave 7.9 Gb/s, which is past what the testbed emulates, so the spine is capped at 2 Gb/s.

## Sweeping the three peers

`python -m benchmarks.races.sweep MODEL` ran for 9 to 17 minutes on 8 vCPUs for each model and peer, and kept 2,558
trials. `lion-lm`'s DDP and post-local SGD got the fewest, about 20 to 35 for a race. Over 54 live runs of each peer, live
time over the link model's was 1.13 for DDP, 1.10 for post-local SGD and 1.11 for DiLoCo. Four runs in five lay between
0.88 and 1.54, on machines where the same step's compute varied by 2 times.

- DiLoCo wins with a period of 16 to 32, a short flight, and an outer momentum far below the paper's 0.9. At a constant
  rate it is mostly better to judge its shared weights than a replica's.
- Post-local SGD often wins by exchanging once or twice, or not at all: a second worker adds little to these models.
- A wrong guess was that one seed would do. `gru-waves`' annealed winner, at twice the owner's rate, ended at 0.057 on
  two other seeds, against a goal of 0.037. A sweep now ends with a final on two more seeds, which has been run for
  DiLoCo, for DDP in the mid-curve race, and for `skip-gram`'s peers.

Mid-curve race, live training, seed 1, each beside DiLoCo on one machine
(`peers.py --races mid-curve --contenders diloco joint joint@FOLDER`), in seconds:

| model | a134c3f | 55aeccb | DiLoCo | 36ff134, at 4 bits | DiLoCo |
| --- | --- | --- | --- | --- | --- |
| `lion-lm` | 64 | 81 | 43 | 302 | 40 |
| `lstm-words` | 107 | 173 | 15 | 149 | 20 |
| `resnet` | 40 | 38 | 19 | 168 | 15 |

## The problem

A ratio over DDP can be made anything by the choice of link, and by how well the peer is tuned. The
link's rule (12 micro-batches for a gradient on the empty spine, loads of 70 to 95%) was taken from
Larkspur's figures and written down before any timed run.

## DDP's sweep

A guess that failed: since our own codec wanted a higher learning rate before it had the lookahead,
we expected PowerSGD to want one too, and swept 1.5 and 2.25 times first. Both were worse for the
transformers (`deep-lm`, rank 8, accumulation 2: 556, 500, 491, 593 and 754 steps at 0.5, 0.7, 1,
1.5 and 2.25 times). The stored grid was therefore filled in around the best points rather than as
a full product; `--sweep` trains the full product.

Races on the congested spine, live training, two workers a job, seconds to the target. Each pair of
columns is one machine with one size of spine, so compare within a pair.

| model | 138 Mb/s | | 174 Mb/s | | 151 Mb/s | |
| --- | --- | --- | --- | --- | --- | --- |
| `deep-lm` | **rank 8 x2: 535** | 16 x2: 585 | **8 x2: 451** | 8 x4: 477 | 4 x2: 582 | 4 x1: 511 |
| `wide-lm` | **8 x2: 582** | 16 x4: 627 | **8 x2: 510** | 4 x1: 539 | **8 x2: 510** | 16 x2: 552 |
| `glyphs` | 8 x2: 438 | 16 x4: 453 | **8 x4: 328** | 8 x2: 378 | **8 x4: 326** | 4 x2: 405 |

The optimum is flat, so a finer sweep would gain the peer little. fp16 was not raced: one crossing
takes longer than a dozen of PowerSGD's steps. PowerSGD inside the fp16 wrapper would halve its
bytes, but on a CPU 100 steps had not ended after 60 s, against 36 s without it.

Our own fixed settings, as geometric means over the three jobs on machines of the same kind:

| setting | 0.0625 x1 | 0.125 x1 | 0.125 x2 | 0.25 x1 | **0.25 x2** |
| --- | --- | --- | --- | --- | --- |
| seconds | 205 | 201, 207 | 213 | 196, 204 | **192** |

## What the first live runs showed

`joint` first took 283 s. Its priors came from older codecs, so it began too low in bits, where the
early steps lose most, and ended too high in accumulation; and each change of rung dropped the
residual ([low-rank](low-rank.md)). Priors fitted to our recordings brought it to 203 to 218 s.

A profile of `deep-lm` at 0.125 bits then put 84% of the training thread in the model, 7% in waiting
for the exchange and 2% in the lookahead. The codec's own time has no hot spot left: matrix products
are a third of it, and no other line is over 7%.

## How much is the lookahead

Batches to the target, trained without a network:

| | `deep-lm` | `wide-lm` | `glyphs` |
| --- | --- | --- | --- |
| fp32, accumulation 1 | 608 | 387 | 1,144 |
| 0.125 bits, accumulation 1 | 594 | 342 | 1,057 |
| the same without the lookahead | 827 | 503 | 1,797 |
| PowerSGD at its winning settings | 982 | 722 | 1,908 |
| the same given our lookahead, which is no longer stock | 684 | 526 | 1,576 |

## Four workers a job

DDP's ring crosses the spine 1.5 times with four workers, so we expected a larger lead there. One
run on a 32-vCPU machine that other work was loading gave 258 s for the better of two DDP heats and
129 s for `joint`: a ratio of 2.0, no larger. With half the compute a step, the update and the
exchange's fixed costs weigh twice as much, and DDP spreads its own over four micro-batches.

## The method of `peers.py`

**The suite** is `lion-lm`, `lstm-words` and `resnet`, and `vit`, `gru-waves` and `skip-gram` of those set aside.

**The mid-curve race** is at a constant rate, to the loss that exact training has at three quarters of the owner's
budget. The rate is whichever of 1, 1/2, 1/4 and 1/8 of the owner's peak serves exact training best.

**The annealed race** is to within 2% of where the owner's exact recipe ends, as a mean of three seeds. Each contender
runs whole schedules of different lengths until the goal lies between two, and its time is interpolated.
`skip-gram`'s constant rate is made to fall over the last fifth. Needing over six budgets is a miss.

**The spine** keeps Larkspur's ratio of bytes to compute: when it is empty, a gradient in fp32 takes 12 micro-batches
to cross. The benchmark times its own micro-batches to size it, up to the 2 Gb/s that the testbed can emulate. UDP tenants with strict priority fill 70, 85, 95, 80 and
90% of it for 2 s each, over and over.

**The clock** starts at the first step and stops during evaluations. Copies of the weights, 2.5% of the batches apart,
show when the target was first met.

| peer | what is swept, beside the learning rate and a stock Nesterov form of the optimizer |
| --- | --- |
| `ddp` | fp32, fp16 or PowerSGD at ranks 1 to 64, spared its two opening steps in fp32; accumulation 1 to 32 |
| `post-local` | PyTorch's `PeriodicModelAverager`, every 8 to 1,024 steps |
| `diloco` | Streaming DiLoCo in 4 bits with error feedback: period, steps in flight, fragments, outer rate and momentum, how arriving weights are merged, and whether its own or the shared weights are judged |

**The sweep** really trains, at seeds that the races do not use, and takes times from a model of the link.
`benchmarks/races/found/` holds each goal and every trial, the winner first. cotune's learning rate is not swept.

- Each job has its own share of a spine. On a shared one, a peer that sends in bursts (`ddp`, `post-local`) could borrow
  the others' idle time. `diloco`, which sends all the time, could not.
- `gru-waves` gets about 10 Mb/s, where a queue holds few packets and TCP suffers. That flatters `ddp_over_joint`.
- With one worker in a pod, nobody gains from adding inside a pod first.
- The goals were found with Python 3.11.7, whose standard library is some models' data. To find them anew, delete a model's files in `benchmarks/races/found/` and sweep it.
