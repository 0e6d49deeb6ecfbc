# Streaming in the product

**Problem.** Summing gradients at under 4 bits harms some models, and local steps harm more. So an ordinary job waited for the
spine, and took nine times its compute. [The research](streaming-research.md) found an exchange that is mild on every model
tried, and [the coder](streaming-coder.md) is on a page of its own. This one is about the protocol and the script's view.

[Local steps](local-steps.md) are deleted. Their last commit is f41ea56.

## One trip, and no verdict

A summed round sends a vote up to the lead and a verdict back, and both queue behind other jobs' bytes. A streaming pod has
already taken its step when it sends, so there is nothing for a verdict to refuse. Its pieces and its ballot are therefore
parcels that never change, and every worker that holds a step's parcels derives the same commit. The lead's ballot carries
the next step's configuration. A lost link is mended by sending again, so a crossing has no aborts and no attempts.

The price is that a fault can leave one pod a step ahead. The next generation starts from the newest state, and a pod that is
behind takes the agreed weights. A worker that holds every ballot waits up to a second to land the step first, which makes
that rare. The explorer has eight broken builds for these rules, and catches each.

Votes could land late too, which would hide the last half round trip. Then `loss`, the data position and `stop()` would lag by
a step, as they did under local steps. We kept the script's view exact. They can instead [leave early](streaming-step.md).

## Which weights the script sees

| option | why not, or why |
| --- | --- |
| the pod's own | ranks that evaluate or decide by themselves would disagree |
| settle before each evaluation | a script's own loop does not say when it evaluates, and a settling costs as much as 11 steps |
| **the agreed weights, whole on every worker** | one more copy than sharding them; no bytes, and no call to make |

The agreed weights trail the pods' mean, so we expected them to be worse. At the end of an annealed run they are not
(emulated, 0.3 bits, one seed):

| held-out loss | agreed | mean of the pods |
| --- | --- | --- |
| lion-lm | 2.4070 | 2.4078 |
| lstm-words | 4.10 | 4.21 |
| ratings | 0.7975 | 0.7965 |

At a constant rate they are about 1% above the mean's. They live in the parameters' first memory, so views that a script took
long ago stay right, and a step only points each parameter at the pod's own. As every worker holds them, a lost worker
takes no shard with it.

A script's write between steps shows in the hash that the vote needs anyway. It would be undone by the next landing, so the
job goes back to one model. That is a new generation, which already knows how to hand a whole state over.

## Bits that yield

The first rule timed only a pod's own crossing. On a shared spine that is short, and the step is held up by the queue in front
of it. So a ballot now carries its sender's clock, and the delay above the least seen counts as queue.

Live, on a model that sleeps in place of computing, with 0.35 bits split, and loads of 70 to 95%. The figure is the wait for
the spine over a step's own time. The machine was shared, and the runs are single.

| | fixed bits | yielding |
| --- | --- | --- |
| one job on its own share | 0.22, 0.26 | 0.28, 0.28 |
| eight jobs on one spine | 0.23 to 0.25 | 0.23 to 0.26 |

That shows no gain. The harmonic mean of that link's capacity is 0.27 bits, under the setting's, so the credit is soon spent.
Worked out on paper for the same loads, yielding takes the time from 1.33 of compute to 1.23.

## Pooled second moments

On three pods or more, `ratings` ended 2.9% (three, 0.7 bits) and 3.6% (four, 1 bit) above exact training. The research traced
that to each pod's own second moments. Now an eighth of a step's bits carries a slice of them, a byte a value, and each pod moves
its own toward the others'. The same runs end 1.2% and 2.2% below. Slices name their place, so pods need not agree on whose
turn it is. All tensors take part, because a table need not be an `nn.Embedding`.

## A longer memory

Five of the six unseen models passed when they were first opened. `deliveries` did not: it has tables, and RMSprop with a memory
of ten steps. Such an optimizer moves a rare row a full step at each visit, only one pod makes that visit, and the pods' mean
keeps a share of it. Pooling every 64 steps cannot help. A memory that is as many times longer as there are pods restores the
balance, on paper. Percent above exact training, four to eight seeds, with standard errors of 0.2 to 0.6:

| memory longer by | 2 pods | 3 | 4 |
| --- | --- | --- | --- |
| nothing | 2.7 | 5.4 | 7.0 |
| the match squared | 0.1 | | 3.1 |
| the number of pods | | 0.8 | 0.7 |
| twice that | | | -1.7 |
| **the match to the fourth** | -0.8 | 0.3 | 0.3 |

`lstm-lm`, `tiny-lm` and `ratings` did not move. But `translator`, under Adam with a memory of 50 steps, went from 0.8 to 2.9 on two
pods, and from -0.4 to 3.4 on four. So no memory is lengthened beyond 50 steps. With that cap, and both models under Adam with a
memory of 20 steps, on two pods:

| | not lengthened | lengthened |
| --- | --- | --- |
| `translator` | 6.1 | 1.0 |
| `deliveries` | 0.9 | -0.2 |

The power was chosen on `deliveries` and the cap on `translator`, so those two are no longer unseen for harm. That two of six fresh
models each showed a new harm suggests that the next six will too.

## Harm on the models that it was designed on

`benchmarks/streaming_harm.py`: percent above exact training, with the standard error.

| two pods, 16 seeds | 0.35 bits | 0.5 | 0.7 |
| --- | --- | --- | --- |
| `resnet` | 1.6 ± 0.4 | 0.6 ± 0.4 | -0.3 ± 0.4 |
| `vit` | 0.0 ± 0.3 | 0.1 ± 0.2 | -0.2 ± 0.3 |
| `lion-lm` | 1.8 ± 0.2 | 1.5 ± 0.1 | 1.4 ± 0.1 |

Four earlier seeds gave `resnet` 3.2 ± 0.9 at 0.35 bits, so over all twenty it is at 1.9: the default has no margin for it. Those
four gave `vit` 1.9. Twelve more models were at 1.3 or less
on two pods, and at 1.6 or less on four. `glyphs` is too noisy to judge at three seeds (2.0 ± 4.1, and 4.7 ± 3.5 on four pods).
Lion ended 2.7 above on four pods, so an optimizer that is not PyTorch's does not stream there.

## Low rank and the lookahead stay

`benchmarks/corpus.py gather` sets streaming beside the rung of as many bits, at one seed. At 0.25 bits, streaming's worst of 13
models is 4.3% above exact, and low rank's is 98%. But low rank still ends lower on six of them, `lion-lm` and `vit` among
them. It is also all that a job that must hold one model has below 1 bit. No job gets it by default.

## Where a small step goes

`resnet` on its own congested share, on a virtual machine of 8 cores. Alone, a step takes 29.5 ms. Streaming, it takes 63.

| part | ms |
| --- | --- |
| the micro-batch, with its data | 38 |
| waiting for the other pod's | 2.5 |
| waiting for the spine: a median of 3, and 28 at the ninth decile | 10.4 |
| after the backward pass: coding 2.8, landing 2, the event loop 2, the optimizer 1.3, and a dozen parts under 1 | 12 |

- Coding and landing take several times what their benchmark does. The micro-batch has just emptied the caches, which is the
  likely reason.
- We guessed that the micro-batch is slower because each packet wakes the loop's thread, which takes the interpreter. Making that
  thread nap for 1 to 10 ms changed nothing. Nor did spinning in place of sleeping. Most of it [was our own work](streaming-step.md#what-else-was-tried).
- Telling glibc to keep freed memory took a fifth off `lstm-lm`'s time, in one run, but as much or more off its compute alone. It
  has nothing to do with the exchange, and would only flatter our ratios, so the job leaves the allocator alone.
- We estimate that BatchNorm's buffers are a quarter of this model's bytes, and they cross on time.
