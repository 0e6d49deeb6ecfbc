# A returning signal handler undid a settling

Ids: none. State: fixed by [saving only at a step's boundary](../saving-at-boundaries.md), which never settles under a running script. The fix below is that of 0.5.1, and is gone. A model found it by reading, and another reproduced it.

**How it showed.** A streaming script called `step_done()`, swapped other weights in, and got a signal whose own handler returned. Its evaluation went on with weights of 72 and more, where it had written 100.
It then copied its trained weights back, which dropped what the pods had not landed.

**Cause.** The save settles the pods, which moves the weights. That move was added to whatever the model held, while the script's own copy was from before it.

**Fix.** The script gets back exactly what it had. The settled weights wait until it returns to the job, or to another save or export, and go in if the model then holds the weights that it was last shown (`torch/streaming/unseen.py`). Its handler sees the saved ones.

**Cost.** An interrupted streaming rank holds up to two more copies of the weights. It was not measured.

**Test.** `tests/pytorch/test_returning_handlers.py`.
