# A second launch with another recipe ended the healthy one

Ids: ways/7, last/1. State: partly fixed.

A model found it, testing from outside. A job was launched a second time, with another learning rate. The first launch saved and ended, and then the second was refused. No step was lost, but nothing trained until the job was launched again.

The recipe is kept in the checkpoint, and was checked only when that was loaded, after the first launch had made way.

Now a new crew's lead first asks the ledger for the running generation's doors, and a worker there for its recipe, its weights' shapes and the names in its `state`.
It checks them with the code that checks a checkpoint, and only then asks for a generation. A digest in the ledger was considered. It would refuse launches
that may resume, such as one with another number of workers and a schedule fitted to that.

Still open: if no door answers the second launch, it is refused only once the first has saved and ended. So it is for what only loading shows. A tester showed that with a wrapper
module, a new buffer, and data that differs on a rank other than the lead. The case `names` of the first test below is expected to fail.

Cost: each launch makes one more connection to the leader, and waits 1 s more if a door of the last generation is silent.

Tests: `test_a_second_launch_with_another_recipe_ends_only_itself`, `test_a_second_launch_that_could_not_load_the_steps_leaves_the_first_training`.
