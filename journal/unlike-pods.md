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
| never stream data that the script splits | right, but most streams are mixed, and would lose all of the gain. Not built |
| correct each pod's gradient by its lasting bias | one more copy of the weights, and a new method to measure. Not built |
| see it, and go back to one model | chosen |

The pods already swap 256 values of their gradients every fourth step. Three statistics of their differences were tried on 17 recorded runs.
A running mean's square over the running square has a floor of 0.05 to 0.10, too near the 0.12 of the case with small batches. The same with
each value normalised gave 0.04 for a small mixed set that was overfitted, and 0.06 for the two languages. Signs did best: how well
their running mean foretells the next stayed at or under 0.03 on all mixed data, also on three pods and on pods of unequal size. It passed
0.14 wherever the harm was 1% or more. The limit of 0.05 was chosen on those runs, and no others have judged it.

It also trips on some differences that did little harm (0.5% at most, with a statistic of 0.12 and 0.14). That costs time only. Dealt batches and a stock
`DistributedSampler` are not watched, so data that alternates in step with the ranks, and is not shuffled, goes unseen.
