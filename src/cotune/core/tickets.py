"""A ticket holds all that one job needs to use a cluster, and acts on that job alone."""

from typing import NamedTuple

from msgspec import Struct


class Address(NamedTuple):
    host: str
    port: int

    def __str__(self) -> str:
        return f"{self.host}:{self.port}"


class StoreAccess(Struct, frozen=True, kw_only=True):
    """An S3 bucket, reachable at any of `endpoints`."""

    endpoints: tuple[str, ...]
    bucket: str
    region: str
    key_id: str
    secret: str
    # The one pod that has the store. None: every pod reaches it without the spine.
    pod: int | None = None


class Ticket(Struct, frozen=True, kw_only=True):
    format: int = 1
    job: str
    # Proves the job's name to the controller and to its own workers.
    key: bytes
    # Empty: the job keeps its default setting, with no controller.
    controllers: tuple[Address, ...] = ()
    store: StoreAccess | None = None
    # Each host name's pod, from the cluster file.
    host_pods: dict[str, int] = {}
    control_interval: float = 1.0
    dscp: int = 0
    # Workers listen on a port in this inclusive range; None lets the kernel choose.
    ports: tuple[int, int] | None = None
