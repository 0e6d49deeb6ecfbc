# More unlike replacements were taken in

Ids: K59; record4/stage_rank0, other_target, other_seed and unlike_lion. State: fixed.

A model found these while it tested [the last fix](an-edited-replacement-was-taken-in.md).

| the replacement had | how it showed | fix |
| --- | --- | --- |
| a new `stage`, as rank 0 | The others failed, and its own state was acknowledged as their step | The stage is among the settings that a worker must share with its lead |
| another `held_out_target` | The job ended as `reached`, above its target | So is that |
| another seed in its `DistributedSampler` | One sample in six was trained on twice, with no error | Each step compares the ranks' samplers. If they were alike, a latecomer with another is refused as it loads. If the job goes back to its start, where nothing is saved, its first step fails. Ranks that were always seeded apart run as before |
| another kind of processor, under Lion | All failed unsaved, as the optimizer's state differed before the weights did | A latecomer does not vote on that state. It compares its own with the others' vote, and leaves alone |

Cost: 32 bytes in each step's tally. Time was not measured.

Test: `test_it_ends_only_itself`, whose six new cases failed before.

The test of going back to the start passed without its fix at first, as its job never went back. Mending it showed K59: only the workers that knew the old order failed, and the replacement then waited for them for good.
The start's offer now names the order, so such a replacement ends only itself, and the job goes on with the next. `test_another_order_is_refused_though_the_job_goes_back_to_its_start` asks for both, in place of the others' failure.
