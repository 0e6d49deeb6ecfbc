# Another bit generator broke a resume

Ids: none. State: fixed.

A model found it. After `np.random.set_bit_generator` in mid-run, a checkpoint held a PCG64's state, which a new process's MT19937 refused. Every relaunch failed.

A restore now installs a bit generator of the saved kind. The one that it displaces is kept for when that kind comes back, as the script may hold it too.

Test: `test_numpys_global_generator_resumes_with_other_bits`.
