# A relaunch overruled a buffer that the script had changed

Id: read beside session/2. State: fixed by [asking](../asking-the-script.md). The test of values below is gone.

A model found it by reading, and a test then showed it. A relaunch with another `rope_theta` trained on with the old frequencies, while its configuration said otherwise.

A resume loads even the buffers that are not persistent, as one may have been drawn at random. Seeds cannot tell the two cases apart: a buffer may come from a generator that the job never sees.

A checkpoint now holds a hash of each such buffer as it was built. If training has left one alone, and a relaunch builds another, the values decide. Constants, smooth curves, and tables of powers or cosines are not random,
so the launch is refused as another recipe. Taking the script's buffer instead was rejected: the frequencies might be taken, and a table of their sines overruled.

Still open, with a test that is expected to fail: a single number, or a table of no such form. Nor does a checkpoint of 0.5.0 have the hashes. The log now names such a buffer, if it has real numbers.

A second model found that any table which begins at 1 passed for a formula's, so cosines of random frequencies were refused. Its first angles must now fall as powers do. A random constant, or a curve of random scale, is still refused.

No exact rule exists. A script that draws 0.3 from a generator of its own, and then 0.7, shows the job just what one does whose constant was edited from 0.3 to 0.7. Equal first weights, equal global generators and equal values on all ranks were each considered as a sign of an edit.
Each would refuse some unchanged script for good, such as one that loads pretrained weights or calls `default_rng()`, and a relaunch of that is promised to resume.

Cost: such a relaunch needs a new stage. Each launch hashes those buffers once. The time was not measured.

Tests: `test_only_a_buffer_that_was_drawn_at_random_comes_back`, and the one before it, in `tests/pytorch/test_module_notes.py`.
