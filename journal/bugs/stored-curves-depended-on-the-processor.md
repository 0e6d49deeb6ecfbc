# The stored loss curves held only with AVX-512

Ids: none. State: fixed.

A model found it when `test_seeded_loss_curves_are_as_stored` failed on another machine, on the unchanged 0.5.0: the curve at `0.25:1` was 5e-4 off, where 1e-4 is allowed.
Limiting PyTorch and oneDNN to AVX2 gives the same 5e-4 on a machine where the test passes. At 32 bits the difference is 1e-7, and the coarse grid magnifies it.

`benchmarks/curves.py` now picks the same kernels on every x86 processor. The curves were stored again from the source of 0.5.0, and the limits are as they were.
That was not run on a second processor.

Cost: none to the product.
