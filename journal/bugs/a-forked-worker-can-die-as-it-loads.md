# A forked worker can die as it loads a large state

Ids: K14. State: fixed.

A model found it in [the last outside check](../last-outside-check-of-0.5.md), whose launcher forks its workers. Six ended with PyTorch's `Invalid thread pool`. Their restarts got through, and no step was lost.

A state is loaded on eight threads. If the parent had called `torch.set_num_threads`, PyTorch makes its pool again after the fork, and those threads race to do so. That struck 3 of 60 children,
and none of 60 that first called `torch.set_num_threads` themselves. One thread now touches the pool first, once in each process. That cost was not measured.

Test, which failed without it: `test_a_forked_worker_loads_a_state_on_several_threads`.
