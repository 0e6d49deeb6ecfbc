# A streamed last step that was cut short weighed its samples unequally

State: fixed.

A model found it, testing from outside. Two of a pod's three workers were dead, and `max_steps` cut the last step short. That pod's samples weighed 1.5, and the other pod's 0.5.

The shorter batch was dealt evenly to the ranks that were left, but pieces land at the pods' shares of the whole batch.

It is now dealt to the pods by those shares, and then within each. The finder's script reads 1.0 for both. A summed step is dealt as before.

Cost: a pod that lacks workers does its own share of that one step.

Test: `test_each_pod_keeps_its_share_of_a_last_step_that_is_cut_short`.
