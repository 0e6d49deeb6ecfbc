# A buffer that was added in training stayed local

Ids: none. State: fixed.

A model found it beside plain PyTorch. Any buffer that was not persistent, and appeared after the job had begun, was taken for a cache. A running sum, or a value taken from the first batch, therefore
differed by rank where DDP gives all rank 0's. A resume lost it too.

| option | verdict |
| --- | --- |
| refuse it | Rotary tables are often made in the first forward pass, and train rightly. |
| treat it like any changed buffer | Those tables would turn on a broadcast in every step. A large one whose length follows the batch would be refused. |
| offer it once, marked as late | Chosen. A rank takes it if its own has that shape, and else keeps a cache. Only a later change begins the broadcasts. |

One that is added between two steps is read before any vote. It now counts as a [first write](a-first-write-to-a-buffer-is-shared-late.md), so that step is done again if the ranks differ. The off switch cannot do a step again, and refuses.

A new process is given a late buffer only if a later step has updated it. A module may note a cache's length beside it, and would be misled by a cache that it had not made. For the same reason, an aborted step
does not remove a buffer that it added.

Tests: `test_a_late_buffer_is_shared_as_under_ddp`, `test_a_resume_brings_back_one_that_training_has_updated`, `test_caches_that_a_first_pass_makes_stay_and_cost_no_broadcast`.
