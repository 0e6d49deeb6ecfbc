# A session's collectives crossed the spine in the clear

Ids: K1, item 21 of K17. State: fixed, but for [what PyTorch sends by itself](torch-groups-cross-the-spine-in-the-clear.md).

A model found it by comparing the manual's pages. Only `Job` sealed the process groups, so under a `Session` an evaluation's sum was neither encrypted nor paced, unless it used `paced_group()`.

Now the session seals them, and all that is built on it inherits that. The manual had said that a session patches nothing in PyTorch, and a test asserted it. That cannot hold together with a safe default, so it gave way.

Cost: such a collective is as slow as under `Job`, and a large one needs a gateway in its group. Its time was not measured.

Test: `test_its_own_collectives_are_paced`.
