# Sixteen bits harmed a whitening optimizer

Ids: slow/1, slow/3. State: fixed.

A model found it, testing from outside. With default options on a slow link, SOAP on columns of 1013 ± 1 ended 13 to 18% above DDP's loss, at three seeds of three. PyTorch's Muon ended 3 to 10% above. At 32 bits both equalled DDP.

A gradient of such columns is one large direction, and what matters lies in its last bits, which bfloat16 rounds away. An optimizer that whitens the gradient magnifies that error. With the rounding
emulated, Adam and Adafactor were not harmed, though they hardly learn such columns at any precision.

A job with a budget now stays at 32 bits under Muon, or any optimizer whose `step` is not PyTorch's, unless its owner gives a word. On a slow link it sends twice the bytes. That was not timed.

Test: `test_an_optimizer_that_may_magnify_rounding_gets_exact_sums_by_default` in tests/pytorch/test_terms.py.
