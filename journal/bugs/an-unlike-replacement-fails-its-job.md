# A replacement on an unlike machine fails its job unsaved

**Ids:** record2/5. **State:** open. A model found it.

**How it showed.** A worker came back with other threads, or without AVX2. Its job failed, as the ranks' weights differed, and lost the steps since its checkpoint.

**Cause.** Every rank steps the optimizer itself, PyTorch rounds differently there, and weights are compared to the bit.

Two fixes were considered, and neither was built. To blame the newcomer would also hide a script that writes differently on each rank, or a lone veteran with bad memory.
To vet a newcomer takes a trial step of the script's own optimizer, which may be any code, and rounding may first differ at a later step.

**Test,** expected to fail: `test_a_replacement_that_rounds_differently_costs_the_others_no_step`.
