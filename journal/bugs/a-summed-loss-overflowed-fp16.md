# A summed loss overflowed in fp16

Ids: N8. State: fixed.

A model found it: with fp16 weights and no scaler, a job diverged where plain PyTorch trained. The backward pass ran on the summed loss, whose gradient did not fit.

It now runs on about the mean, as it did with a scaler, and the sum is made in fp32. On plain DDP such a job sums its gradients itself, as DDP would hold them in fp16.

Cost: a multiplication of each gradient, for fp16 models only. On plain DDP their exchange no longer overlaps the backward pass.

Tests: `tests/pytorch/test_fp16.py`.
