# A redone streamed step kept an update of other samples

Ids: cluster/1, cluster/2. State: fixed.

A model found both from outside, with a weight for each sample. While a pod was absent, a killed worker left four samples twice in the final weights and four not at all. With `extra_training`, one kill trained eight samples twice.

A pod kept its update through an abort, and sent it again when the step was redone. That is right only if the pod gets the same samples, and the lead guessed the old deal from the number of micro-batches alone.
The guess missed absent ranks, extra micro-batches, slow workers' quotas and resized batches.

Once a generation has opened, no pod has landed the aborted step, and none can. Each pod now takes its update out of its weights and optimizer there, as it already did for a settling. So the deal no longer matters.
Keeping the update where the deal is unchanged was considered and not built, as a replaced worker's data can have another order under the same deal.
The redone step still has its old batch. With all ranks present it now has its extra micro-batches too. While a rank is absent no step has any, and the next step takes those samples.

A first version still handed the update on to a joining worker. After a second abort, that worker could have taken one shard from a peer that had taken the update back, and another from one that had not. No state that is handed on has it now.

Cost: each abort repeats one optimizer step. The time was not measured.

Tests: `test_a_pods_workers_lend_the_same_shards_whether_or_not_they_have_taken_an_update_back`, `test_a_redone_step_keeps_no_update_of_samples_that_are_now_dealt_otherwise`, `test_a_redone_step_with_all_ranks_has_no_quotas_and_so_keeps_its_extra_micro_batches`.
