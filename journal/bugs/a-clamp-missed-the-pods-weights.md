# A clamp between steps missed the weights that the passes used

Ids: lossy/2. State: fixed.

A model found it from outside. A script kept a variance above 1e-6 after each step, and its passes met -0.0006.

The script clamped the average, which lags and was still within the bound. The job saw a write only if the hash changed. It now counts writes between streamed steps: by each weight's version, and by that of what `.data` gave,
for which it replaces that property of `nn.Parameter` until the next step begins. One write is taken for a bound. So is an odd count, or writes to only some weights, after two steps in a row. Other weights that are put in for an evaluation and taken out again are neither.
The passes then use the weights that the script was shown, and the job stops streaming.

A first version took such a write for a real one, which replaces the pod's own weights. But one rank may do it alone, and its pod's workers would then differ. Using the shown weights changes only that rank's gradient.
A second took any writes after two steps in a row for a bound, and ended the streaming of a script that evaluates other weights at every step.
It also ended that of a script that changes one weight and then restores all by `load_state_dict`, as `test_busy_scripts.py` showed. So if all were written, only the highest count is judged.
A third took any odd count for a bound. A model that tested it (core3/2) evaluated two averages and restored its own weights, and streamed 12 of 40 steps.

A write through numpy, or through a view that was taken before that step, is still seen only once it changes a value.

Tests: `test_a_clamp_that_changes_nothing_in_the_average_still_bounds_every_pass` in `tests/pytorch/test_scripts_edits.py`.
