# A term that a script added to its gradient was magnified

Ids: lossy/4, and a part of K11. State: fixed, unless the job is pinned.

A model found it from outside. A weight decay by hand ended 3.8% high on four streaming pods.

A pod shrinks its gradient to the job's norm for the script's clip, and scales it back as the optimizer steps. That also scales what the script has added. An edit was seen only from 5% of the gradient's energy, which suits a sum at 16 bits.
Streaming now ends, or never begins, at any edit beyond rounding that is neither a scale nor a mask. Sums keep their threshold.

Showing such a script its pod's whole gradient would keep it streaming. That was not built, as a clip by the norm would then bite harder, and all of a pod's workers must change at one step.
So a script that adds to its gradient, or clips single values, now streams only by a pin.

Tests: `test_a_small_term_that_a_pod_would_magnify_ends_streaming` in `tests/pytorch/test_scripts_edits.py`.
