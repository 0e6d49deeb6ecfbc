# A rank's child hid its death

Ids: habits/9. State: fixed.

A model found it from outside: under Accelerate, a rank with a `ProcessPoolExecutor` was killed, and the other rank still waited after 90 s.

The pool's process had inherited the line on which ranks hear of each other's end, and outlived its parent. A forked child now closes those lines, as it does the worker's other sockets.

Test: `test_a_ranks_child_does_not_hide_its_death` in `tests/pytorch/test_peers.py`.
