# A term killed an Accelerate loop that fetches ahead

Ids: upkeep/2. State: fixed.

A model found it from outside: `cotune terms JOB mirror=true` was accepted, and the job then exited with "mirror=True is not supported", at every relaunch too.

The job tells the controller whether it can mirror as it joins, but only a step shows whether the loop fetches ahead. By then a mirrored step has handed the script another rank's batch. So a job that mirrors by a term now declines such steps until a plain one has shown how the loop fetches. It objects with no pass of the script's, and the step comes again as a sum. If the loop does fetch ahead, the launch mirrors no more.

It costs one empty round if a launch's first step is mirrored. The command itself still accepts the term, as the controller has only what the job said as it joined. A loop that begins to fetch ahead only later still ends with the error.

Test: `test_a_term_mirrors_only_a_loop_that_does_not_fetch_ahead` in `tests/pytorch/test_accelerate_terms.py`.
