# The trainers read their loaders otherwise than stock

Ids: scripts/4, scripts/5, third/6, third/7, third/8, third/14, and the leads of recipes. State: fixed.

Models found these, by comparing whole runs with the stock trainers'.

- The job called a dataset's `set_epoch`, which Lightning never does, nor accelerate on several workers. It overruled a hook that had given another number, and left the weights 0.17 apart. Now it tells only what stock tells.
  Under Lightning, [the data contract](../data-contract.md) says how a relaunch gets what those hooks have done.
  A model broke the first version: it listened on the instance, which then could not be pickled; it left out the dataset's own generators; and it repeated every call, also where only the last matters.
  A resumed epoch was also opened before its hook had run. It is now opened by its first step.
- Lightning cuts each epoch at the first one's length. The job went by the present one, and so overran a `OneCycleLR` at every launch. It now cuts likewise, and weighs a shorter epoch's last step by the batches that it has.
- A sampler that counts its epochs was refused at a resume, as the trainers wrap it, and only the outermost sampler's attributes were saved. Those of inner ones now are. Lightning's loader was also opened once too often, which moved that count and a loader's own generator.

Hugging Face's masking, `group_by_length` and a weighted sampler also give other batches than stock. They draw from a global generator, as dropout does. Accelerate reads one batch ahead, and lets each rank draw its own order, where the job draws one for all.
With no dropout, the two samplers give stock's batches and weights. Masking still differs then, as the evaluation masks too; that cause was found by reading. In all three a resume equals an unbroken run,
and the manual now lists the difference.

Cost: a script that left its dataset's `set_epoch` to the job must call it.

Tests: `test_a_relaunch_reads_the_data_as_the_hooks_have_told_it`, `test_only_lightnings_hooks_tell_a_dataset_its_epoch`, `test_lightning_cuts_each_epoch_at_the_first_ones_length`, `test_a_sampler_that_counts_its_epochs_under_lightning`, and for Hugging Face `test_on_two_workers_a_count_or_a_hook_of_its_own_gives_the_stock_weights`.
