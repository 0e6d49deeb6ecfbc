# Opening hooks saw unshared weights

Ids: trainers/9. State: fixed.

A model found it, testing from outside. With no seed, a teacher copied in `on_fit_start` or `on_train_begin` held weights that were then thrown away, on every rank but 0.

The job shares rank 0's weights only as its first step begins. Under a trainer, ranks that start a new job now compare their weights, and take rank 0's before any hook.

Cost: if they differ, the weights cross once through the trainer's process group, as under DDP, which no grant paces (K47). Equal seeds avoid it.

Test: `test_opening_hooks_see_rank_0s_weights`.
