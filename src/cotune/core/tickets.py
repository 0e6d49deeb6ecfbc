"""A ticket holds all that one job needs to use a cluster, and acts on that job alone."""

import hmac
import shlex
from collections import Counter
from collections.abc import Iterable, Mapping
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import msgspec
from msgspec import Struct

from cotune.core.errors import InputError
from cotune.core.overrides import NO_OVERRIDES, Overrides
from cotune.core.text import read_text

# 0.5.1 would pass over a ticket's terms, so one that has any is of a format that it refuses.
TICKET_FORMAT, FORMAT_WITH_TERMS = 2, 3
MAX_TICKET_BYTES = 8_000_000
# In place of the pod of a store that could be anywhere, and so is across the spine from all.
ELSEWHERE = -1

# Where other tenants are served first, our queue costs them nothing, and a packet of ours may
# wait several buffers' time behind theirs even if it is the only one.
_PROTECTED_BUFFERS = 8.0


class Address(NamedTuple):
    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class Credentials(NamedTuple):
    """For TLS, in PEM."""

    authority: str
    certificate: str
    private_key: str


class StoreAccess(Struct, frozen=True, kw_only=True):
    """A job's bucket, reachable at any of `endpoints`."""

    endpoints: tuple[str, ...]
    bucket: str
    region: str
    # Another S3 service wants a key, and the cluster's own store a certificate for `identity`.
    key_id: str = ""
    secret: str = ""
    credentials: Credentials | None = None
    identity: str = ""
    # The job's objects all have names that start with this.
    prefix: str = ""
    # The operator's word: the pod that has the store, or that all reach it without the spine.
    pod: int | None = None
    own_network: bool = False
    # Of the cluster's own store: each endpoint's pod. Releases up to 0.4.0 did not say.
    pods: tuple[int | None, ...] = ()

    @property
    def endpoint_pods(self) -> tuple[int | None, ...]:
        stated = None if self.own_network else ELSEWHERE if self.pod is None else self.pod
        is_told = len(self.pods) == len(self.endpoints)
        return self.pods if is_told else (stated,) * len(self.endpoints)


class Ticket(Struct, frozen=True, kw_only=True):
    format: int = TICKET_FORMAT
    job: str
    # The job's workers know each other by this, and the controller knows it by `credentials`.
    key: bytes
    credentials: Credentials | None = None
    # Empty: the job keeps its default setting, with no controller.
    controllers: tuple[Address, ...] = ()
    store: StoreAccess | None = None
    # Each host name's pod, from the cluster file.
    host_pods: dict[str, int] = {}
    # How many the cluster has; 0 in a ticket from 0.2.0.
    pods: int = 0
    control_interval: float = 1.0
    # Seconds of queue in front of a spine link.
    spine_buffer: float = 0.010
    # The switches give other tenants strict priority, so senders need not yield to them.
    tenants_protected: bool = False
    dscp: int = 0
    # Workers listen on a port in this inclusive range; None lets the kernel choose.
    ports: tuple[int, int] | None = None
    # The person or team under which its use is counted.
    owner: str = ""
    # For the terms that its script does not give.
    defaults: Overrides = NO_OVERRIDES

    @property
    def queue_s(self) -> float:
        """The buffer that a sender over the spine reckons with."""
        return self.spine_buffer * (_PROTECTED_BUFFERS if self.tenants_protected else 1)

    @property
    def near_pods(self) -> frozenset[int] | None:
        """Those whose workers can count on reaching the store without the spine. None: all."""
        if not (store := self.store) or store.own_network:
            return None
        return (
            near_pods(store.pods)
            if store.pods
            else frozenset([locate_store(store.pod, store.endpoints, self.host_pods)])
        )


@lru_cache(maxsize=16)
def near_pods(of_nodes: tuple[int | None, ...]) -> frozenset[int]:
    """Those that would still have a store node if one were lost."""
    counts = Counter(pod for pod in of_nodes if pod is not None and pod != ELSEWHERE)
    return frozenset(pod for pod, nodes in counts.items() if nodes > 1)


def locate_store(stated: int | None, endpoints: Iterable[str], host_pods: Mapping[str, int]) -> int:
    """The pod that was stated, or else the one that lists all of the store's hosts."""
    if stated is not None:
        return stated
    pods = {host_pods.get(urlsplit(url).hostname or "", ELSEWHERE) for url in endpoints}
    return pods.pop() if len(pods) == 1 else ELSEWHERE


def derive_key(secret: bytes, identity: str) -> bytes:
    """The key of one identity. It reveals neither the secret nor any other identity's key."""
    return hmac.digest(secret, identity.encode(), "sha256")


def read_ticket(path: Path) -> Ticket:
    try:
        ticket = msgspec.json.decode(read_text(path, MAX_TICKET_BYTES), type=Ticket)
    except InputError as error:
        raise InputError(f"cannot read the ticket: {error}") from None
    except msgspec.DecodeError as error:
        raise InputError(f"{path} is not a ticket from `cotune ticket`: {error}") from None
    if ticket.format not in (TICKET_FORMAT, FORMAT_WITH_TERMS):
        raise InputError(
            f"{path} has ticket format {ticket.format}, and this reads {TICKET_FORMAT}; issue it"
            f" again with `cotune ticket {shlex.quote(ticket.job)}`"
        )
    return ticket
