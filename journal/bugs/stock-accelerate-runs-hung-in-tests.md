# Stock Accelerate's runs hung in the tests

Ids: none. State: fixed, in the tests.

A model found it as a test that timed out now and then: 4 of 35 runs on a busy machine. No job was involved. `end_training` destroys the process group, and the script then hung as it let go of its DDP, with one other thread that had no Python frame. That fits the deadlock which torch/engines/plain.py avoids.

The tests' stock runs now keep the group. None of 80 runs hung.
