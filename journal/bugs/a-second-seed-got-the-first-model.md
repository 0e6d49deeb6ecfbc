# A loop over seeds got the first seed's model

Ids: habits/11. State: fixed.

A model found it from outside. A second `Job` in one process, with the same ticket, a new model and another `seed`, took no step and held the first one's weights. To the job it was a relaunch of a finished job.

A process now remembers the `seed` that it gave each job and stage, and refuses another before it joins.

Putting the seed in the checkpoint's recipe was considered and dropped: a script may take its seed from the clock or the scheduler's job number, and each of its relaunches would be refused. So a relaunch in a new process with another seed still resumes, and logs that it does. So does a loop that calls `torch.manual_seed` itself.

Test: `test_a_loop_over_seeds_needs_a_ticket_for_each` in tests/pytorch/test_seeds.py.
