"""Where this process stands in its job: its rank, its pod and its addresses."""

import asyncio
import logging
import os
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cached_property
from ipaddress import ip_address
from pathlib import Path

import torch.distributed as dist
import xxhash

from cotune.core.environment import is_disabled, ticket_path
from cotune.core.errors import InputError
from cotune.core.tickets import Address, Ticket, read_ticket
from cotune.torch.ranks import DEFAULT_MASTER, find_ranks, groups_hosts, groups_store, number
from cotune.transport.hosts import (
    EVERYWHERE,
    address_towards,
    addresses_on,
    is_among,
    is_loopback,
    own_names,
)
from cotune.transport.uplink import locate
from cotune.worker.placement import GRACE_S, QUORUM, Placement

# Below the kernel's ephemeral ports, and clear of PyTorch's usual 29500.
DERIVED_PORTS = (20_000, 28_999)
LEAD_PORTS = 8
_INTERFACES = "GLOO_SOCKET_IFNAME"
_TORCHRUN_TIMEOUT, _TORCHRUN_TIMEOUT_S = "TORCH_ELASTIC_SHUTDOWN_TIMEOUT", 30

_log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Launch:
    rank: int
    workers: int
    master: Address
    environment: Mapping[str, str]
    # None if nothing says.
    on_one_machine: bool | None = None

    @classmethod
    def read(cls, environment: Mapping[str, str]) -> "Launch":
        """With a process group, call it on all ranks."""
        source, rank, workers, is_local, master = find_ranks(environment)
        if workers == 1:
            return cls(rank, workers, DEFAULT_MASTER, environment, True)
        host, port = (
            environment.get("MASTER_ADDR", "").strip("[] "),
            (master or DEFAULT_MASTER).port,
        )
        port = number(environment, "MASTER_PORT") if "MASTER_PORT" in environment else port
        if dist.is_initialized() and not (host and "RANK" in environment):
            if store := groups_store():
                host, port = store
            elif not host:
                hosts = groups_hosts(next(iter(_named_addresses(environment)), None))
                is_local = len(set(hosts)) == 1
                host = DEFAULT_MASTER.host if is_local else hosts[0]
        if not (host := host or (master.host if master else "")):
            raise InputError(f"{source} do not say where rank 0 is: export MASTER_ADDR as its host")
        return cls(rank, workers, Address(host, port), environment, is_local)

    @property
    def disabled(self) -> bool:
        return is_disabled(self.environment)

    @property
    def extras(self) -> int:
        """How many of the ranks the job can do without."""
        if "COTUNE_MIN_WORKERS" not in self.environment:
            return 0
        if not 0 < (least := number(self.environment, "COTUNE_MIN_WORKERS")) <= self.workers:
            raise InputError(f"COTUNE_MIN_WORKERS is 1 to WORLD_SIZE, {self.workers}, not {least}")
        return self.workers - least

    @property
    def rendezvous(self) -> str:
        """For `init_process_group`. torchrun's own store is found only through the variables."""
        _named_addresses(self.environment)  # Gloo's own error does not name the variable.
        given = {"RANK", "MASTER_ADDR", "MASTER_PORT"} <= self.environment.keys()
        return "env://" if given else f"tcp://{self.master}"

    def as_torchrun(self) -> dict[str, object]:
        """The variables that would describe this launch, if it has several workers."""
        if self.workers == 1:
            return {}
        given = self.environment
        place: dict[str, object] = {"RANK": self.rank, "WORLD_SIZE": self.workers}
        place |= {"MASTER_ADDR": self.master.host, "MASTER_PORT": self.master.port}
        if self.on_one_machine:
            return place | {"LOCAL_WORLD_SIZE": self.workers, "LOCAL_RANK": self.rank}
        local, node = given.get("SLURM_LOCALID", 0), given.get("SLURM_NODEID", self.rank)
        return place | {"LOCAL_RANK": local, "NODE_RANK": node}

    @cached_property
    def grace_s(self) -> float:
        """Never past torchrun's SIGKILL, or the stash would be begun too late."""
        given = self.environment
        wanted = number(given, "COTUNE_GRACE") if "COTUNE_GRACE" in given else GRACE_S
        if "TORCHELASTIC_MAX_RESTARTS" not in given:
            return wanted
        is_set = _TORCHRUN_TIMEOUT in given
        kill_s = number(given, _TORCHRUN_TIMEOUT) if is_set else _TORCHRUN_TIMEOUT_S
        if wanted > kill_s and self.rank == 0:
            words = "a save gets %d s, not %g, as torchrun then kills it; set %s above COTUNE_GRACE"
            _log.warning(words, kill_s, wanted, _TORCHRUN_TIMEOUT)
        return min(wanted, kill_s)

    def path(self, variable: str) -> Path | None:
        return Path(value) if (value := self.environment.get(variable)) else None

    def ticket_file(self) -> Path | None:
        """None if the job has no ticket, or is switched off."""
        path, has_pod = ticket_path(self.environment), "COTUNE_POD" in self.environment
        if has_pod and not (path or self.disabled or self._is_surely_local):
            raise InputError(
                "COTUNE_POD is set, but COTUNE_TICKET is not: set it, or set COTUNE_DISABLE=1 to "
                "cross the spine on plain DDP, unpaced and unencrypted"
            )
        return path

    def placement(self, checkpoint_every: float, quorum: float = QUORUM) -> Placement | None:
        if (path := self.ticket_file()) is None:
            return None
        ticket = read_ticket(path)
        port, *spare_ports = self._lead_ports(ticket)
        return Placement(
            ticket=ticket,
            rank=self.rank,
            workers=self.workers,
            extras=self.extras,
            pod=self._pod(ticket),
            lead=Address(self._lead_host(), port),
            spare_ports=tuple(spare_ports),
            host=self._own_address(),
            history=self.path("COTUNE_HISTORY"),
            checkpoint_every=checkpoint_every,
            quorum=quorum,
            grace=self.grace_s,
            stash=self.path("COTUNE_STASH") or self._state_home / "cotune",
            machine=self.environment.get("COTUNE_MACHINE", ""),
            is_relaunched=self._has_restarts_left,
        )

    @property
    def _has_restarts_left(self) -> bool:
        given = {"TORCHELASTIC_RESTART_COUNT": "0", "TORCHELASTIC_MAX_RESTARTS": "0"}
        used, most = (number(given | dict(self.environment), name) for name in given)
        return used < most

    @property
    def _state_home(self) -> Path:
        return self.path("XDG_STATE_HOME") or Path(os.path.expanduser("~/.local/state"))

    def _pod(self, ticket: Ticket) -> int:
        if "COTUNE_POD" in self.environment:
            return number(self.environment, "COTUNE_POD")
        host, _ = names = own_names()
        for name in names:
            if name in ticket.host_pods:
                return ticket.host_pods[name]
        with ThreadPoolExecutor(1) as thread:  # A notebook's own thread has a loop already.
            added_to = thread.submit(asyncio.run, locate(ticket, names)).result()
        if added_to and ticket.pods == 1:  # Its ranks in the old pod would encrypt nothing.
            raise InputError(f"the ticket predates the spine to host {host}: issue it again")
        if added_to is not None:
            return added_to
        # Inside a pod nothing is paced or encrypted, so none is assumed where a spine may be near.
        stays_here = self._is_surely_local and not (ticket.store and ticket.store.pod is not None)
        listed = set(ticket.host_pods.values())
        if ticket.pods == 1 or (stays_here and len(listed) < 2):
            return min(listed, default=0)
        raise InputError(f"the cluster file gives host {host} no pod: add it, or set COTUNE_POD")

    def _lead_ports(self, ticket: Ticket) -> list[int]:
        """MASTER_PORT belongs to torchrun, and the next one up is often another job's."""
        if "COTUNE_PORT" in self.environment:
            return [number(self.environment, "COTUNE_PORT")]
        low, high = ticket.ports or DERIVED_PORTS
        first, count = xxhash.xxh32_intdigest(ticket.job.encode()), high - low + 1
        return [low + (first + later) % count for later in range(min(LEAD_PORTS, count))]

    def _lead_host(self) -> str:
        """Like PyTorch's own store, rank 0 of several machines listens on all of its addresses."""
        own = self.environment.get("COTUNE_HOST", "")
        # Only rank 0's machine need see it on loopback, but nobody else could then call its worker.
        is_alone = self.on_one_machine or (is_loopback(own) and is_loopback(self.master.host))
        return self.master.host if self.rank or is_alone else EVERYWHERE

    @property
    def _is_surely_local(self) -> bool:
        """By the launcher's word; or where it gives none, as no other machine can reach rank 0."""
        if self.on_one_machine is None:
            return self.master.host in ("127.0.0.1", "::1", "localhost")
        return self.on_one_machine

    def _own_address(self) -> str:
        """Gloo takes turns among several interfaces. A worker has one address, on the first."""
        named = _named_addresses(self.environment) if self.workers > 1 else []
        said = f"{_INTERFACES} is {self.environment.get(_INTERFACES)}"
        if given := self.environment.get("COTUNE_HOST"):
            if named and not is_among(given, named):
                raise InputError(f"{said}, but COTUNE_HOST, {given}, is not there: unset either")
            return given
        route = self._route_to_master()
        if named and not self.on_one_machine:
            if not ip_address(named[0]).is_loopback:
                return named[0]
            if not is_among(self.master.host, [route]):
                raise InputError(f"{said}, which cannot reach rank 0 at {self.master.host}")
        # Only rank 0's machine sees it on loopback. Others know that machine by another address.
        return EVERYWHERE if ip_address(route).is_loopback and not self.on_one_machine else route

    def _route_to_master(self) -> str:
        try:
            return address_towards(self.master)
        except OSError as error:
            why = f"cannot reach MASTER_ADDR {self.master.host}: {error}"
            if "SLURM_JOB_ID" in self.environment:
                why += "; export it as the first node's NodeAddr, which `scontrol show node` gives"
            raise InputError(why) from None


def _named_addresses(environment: Mapping[str, str]) -> list[str]:
    """Of the interfaces that gloo would use, in order. It passes over a value of one letter."""
    names, found = environment.get(_INTERFACES, ""), []
    for name in filter(None, names.split(",")) if len(names) > 1 else ():
        if not (addresses := addresses_on(name)):
            raise InputError(f"{_INTERFACES} names {name!r}, but this host has no address on it")
        found += addresses
    return found
