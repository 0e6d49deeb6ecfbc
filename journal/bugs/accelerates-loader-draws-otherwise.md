# Under Accelerate, some uses of the loader drew other random numbers than stock's

State: fixed, but for what the end says.

A model found these, testing from outside.

| how it showed | cause | fix |
| --- | --- | --- |
| After a reading under `no_grad` between epochs, shuffles were others | the next order came from the generators as the last step left them | rank 0 gives them as the script opens the epoch |
| So they were with `use_seedable_sampler` | stock tells a sampler how often the loader was read, and the job told it the epoch | it is told stock's count, which a checkpoint holds |
| With `use_stateful_dataloader`, dropout drew otherwise | that loader draws its first seed as it is prepared, and the job drew it again | the job takes that seed |

A stateful loader with processes also draws its first order as it is prepared, before stock has shared the generator or swapped the sampler. With ranks seeded apart, stock's first epoch then had 17 of 23 rows. The job does not follow that.

Cost: one more small broadcast for each epoch. It was not measured.

Training on after a reading in the middle of a trained epoch is refused, and the error asks for a second loader. The job's order has a copy of the sampler's generator to itself, which is what keeps a new rank's order like the others'.

One limit has a test that is expected to fail. Stock loads each batch one ahead, so a dataset's draws from a global generator fall elsewhere among dropout's. A checkpoint would have to hold that batch. No row is repeated or omitted.

Tests: `test_the_loaders_other_uses_draw_what_stocks_do`, and `test_it_draws_what_stocks_does`.
