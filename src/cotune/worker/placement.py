"""Where one worker stands in its job."""

from pathlib import Path

from msgspec import Struct

from cotune.core.tickets import Address, Ticket

# The share of its workers with which a job goes on while the others are lost.
QUORUM = 0.5
# torchrun, Slurm and Kubernetes allow 30 s after SIGTERM, and the script's own handler needs some.
GRACE_S = 25.0


class Placement(Struct, frozen=True, kw_only=True):
    ticket: Ticket
    rank: int
    workers: int
    # The last so many ranks may come and go. The job starts without them, and they make no quorum.
    extras: int = 0
    pod: int
    # The door of rank 0, where a new process asks for the lead.
    lead: Address
    # Where it does so if another program has that port.
    spare_ports: tuple[int, ...] = ()
    # The address of this machine that its peers can reach; `EVERYWHERE` if that is rank 0's.
    host: str
    # The run's history folder; None records nothing.
    history: Path | None = None
    checkpoint_every: float = 600.0
    # How long to wait for a worker or a store that does not answer, before the job fails.
    patience: float = 1800.0
    quorum: float = QUORUM
    # How long a signal waits for a save, and where this machine keeps one that comes too late.
    grace: float = GRACE_S
    stash: Path | None = None
    # Only workers of one pod with the same name share memory, and only if they can. None: never.
    machine: str | None = None
    # Its launcher starts all workers again if one fails, and only then may start fewer.
    is_relaunched: bool = False

    @property
    def lead_addresses(self) -> list[Address]:
        return [self.lead, *(Address(self.lead.host, port) for port in self.spare_ports)]

    @property
    def keeps_checkpoints(self) -> bool:
        """Only the ledger can acknowledge one, so a store alone is not enough."""
        return bool(self.ticket.controllers and self.ticket.store)

    @property
    def near_pods(self) -> frozenset[int] | None:
        return self.ticket.near_pods

    @property
    def is_far_from_store(self) -> bool:
        """The store may be across the spine."""
        return self.near_pods is not None and self.pod not in self.near_pods
