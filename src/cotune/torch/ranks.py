"""This process's rank, and the number of workers: by its process group, or else its launcher."""

import multiprocessing
import re
import socket
from collections.abc import Mapping
from typing import NamedTuple

import torch.distributed as dist
from torch.distributed import PrefixStore, TCPStore  # type: ignore[attr-defined]
from torch.distributed.distributed_c10d import _get_default_store

from cotune.core.errors import InputError
from cotune.core.tickets import Address

DEFAULT_MASTER = Address("127.0.0.1", 29_500)
# The rank, the size, and the size on this machine: Open MPI's, MVAPICH's, and MPICH's or Intel's.
_MPI = (
    ("OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE", "OMPI_COMM_WORLD_LOCAL_SIZE"),
    ("MV2_COMM_WORLD_RANK", "MV2_COMM_WORLD_SIZE", "MV2_COMM_WORLD_LOCAL_SIZE"),
    ("PMI_RANK", "PMI_SIZE", "MPI_LOCALNRANKS"),
)
_SETTLE = "set both RANK and WORLD_SIZE in each worker, to those of the whole job"


class Ranks(NamedTuple):
    # Who says so. Empty for a process that nothing has placed.
    source: str = ""
    rank: int = 0
    workers: int = 1
    # None if the source does not say.
    on_one_machine: bool | None = None
    master: Address | None = DEFAULT_MASTER

    def __str__(self) -> str:
        return f"rank {self.rank} of {self.workers} by {self.source}"


def find_ranks(environment: Mapping[str, str]) -> Ranks:
    """srun's or mpirun's task may start several workers. Any other disagreement is refused."""
    task, group = _task(environment), _group()
    found = task
    if "RANK" in environment and "WORLD_SIZE" in environment:
        rank, workers = number(environment, "RANK"), number(environment, "WORLD_SIZE")
        found = Ranks("RANK and WORLD_SIZE", rank, workers, master=found.master)
    elif group and (group.workers > found.workers or not found.source):
        found = group
    if group and (group.rank, group.workers) != (found.rank, found.workers):
        raise InputError(f"this process is {group}, but {found}: {_SETTLE}")
    known = f"this process is {found}" if found.source else "there is no process group"
    if "WORLD_SIZE" in environment and (size := number(environment, "WORLD_SIZE")) != found.workers:
        raise InputError(f"WORLD_SIZE is {size}, but RANK is not set, and {known}")
    if "RANK" in environment and not (found.source and number(environment, "RANK") == found.rank):
        raise InputError(f"RANK is {environment['RANK']}, but WORLD_SIZE is not set, and {known}")
    if found == task and not group and (index := _spawned_as()):
        raise InputError(
            f"torch.multiprocessing started this as process {index}, but it has no rank: call "
            "init_process_group first, or set RANK and WORLD_SIZE (to 0 and 1, to train it alone)"
        )
    if not 0 <= found.rank < found.workers:
        raise InputError(f"rank {found.rank} does not fit a job of {found.workers} workers")
    if "LOCAL_WORLD_SIZE" in environment:
        is_local = environment["LOCAL_WORLD_SIZE"] == str(found.workers)
        return found._replace(on_one_machine=is_local)
    return found


def refuse_other_group(rank: int, workers: int) -> None:
    """One that the script has made since the job took its rank."""
    if (group := _group()) and (group.rank, group.workers) != (rank, workers):
        raise InputError(
            f"this process is {group}, but was rank {rank} of {workers} when its session was made: "
            "call init_process_group before that"
        )


def groups_store() -> Address | None:
    """Rank 0 hosts it, unless the group met through a file."""
    store = _get_default_store()
    while isinstance(store, PrefixStore):
        store = store.underlying_store
    return Address(store.host, store.port) if isinstance(store, TCPStore) else None


def groups_hosts(own_address: str | None) -> list[str]:
    """By rank. All must call it. As for gloo, a host with no address given goes by its name."""
    store = PrefixStore("cotune hosts", _get_default_store())
    store.set(str(dist.get_rank()), own_address or socket.gethostname())
    return [store.get(str(rank)).decode() for rank in range(dist.get_world_size())]


def number(environment: Mapping[str, str], name: str) -> int:
    value = environment.get(name, "")
    if not value.strip().isdecimal():
        raise InputError(f"{name} must be a whole number, not {value!r}")
    return int(value)


def first_slurm_host(nodes: str) -> str:
    """`rack[2-3]-gpu[07,09],login` gives `rack2-gpu07`."""
    return re.sub(r"\[(\d+)[^]]*]", r"\1", nodes).partition(",")[0]


def _group() -> Ranks | None:
    if not dist.is_initialized():
        return None
    return Ranks("its process group", dist.get_rank(), dist.get_world_size())


def _task(environment: Mapping[str, str]) -> Ranks:
    """Under Slurm, mpirun starts its daemons by srun; and srun may set MPI's variables too."""
    step = _slurm_task(environment)
    for rank, size, local in _MPI:
        if size in environment and (workers := number(environment, size)) > 1:
            is_local = number(environment, local) == workers if local in environment else None
            master = DEFAULT_MASTER if is_local else None
            task = Ranks(f"{rank} and {size}", number(environment, rank), workers, is_local, master)
            return step if (step.rank, step.workers) == (task.rank, task.workers) else task
    return step


def _slurm_task(environment: Mapping[str, str]) -> Ranks:
    # SLURM_NTASKS is also set in a batch script's own shell, which is a single process.
    if "SLURM_STEP_NUM_TASKS" not in environment:
        return Ranks()
    host = first_slurm_host(environment.get("SLURM_STEP_NODELIST", DEFAULT_MASTER.host))
    master = Address(host, DEFAULT_MASTER.port + number(environment, "SLURM_JOB_ID") % 1000)
    nodes = environment.get("SLURM_STEP_NUM_NODES")
    step = Ranks(on_one_machine=nodes == "1" if nodes else None, master=master)
    if (workers := number(environment, "SLURM_STEP_NUM_TASKS")) == 1:
        return step
    rank = number(environment, "SLURM_PROCID")
    return step._replace(source="SLURM_PROCID and SLURM_STEP_NUM_TASKS", rank=rank, workers=workers)


def _spawned_as() -> int:
    """The index that `torch.multiprocessing.spawn` gave this process, or 0."""
    process = vars(multiprocessing.current_process())
    is_spawned = getattr(process.get("_target"), "__module__", "") == "torch.multiprocessing.spawn"
    return process["_args"][1] if is_spawned else 0
