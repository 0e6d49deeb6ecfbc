# A relaunch ended a signal's save

Ids: the explorer's seeds 5300254, 5300824, 5301245 and 5301893. State: fixed. A model found it.

**How it showed.** A signalled worker stashed its step, and still waited to save it. A relaunch on its machine resumed from that stash, which ended the worker. The step then stayed out of the store until the next checkpoint.

**Cause.** A worker gave up its claim on the folder as soon as its stash was written.

**Fix.** It keeps the claim until it is released or ends. And a launch that does resume from a stash takes a snapshot after its first step.

In seed 8277 a lead that had been cut off left early too, as it could not save alone, though its heir was saving. A signalled lead that knows of another's later generation now waits for that one.

**Cost.** While the store is away, a relaunch beside a live worker waits for the rest of that one's grace. It was not measured.

**Tests.** The first two and the fourth of `tests/lab/explorer/test_owed_saves.py`.
