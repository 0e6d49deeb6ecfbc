# Sixteen bits harmed a whitening optimizer

Ids: slow/1. State: fixed.

A model found it, testing from outside. With default options on a slow link, SOAP on columns of 1013 ± 1 ended 13 to 18% above DDP's loss, at three seeds of three. At 32 bits it equalled DDP.

A gradient of such columns is one large direction, and what matters lies in its last bits, which bfloat16 rounds away. An optimizer that whitens the gradient magnifies that error. With the rounding
emulated, Muon ended up to 2% above, and Adam was not harmed.

A job with a budget now stays at 32 bits under Muon, or any optimizer whose `step` is not PyTorch's, unless its owner gives a word. On a slow link it sends twice the bytes. That was not timed.

Test: `test_an_optimizer_that_may_magnify_rounding_gets_exact_sums_by_default` in tests/pytorch/test_terms.py.
