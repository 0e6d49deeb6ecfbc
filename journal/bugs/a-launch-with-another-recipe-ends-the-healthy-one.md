# A second launch with another recipe ends the healthy one

Ids: ways/7. State: open.

A model found it, testing from outside. A job was launched a second time, with another learning rate. The first launch saved and ended, and then the second was refused. No step is lost, but nothing trains until the job is launched again.

The recipe is kept in the checkpoint, and is checked only when that is loaded, after the first launch has made way. A fix must show it to the controller before that, which changes the protocol.

Test, an expected failure: `test_a_second_launch_with_another_recipe_ends_only_itself`.
