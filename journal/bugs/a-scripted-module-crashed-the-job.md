# A model with a TorchScript part crashed as its job began

Ids: draws2/1. State: fixed. A model found it from outside, in 0.6.0 too.

With a ticket, a model that held a scripted, traced or loaded module raised `TypeError` before its first step. TorchScript keeps parameters in a wrapper that has `items`, but cannot be iterated.
The load that follows PyTorch's pruning iterated it. It now uses `items`, and the watch on a model's form passes over such tables, which cannot change.

The other readers of those tables were read. The two that need a dictionary meet only a module that registers a buffer late, which a scripted one cannot.

Test: `tests/pytorch/test_scripted_modules.py`.
