# A replacement on an unlike machine failed its job unsaved

**Ids:** record2/5. **State:** fixed. A model found it.

**How it showed.** A worker came back with other threads, or without AVX2. Its job failed, as the ranks' weights differed, and lost the steps since its checkpoint.

**Cause.** Every rank steps the optimizer itself, PyTorch rounds differently there, and weights are compared to the bit.

**Fix.** If a job has processes that joined late, weights that differ first lead to a roll call, whose answers carry each rank's hash. Latecomers that differ from those who trained before them end with an error, and the rest go on, or wait for another (`worker/membership/dissent.py`).
A snapshot that is under way is dropped.

The job still fails unsaved if its eldest workers disagree, or if a script has just written to the weights. So it does if only one worker speaks against a latecomer that has kept up for 32 steps, as that one's memory may be bad.
Vetting a newcomer was rejected: that takes a trial step of the script's own optimizer, and rounding may first differ at a later step.

**Cost.** A launcher that keeps restarting the unlike worker costs two changes of generation each time. It was not measured.

**Tests.** `tests/lab/explorer/test_misfits.py` and `tests/pytorch/test_edited_replacements.py`.
