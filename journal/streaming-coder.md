# Streaming's coder

## The problem

The prototype sent the neediest blocks of 128 at 1 bit, from one padded buffer. The product needs the same from tensors that lie
anywhere, at any number of bits, in shards that do not talk, with zeros kept, and with equal bits on every processor.

## The design

Surveying and aiming have since [changed](streaming-step.md).

- **An entry is one pass over one block**, and takes 139 bits at 0.5 bits a value: 128 signs, a byte of scale, and about 3 of position.
  The live prototype spent 176. A repeated position is a further pass, so one format serves from 0.015 bits to a settling.
- **Choosing** fills by levels of need, a pass taking 47/32 of an octave. In C that is one histogram; numpy sorts, and gets the same.
- **Zeros.** An entry masks the values where own equals agreed, for 3 bytes at one edge and 18 at most. A weight pruned at random so
  costs up to twice the bits. A mask read from the agreed weights would be free, but they change while a late piece flies.
- **Small tensors share blocks**, and one of 1,024 values or more starts its own. A piece may always take 128 bytes, or a tiny model would never send.
- **Shards interleave runs of 64 blocks**, with equal bytes. Contiguous shards needed quotas from the last step's whole choice.
- **Aiming** keeps one running mean of the distance, whose step is the pod's velocity. So no copy of the last weights is needed.

Reasoned and not built, by the mean distance that a random walk keeps at equal bits: 2 bits a value is 14% worse, the largest 16 of a
rotated block are level, the best of four rotations is 5% better, and a trellis 17%, at many times the cycles.

## Harm

Real training with pods emulated; final held-out loss in percent above the exact run of the same seed. Seeds differ by about 0.5.
The first two groups use the prototype's loop and data order, at two seeds.

| two pods | tiny-lm | lstm-lm | ratings | student |
| --- | --- | --- | --- | --- |
| 0.5 on time: the prototype | 0.0 | 0.2 | 1.4 | -0.7 |
| this package | -0.1 | 0.2 | 1.5 | -0.7 |
| 0.25 late: the prototype | 1.5 | 0.7 | 2.0 | 1.3 |
| this package, giving up half of the others' share at once | 1.5 | 0.6 | 2.2 | 1.6 |
| the same, with at most one pass a block | 1.6 | 0.9 | 2.3 | 1.7 |
| **giving up nothing until it lands** | 0.9 | 0.3 | 2.1 | 0.5 |
| the product's own step, 0.5 on time (8, 4, 2 and 5 seeds) | 0.6 | 0.6 | 1.3 | 0.5 |
| the prototype at as many seeds | 0.1 | 0.5 | 1.4 | -0.7 |

d2c343d is the last commit that gave up a part at once. The product's step leaves the gradient divided by the match, which is
the likely cause of `student`'s gap. Settling is not: after these annealed runs, 4 bits were within 0.01 of the exact mean.

| the product's step, split | seeds | not aimed | aimed |
| --- | --- | --- | --- |
| two pods, 0.3 bits: tiny-lm | 8 | 0.8 | 0.4; 0.6 with one pass over memory |
| lstm-lm | 4 | 0.7 | 1.1 |
| student | 4 | 1.7 | 1.6 |
| four pods, 0.46 bits: tiny-lm | 5 | 1.3 | 0.7 |
| student | 2 | 3.4 | 2.7 |

So here aiming pays on four pods, and is within the noise on two. It was taken from a wider study, where 15 models went from 0.6 to 0.3,
and where aiming near 4 steps ahead ran away in 2 of 16 runs. Hence the cap of 2; the runs at 0.3 bits above aimed up to 2.5.

## Speed

Coding must read 12 bytes a value, or move 20 if it aims, and landing rewrites 8 where a piece touches. One core moved about 25 GB/s.
docs/figures.md has the times. The machine was busy, and repeats differed by up to half.

- At 110M values and 0.5 bits, coding takes 1.8 times a plain read, as the chosen blocks are read again. Landing takes 1.2 times a plain rewrite.
- At 1.5M the two take 1.5 to 1.9 ms, where the plain passes take 0.7, and the aim was 1. Numpy's packing and parsing take about 0.3 ms.
  They stay there, so that no C reads a length from the network.
- An entry costs about 50 ns to code and 30 to land, so a settling is bound by cycles, at 6 times the plain passes.
- AVX-512 takes 15 to 30% less than AVX2, timed alternately. Decoding in bytes there, in place of floats, gained too little to tell from the noise.
- Aiming first took two more passes: 314 ms to code 110M values, against 100 not aimed. One fused pass takes 128 to 150. It only estimates
  the late need of the blocks that were sent on time.
- 1,000 tensors cost about 15% more than 50, for the blocks that straddle them.

The benchmark's second pod is the same stream a step earlier. When aimed, the two choose much the same blocks, which flatters landing.
