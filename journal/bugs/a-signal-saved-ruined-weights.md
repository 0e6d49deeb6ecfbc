# A signal saved weights that had just been ruined

Ids: K14, loops/8. State: partly fixed.

The journal knew of it, and a model showed it from outside. A corrupt label ruined the weights in a step whose loss was finite. A signal saved them, and every later launch diverged.

A save for a signal, a second launch or the end has no later steps to vouch for it. It is now refused if the weights have turned non-finite, or if the largest has grown a millionfold since
a step last tried them. The job then goes on from its last checkpoint, as it would have after the divergence. Infinities and growth count only if the last update's rate times its gradient was over 1,000: without that, as a model
found, a mask that the script wrote blocked every save. Both numbers are judgements, and were not measured.

Open: weights of a usual size can diverge too. Only further steps could show that, and those would be untried in their turn. A job may not go behind an acknowledged step, so it then fails, and `cotune fork` is the remedy.

Tests: `tests/pytorch/test_soundness.py`, whose last is expected to fail.
