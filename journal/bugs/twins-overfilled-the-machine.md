# Twins got a job killed that fitted without them

Ids: limits/3. State: fixed.

A model found it from outside: a job of 67M values under AdamW, with no option, lost twins and then workers to the kernel on machines of 3.5 GB. With `mirror=False` it peaked at 2.9 GB.

**Cause.** Both checks of memory came before the first update, and went by the worker's peak so far. And the lane of a generation that had ended was part of a cycle, so it stayed until a collection.

**Fix.** `room.lack_of_memory` adds what is yet to come: the optimizer's state and the first step's two copies of the gradient, in the worker and in its twins; the lane and the twins' weights; and one copy of the state for a save. A job that fails that check as it starts is offered no twins. The same job now runs at 16 bits, and peaked at 2,877 MB (one run).
A generation's end frees the lane, and the last twin's end frees the twins' weights. A twin that was just killed is waited for before the next is denied.

Under `memory.oom.group` the kernel ends the worker with its twin, so twice the need must be free there. Under gVisor, which tells no peak, `getrusage` serves. Both are tested only on stand-ins for those files.

**What failed.** The first fix added those two copies at each check, though the worker had taken them by the last one. So it asked for 5.5, 6.1 and then 6.9 GB, and a machine of 5.8 GB was offered twins and then denied them.

**Cost.** The estimate is cautious, so some jobs that would have fitted get no twins. That job is asked for about 5.6 GB, and peaked at 3.6 GB in six twinned steps (one run). Its twins were forked before it had moments, which later ones would hold too. An unknown optimizer is taken for Adam. The lane stays while the tuner has merely left twins.

Tests: `tests/pytorch/test_room_for_twins.py`, and `test_a_generations_end_frees_the_lane_with_no_collection` in `tests/worker/test_twinning.py`.
