# `.grad` only resembled PyTorch's

Ids: session/7, 9, 18, 20, 21, workers/7. State: fixed.

Models found these from outside.

| how it showed | cause | fix |
| --- | --- | --- |
| An assigned gradient never trained the smallest parameter | The one tripwire overwrote it | All gradients are taken as each micro-batch ends |
| A clip after `backward()`, or of one part, did nothing | That tripwire came late, and on one parameter | Each parameter gets one as its pass ends. To remove one raises too |
| A parameter outside the optimizer piled up a gradient, which the clip then counted | Nothing summed or cleared it | It is a tripwire in the block, and is cleared |
| Padding with a loss of 0/0 skipped its step | Its gradient was added before `record` | A tensor that is not finite waits for `record` |
| A gradient kept as an array, or in a forked child, changed | The job moved a kept storage, but an array holds the address; and a fork does not copy shared memory | The script gets the memory at a second address, which becomes a private copy if it is kept or forked |

Copies for every script would have been simpler, but would add a whole gradient to each worker of a shared or streaming update, whose memory is promised.

Any finite part of a padding batch's gradient still counts in a `Session` if `backward` comes before `record` (K20). It did in the other order too, where it is now dropped (`test_so_is_padding_whose_gradient_is_finite`). That is zero unless the loss has a term that does not depend on the labels. To drop it would take another copy of the gradient.

Cost: a `Session` reads each gradient once more. A sum that lies in private memory is copied once. On one worker with 50 tensors and 1.6M values, on a busy machine, the median step took these milliseconds of processor time in three turns:

| | 0.5.0 | now |
| --- | --- | --- |
| `Session` | 23.9, 28.3, 25.2 | 27.6, 25.8, 25.5 |
| `Job` | 23.6, 24.6, 22.9 | 24.7, 24.3, 24.2 |

Tests: `tests/pytorch/test_grad.py`, and the forks and arrays of `test_shared_premises.py`.
