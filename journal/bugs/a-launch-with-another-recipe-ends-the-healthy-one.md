# A second launch with another recipe ended the healthy one

Ids: ways/7, last/1, second/1. State: fixed.

A model found it, testing from outside. A job was launched a second time, with another learning rate. The first launch saved and ended, and then the second was refused. No step was lost, but nothing trained until the job was launched again.

The recipe is kept in the checkpoint, and was checked only when that was loaded, after the first launch had made way.

Now a new crew's lead first asks the ledger for the running generation's doors, and a worker there for its recipe, its weights' shapes and the names in its `state`.
It checks them with the code that checks a checkpoint, and only then asks for a generation. A digest in the ledger was considered. It would refuse launches
that may resume, such as one with another number of workers and a schedule fitted to that.

That left what only loading shows. A tester showed it with a wrapper module, a new buffer, and data that differs on a rank other than the lead. Asking more
questions beforehand would never cover all of it. So a launch that has saved for another now stands by, and asks the leader twice a second how that one fares. It ends once the other has
taken a step. It goes on from its own memory if the other has failed, or has exited and none of its doors answers, and no lead has asked for a generation for 5 s.
At first it did not try the doors, and a tester showed it taking the job back from a launch that had only lost its lead (second/1).

Cost: each launch makes one more connection to the leader, and waits 1 s more if a door of the last generation is silent. The earlier launch keeps its memory until the later one's first
step, or for 120 s; one that takes longer than that to fail still leaves nothing training. A launch that only loading refuses stops the job for a save, its own start and 5 s.

Tests: `test_a_second_launch_with_another_recipe_ends_only_itself`, `test_a_second_launch_that_could_not_load_the_steps_leaves_the_first_training`,
`test_a_second_launch_that_never_takes_a_step_leaves_the_job_to_the_first`, `test_the_first_launch_ends_once_the_second_trains_or_has_had_the_time`.
