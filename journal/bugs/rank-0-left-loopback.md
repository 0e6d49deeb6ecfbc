# Rank 0 listened on all interfaces in a job on loopback

State: fixed.

A model saw it once, with `COTUNE_HOST` and `MASTER_ADDR` at 127.0.0.1 and no `LOCAL_WORLD_SIZE`. With no word from the launcher, the lead took the job to span machines. The port for relaying signals was always opened on all addresses, until every rank had come.

The lead now stays on loopback if both variables name it. `MASTER_ADDR` alone is not enough, as other machines may know rank 0 by another address. The port for signals stays there if every rank calls it there.

Cost: one small collective at the start of a job that lives in a process group. Tests: `tests/pytorch/test_loopback.py`.
