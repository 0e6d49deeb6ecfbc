# Buffers were shared too soon

Ids: N3. State: fixed.

A model found it: an expert router's counts were wrong, as every rank had rank 0's buffers right after a step, and what an optimizer's hook had cleared was filled again.

Each rank now keeps its own until the next forward pass, before which the lead's are broadcast. [The journal](../buffers.md) has the options.

Cost: one message from the lead in each step, for a model that changes buffers outside normalisation layers.

Tests: `tests/pytorch/test_buffer_order.py`, beside stock DDP and both stock trainers.
