# A twinned step's claim had no link to go by

Ids: shapes/1. State: fixed.

A model found it from outside: pods of `2+3 / 1` workers failed their first twinned step with a `KeyError`, and pods of `8+8 / 8+8` after one kill.

A worker of a larger pod that has no lane is predicted by a worker of its own pod too, and sends it a claim. `Plan.next_hop` went straight to any rank of the pod, though only a machine's workers, equal lanes and gateways are linked.
A parcel with no direct link now goes by way of the pod's head. That costs such a claim one hop inside the pod.

Tests: `test_any_worker_reaches_any_other_over_links_that_exist` in `tests/collective/test_plan.py`, and `test_a_worker_with_no_lane_is_predicted_on_another_machine_of_its_pod` in `tests/worker/test_twinning.py`.
