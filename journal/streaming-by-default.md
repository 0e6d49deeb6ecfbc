# When a job streams by default

**Problem.** No reading in a run foretells its final loss, so the default must rest on what streaming did to other models.

## The harm

Emulated pods, real training, paired seeds; a cell's standard error is about 0.5. Each figure is the final held-out loss of
the model that was hurt most, in percent above exact training, with a split landing.

| pods | bits | measured | `streaming_harm` |
| --- | --- | --- | --- |
| 2 | 0.46 | 1.3 | 1.3 |
| 2 | 0.15 | 3.7 | 4.0 |
| 4 | 0.46 | 2.3 | 2.6 |
| 4 | 0.72 | 2.0 | 2.0 |
| 4 | 1.02 | 1.6 | 1.6 |
| 8 | 2 | 3.4 | 3.0 |

The function was fitted to these six figures, so they do not test it. A setting is vouched for up to 1.75%: 0.35 bits on
two pods, 0.7 on three, which is interpolated, and 1 on four. Nothing is on more, nor with no part on time, under which a
stiff model collapsed in 9 to 11 runs of 36, against 4 for exact training.

Later runs on fresh seeds gave 1.3 on two pods, 1.9 on three and 2.8 on four at 0.46 bits, where the function says 1.3, 2.0 and
2.6. Lion, which the product matches like any other optimizer, ended at 1.9 on two pods, and 3.0 on four at 1.02 bits. So an
optimizer that is not PyTorch's own is taken to suffer 1.45 times as much, which also keeps it from streaming on four pods.

Summing at 4 bits was harmless by default in 0.2.0. A model with tables ended 6% above DDP there, so the limit is now 8.

## The opening

A change lands a control interval and two steps after the first measurement, and on a crowded link one exact step can cost
70 streamed ones. But a step's compute is not known before the first step. So a job opens streaming if a monitor shows that
others fill half of a link and an exact crossing would take 20 ms, or if on any known link it would take a control interval.
The price is that a job of very long steps may stream on a crowded link when it need not have.
