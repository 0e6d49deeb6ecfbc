# Small gathers passed the root's cap

Ids: rates3/4. State: fixed for the default group.

A model found it by a router's count: 1.2 times the cap, on four pods. Pods that send to one share its ceiling, but that held only from 4 kB on. It now holds at any size in a group of all ranks. A smaller group may have no gateway, and would then be refused, so it is as before.

Cost: such a gather takes as long as the root's link needs. Not measured.

Test: `test_so_they_do_if_each_sends_little`, which failed before.
`test_so_they_do_in_a_subgroup` is expected to fail.
