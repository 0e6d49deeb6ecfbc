# Pods that hold different kinds of data

## The problem

Every measurement of streaming's harm had dealt one shuffled order to all pods. A script that splits its own data may give each pod
other classes, or another language. Each pod's optimizer then scales its own pull, and the mean of the pulls is not the job's.

All figures are of live training on loopback: one seed, 400 steps, AdamW with a cosine, two pods of one worker, 0.35 bits and a split
landing. The classifier has 22k weights and ten classes. The language model predicts a word from the one before; one pod reads prose, the other Python.

| held-out loss | exact | streamed | streamed until it is seen | steps until then |
| --- | --- | --- | --- | --- |
| classifier, mixed | 1.225 | 1.226 | | never |
| classifier, five classes each | 1.225 | 1.280 (+4.5%) | 1.222 | 56 |
| the same in batches of 4, not 32 | 1.340 | 1.374 (+2.5%) | 1.336 | 112 |
| language model, mixed | 3.675 | 3.685 | | never |
| language model, a language each | 3.670 | 3.743 (+2.0%) | 3.687 | 64 |

## Options

| option | verdict |
| --- | --- |
| more bits | 8 bits on time still ended at 1.255 (+2.4%) |
| never stream data that the script splits | right, but most streams are mixed, and would lose all of the gain |
| correct each pod's gradient by its lasting bias | one more copy of the weights, and a new method to measure. Not built |
| see it, and go back to one model | built first, and deleted |
| stream only on a shared stock shuffle, or on the owner's word | chosen |

## The detector

The pods already swap 256 values of their gradients every fourth step. Three statistics of their differences were tried on 17 recorded runs.
A running mean's square over the running square has a floor of 0.05 to 0.10, too near the 0.12 of the case with small batches. The same with
each value normalised gave 0.04 for a small mixed set that was overfitted, and 0.06 for the two languages. Signs did best: how well
their running mean foretells the next stayed at or under 0.03 on all mixed data, also on three pods and on pods of unequal size. It passed
0.14 wherever the harm was 1% or more. The limit of 0.05 was chosen on those runs, and no others have judged it.

It failed in two ways. It was late: it needed about 50 steps, and a short job does not get over those. These are of emulated pods in real training, with five classes each and three seeds.

| steps in the job | 20 | 50 | 100 | 200 | 400 | 800 |
| --- | --- | --- | --- | --- | --- | --- |
| worst held-out loss, over exact training's | +3.5% | +13.0% | +18.4% | +2.1% | +0.5% | -0.1% |

A sample at every step found a like classifier out after 13 steps, not 45, and gained nothing: +3.4% against +3.0% in a job of 50 steps, and +3.2% against +3.7% in one of 100. The harm comes in the first steps.

And it was wrong on a model that had not set its limit. `next-item` passed 0.05 on well-mixed data, fell to 16 bits, and took three to four times as long.

## The contract

No limit mends the lateness, so the detector is deleted. A job knows that its data is mixed when PyTorch shuffles one order for all workers. Otherwise only the owner knows, and says so with `iid_data=True`.

Streaming stays among the job's offered settings without the word. Taking it out would have been fewer lines, but `explain` could then not price it, and an operator could not pin it.

The races used to pass a list that they had shuffled themselves. They now pass a stock `RandomSampler`, and the peers read the same order from it. In live training of the six unseen models at once, on four cores
(`benchmarks/fleet.py --models unseen --jobs 6 --seed 31`), each streamed all of its 500 steps.
