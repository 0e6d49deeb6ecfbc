# Small gathers passed the root's cap

Ids: rates3/4. State: fixed.

A model found it by a router's count: 1.2 times the cap, on four pods. Pods that send to one share its ceiling, but that held only from 4 kB on. It now holds at any size. A group with no gateway is still refused only for what its own pod sends.

Cost: such a gather takes as long as the root's link needs. Not measured.

Tests: `test_so_they_do_if_each_sends_little` and `test_so_they_do_in_a_subgroup`, which failed before.
