# Streaming harmed classifiers whose classes a pod seldom sees

Ids: u-numerics/1, K6. State: fixed by [rehearsals](../rehearsals.md), so such jobs no longer begin to stream. What follows is the first fix, which still watches a job that streams.

A model found it, testing from outside with `tolerance=0.02`. With 1,000 equally common classes, AdamW and a batch of 128, a job ended 7% above DDP on two pods and 17% on four. We then found a long tail of classes to be far worse.

A softmax pushes every class down at each step, and up only when it comes. Under DDP the first such hit fills Adam's second moment, which ends the fall. Each pod that has had no hit pushes on at its full rate.
The match also samples mostly those steady pushes, so it read 1.2 where the other layers needed 2.

Figures are real training, in percent above exact training, at one seed. They are on four emulated pods, but for the rows of a bare loop that averages four Adams exactly.

| | even classes | a cosine head | a long tail |
| --- | --- | --- | --- |
| as it was | 13.5 | 17 | 84 |
| pool the rows of every matrix | 26 | 2.8 | 56 |
| that, with the whole match | 13 | 4.8 | 37 |
| sum the first 99 steps | 5.5 | 1.8 | |
| bare: pool every value at every step | 8 | | 34 |
| bare: a match for each value, from its momentum's square | 3.7 | 18 | 65 |
| bare: that, with rows pooled at every step | 2.3 | 4.1 | -7 |
| **stop streaming,** at another seed | 3.6 | 3.3 | 5.9 |

The last bare row is the lead to follow. It serves only optimizers with Adam's two moments, and takes another pass over them at each step, so it was not built.

The lead now watches each matrix's rows and columns for its first 32 streamed steps. A row is new if a step gives it four times the energy of all before, and it has had a gradient in over half of them, as few of a table's have.
At first one idle step excused a row for good, and a second tester's sampled softmax streamed on to end 13 to 16% high. One that samples under half of its classes is still missed, as was a batch of 768 on four pods, at 5.8 to 7.7%.
The job goes back to sums once new rows have brought a whole step's gradient since step 8. **That limit was chosen on these same models.** Of 46, eight had 0.14 to 0.31 of each of steps 9 to 16 from new rows, and the rest 0.065 or less.
Three of the eight are `translator`, `lstm-words` and `next-item` of the corpus, which streaming hardly harms. Nothing that we measured tells them from the long tail.

Those jobs stream for 13 to 18 steps. Much of what is left comes from going back with one pod's momentum: with the pods' mean, even classes ended at -0.2 and the long tail at -0.6, but a linear probe at 3.0, for 4.0.
That was only emulated. A settling that changed the optimizer would also have to reach each worker that a fault has left one behind.

Live on two pods, the finder's script now ends 1.3 to 2.7% high, within its limit. **On four it still fails,** at 7.0 and 2.9%, where 3% is allowed.

Cost: such a job sends 16 bits, packed, for 0.35. That includes a language model whose vocabulary is large beside a pod's batch, and two of the headline fleet's twelve jobs. The fleet was not timed again.

Test: `test_classes_that_a_pod_seldom_sees_end_streaming`.
