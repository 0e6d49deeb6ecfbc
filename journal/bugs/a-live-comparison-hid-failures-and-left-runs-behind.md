# A live comparison hid failures, and left runs behind

Ids: inputs/5, inputs/9. State: fixed.

A model found both, testing from outside. `compare --live` exited 0 when a worker had crashed. Ctrl-C left its disks, and SIGTERM left the whole run going.

It dropped each run's exit status, and `subprocess.run` killed the run a moment after an interrupt, or never told it. It now names a run that failed, with its notes, and exits 1. A signal is passed on, and the
command ends once the run has cleaned up.

Tests: the last two of `tests/test_command.py`.
