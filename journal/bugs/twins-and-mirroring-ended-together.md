# Twins' end barred mirroring, and came only after five raw gradients

Ids: K72, K84. State: fixed, but for what the last paragraph names.

Models found both in earlier trials. A job of 256 workers ran short of memory for twins, and an operator's `mirror=true` then opened nothing. A job that could fork no twin took 42 s for 18.

Twins now have a reason of their own, `JobSpec.why_untwinned`. Their end also clears `can_twin` in the spec's limits, as a controller of 0.6.0 would otherwise offer them again. A spec of that release lacks the field, so its one reason still bars both.

A job whose lead has no compiled module, no seccomp or too little memory is offered no twins, and `explain` says why. Another worker that cannot fork says so in its first miss, which ends twins after the step that is already ordered. If it may be chance, as with memory, a worker that never had a twin says so at its second denial in a row.

**What remains.** Twins that can be forked but mispredict are still found out by four misses. `psutil` still lists a twin, and twins' threads still slow unpinned workers of several threads.

Tests: `tests/pytorch/test_room_for_twins.py`, and `test_a_worker_that_can_have_no_twin_ends_them_at_once` in `tests/worker/test_twinning.py`.
