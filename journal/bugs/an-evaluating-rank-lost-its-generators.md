# An evaluating rank lost its generators

Ids: none. State: fixed. A model found the first case by testing, and the second by reading.

**How it showed.** One rank evaluated with no `step_done()` as a signal came. With dropout, the relaunch differed from an unbroken run.

| case | cause | fix |
| --- | --- | --- |
| The script had written a frozen teacher. The step was also only stashed | A rank with other weights took no part in the save, though an unfinished one gives only its generators | It takes part once [a finished rank hurries the save](one-ranks-signal-left-only-a-stash.md), or 2 s before the grace ends |
| The rank was alone on its machine, and the store was away | Its stash had only its own part, and a launch read only whole states | A rank also reads a lone part, and uses it if it is of the very state that is taken up |

Taking part at half of the grace, as other unfinished ranks do, was rejected. If all ranks had an average swapped in, the save would have failed then, though they might yet have returned.
A streaming rank with other weights still takes no part, as it could not settle.

**Cost.** None was measured.

**Test.** `test_so_it_does_with_a_teacher` in `tests/pytorch/test_unfinished_ranks.py`.
