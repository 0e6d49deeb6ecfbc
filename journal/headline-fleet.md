# The headline fleet, and six new unseen models

## The problem

Each race gave a job a spine to itself, and nothing compared a whole fleet with compute alone. The models that were set
aside had been studied, so no model was left to judge a new exchange.

## The models

They were written without sight of that exchange, and tuned by exact training alone. Final held-out loss, one seed a rate,
with two pods emulated:

| model | rates tried | losses | chosen | three seeds of stock DDP |
| --- | --- | --- | --- | --- |
| `graph-charges` | 0.1, 0.25, 0.6 | 0.174, 0.166, 0.161 | 0.25 | 0.1649, 0.1648, 0.1637 |
| `two-towers` | 0.0012, 0.003, 0.0075 | 0.517, 0.437, 0.754 | 0.002 | 0.438, 0.441, 0.442 |
| `experts-lm` | 0.0024, 0.006, 0.015 | 2.174, 2.122, 2.131 | 0.008 | 2.122, 2.119, 2.121 |
| `translator` | 0.0016, 0.004, 0.01 | 1.472, 1.237, 1.222 | 0.006 | 1.214, 1.227, 1.222 |
| `unet-shapes`, before its data changed | 0.08, 0.2, 0.5 | 0.092, 0.081, 0.078 | 0.3 | 0.211, 0.214, 0.211 |
| `deliveries` | 0.0012, 0.003, 0.0075 | 0.332, 0.253, 0.227 | 0.006 | 0.228, 0.228, 0.226 |

What failed:

- `two-towers` at its best rate for one seed, unclipped, ended at 0.431, 0.434 and 0.484. It got a lower rate and clipping.
- `unet-shapes` ended at 0.119, 0.132 and 0.125, too unsteady to judge 2%. It got 100 more steps, clipping, and 2% of
  wrong labels. Those put a floor of about 0.1 under the loss, so part of the steadiness is only a larger denominator.
- `translator` in 600 steps ended at 1.266, 1.297 and 1.293, so it has 800. Label smoothing's floor is about 1.1.
- `graph-charges` with 12 elements ended within 5% of its noise, where harm would hardly show. It has 32.

## The fleet

| choice | options | why |
| --- | --- | --- |
| the start | as each job is ready; all together | Data takes 0.1 to 3 s to make, and an early job would have the spine to itself. Two jobs' first steps began within 0.04 s |
| the clock's end | the last step; the end of the loop | The end includes a checkpoint, which no peer saves: 0.5 to 1.9 s. The loss is that of the weights when the clock stops, so untimed work earns nothing. `ended` has the other pair |
| DDP's loss | the stored mean of three seeds; the job's own seed | Seeds differ by up to 2%. The peers now get the very micro-batches that a `Job` deals, as BatchNorm and a contrastive loss depend on them. At 8 bits `tiny-lm` then ends within 0.01% of DDP |
| a peer's length | repeat the live fleet; search with no link | A peer's loss does not depend on the link. The length is interpolated, so noise may leave a job over 2% above DDP: `resnet` ended at 3.5%. That favours the peer, and its row shows it |
| the sixth seen model | `skip-gram`; `lstm-lm` | By the ratio, one `skip-gram` needs more than the testbed's fastest spine |
| DiLoCo on four pods | gather every pod's change; scatter, average and gather | 3 payloads a pod against 1.5. The second rounding has its own error feedback |

Live training of only two jobs, `lstm-words` and `resnet`, one run each, on a machine that other work overloaded twofold,
before streaming:

| contender | seconds | over compute | worst loss over DDP's |
| --- | --- | --- | --- |
| exchanging nothing | 28.7 | 1 | 1.71 |
| DiLoCo | 38.5 | 1.34 | 1.035 |
| cotune with default options, at 4 bits | 222 | 7.7 | 1.003 |
| 0.2.0 pinned to 2 bits and 16 local steps | 67 | 2.3 | 1.29 |
