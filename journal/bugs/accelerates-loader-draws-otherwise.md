# Under Accelerate, two uses of the loader draw other random numbers than stock's

State: open.

A model found these, testing from outside. A script that reads its training loader under `no_grad` between epochs gets other shuffles from then on. With `use_stateful_dataloader`, the rows are stock's, but dropout's draws are not.

In the first case the job takes the next epoch's order from the generators as the last step left them, so the reading in between does not move it. That is also what lets a relaunch, or a step that comes again, open the same epoch.
Taking them later would have to change those paths too, and was not tried. The second case's cause was not traced.

Test: `test_the_loaders_other_uses_draw_what_stocks_do`, which is expected to fail.
