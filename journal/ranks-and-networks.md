# Where a job's ranks and network come from

## The problem

A model found both faults from outside. Only `RANK`, `WORLD_SIZE` and Slurm's variables gave a job its size. Under `multiprocessing.spawn` each worker trained alone, ended 0.1 from the other, and exited with 0.
And `GLOO_SOCKET_IFNAME` was not read: stock sent 211 MB over the network that it named, and a job sent 209 MB over the other.

## What PyTorch does

`init_process_group` takes its arguments before the variables. Rank 0 hosts the store of `tcp://` and `env://`, and `file://` names no host. Gloo ignores a `GLOO_SOCKET_IFNAME` of under two letters, and splits any other at commas.
It takes each interface's first address, and fails if one has none. Accelerate also reads the variables of three MPIs.

## The choice

A live group and the two variables must agree. A task of `srun` or `mpirun` counts only if neither is there, as it may start several workers. A group that is smaller than those tasks, or orders them otherwise, is refused.

| case | choice | rejected |
| --- | --- | --- |
| a group made after the session | refuse at the next step | taking its ranks: the data has been split by then |
| a spawned process with no group | refuse any but the first, which ends them all | refusing the first too: `nprocs=1` is sound |
| a group that met in a file | each rank puts its host in the store | a collective, which a sealed group would pace |
| `mpirun` inside Slurm | MPI's variables, unless Slurm's say the same | Slurm's, which then describe MPI's daemons |
| several interfaces | check all, and use the first | one connection on each: a worker has one address in the protocol |
| `COTUNE_HOST` on another interface | refuse | letting it win: the script's own group would use the other network |

Calls to rank 0, which carry no gradient, still go to `MASTER_ADDR`.

Two workers on one machine trained one model under `spawn` with a file, Open MPI's `mpirun`, Lightning's `ddp` and `ddp_spawn`, and Accelerate's `notebook_launcher`: with a ticket, with none, and switched off.
Accelerate under a bare `spawn` is refused with a ticket, as it sees one worker itself. Slurm's and the other MPIs' variables were only set by hand.

Tests: `tests/pytorch/test_ranks.py`.
