# `compare` ignored the cores that it was given

Ids: none. State: fixed.

A model found it while following the README. Held to one core, `cotune compare` started over 18 processes, as it counted the machine's cores. It now counts those that it may use.

Test: `test_a_comparison_starts_no_more_processes_than_it_may_use_cores`.
