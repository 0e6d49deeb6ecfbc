"""The keys of a cluster file, with their defaults and limits."""

import ipaddress
import re
from collections import Counter
from typing import Annotated, ClassVar, Self
from urllib.parse import urlsplit

from pydantic import AfterValidator, BeforeValidator, Field, StringConstraints, model_validator

from cotune.cluster.programs import FETCHED_ETCD, LOWEST_ETCD
from cotune.core.inputs.files import AnyCase, Integer, Number, PositiveSeconds, Rate, Table
from cotune.core.inputs.keys import MAX_PODS, Fraction, Index, Period
from cotune.core.jobs import MAX_WEIGHT
from cotune.core.tickets import Address
from cotune.transport.hosts import is_loopback

CONTROLLER_COUNTS = (3, 5)
FEWEST_STORES, MOST_STORES = 3, 256

_HOST_NAME = re.compile(r"[a-z0-9_]([a-z0-9_.-]{0,251}[a-z0-9])?")


def _check_host(text: str) -> str:
    host = text.strip().lower()
    if not _HOST_NAME.fullmatch(host):
        raise ValueError(f"{text!r} is not a host name or an IPv4 address (give no port or scheme)")
    if host.replace(".", "").isdigit() and ipaddress.IPv4Address(host).is_unspecified:
        raise ValueError("must be an address that other machines can reach, not 0.0.0.0")
    return host


def _check_url(text: str) -> str:
    parts = urlsplit(text.strip())
    if parts.scheme not in ("http", "https") or not parts.hostname:
        raise ValueError(f"{text!r} is not a URL that starts with http:// or https://")
    return parts.geturl().rstrip("/")


def _check_series(value: object) -> str:
    if (series := str(value).strip()) not in LOWEST_ETCD:
        raise ValueError(f"must be one of the series {', '.join(LOWEST_ETCD)}, not {value!r}")
    return series


Series = Annotated[str, BeforeValidator(_check_series)]
Host = Annotated[str, AfterValidator(_check_host)]
Url = Annotated[str, AfterValidator(_check_url)]
Port = Annotated[Integer, Field(ge=1, le=65_530)]
Text = Annotated[str, StringConstraints(strip_whitespace=True, min_length=1)]


class NodeTable(Table):
    """A node listens on `PORTS` ports in a row, from `port`."""

    PORTS: ClassVar[int]

    host: Host = "127.0.0.1"
    port: Port

    @property
    def address(self) -> Address:
        """Where jobs connect."""
        return Address(self.host, self.port)

    @property
    def supervisor(self) -> Address:
        return Address(self.host, self.port + 1)


class ControllerTable(NodeTable):
    PORTS = 5

    port: Port = 7400

    @property
    def peers(self) -> Address:
        """Where its etcd talks to the others."""
        return Address(self.host, self.port + 2)

    @property
    def etcd(self) -> Address:
        return Address(self.host, self.port + 3)

    @property
    def web(self) -> Address:
        return Address(self.host, self.port + 4)


class StoreTable(NodeTable):
    PORTS = 2

    port: Port = 7410
    pod: Index | None = None
    # It has been drained, and only keeps the others' numbers as they are.
    removed: bool = False


class S3Table(Table):
    endpoints: Annotated[tuple[Url, ...], Field(min_length=1)]
    bucket: Text
    region: Text = "us-east-1"


class CheckpointsTable(Table):
    pod: Index | None = None
    own_network: bool = False
    s3: S3Table | None = None

    @model_validator(mode="after")
    def _one_place(self) -> Self:
        if self.own_network and self.pod is not None:
            raise ValueError("give either `pod` or `own_network`")
        return self


class MonitorTable(Table):
    host: Host = "127.0.0.1"
    interface: Text | None = None
    prometheus: Url | None = None
    up: Text | None = None
    down: Text | None = None
    fleet_up: Text | None = None
    fleet_down: Text | None = None

    @model_validator(mode="after")
    def _one_source(self) -> Self:
        if (self.interface is None) == (self.prometheus is None):
            raise ValueError("give either `interface` or `prometheus`")
        if self.prometheus and not (self.up and self.down):
            raise ValueError("`prometheus` needs the queries `up` and `down`")
        if self.interface and (self.up or self.down or self.fleet_up or self.fleet_down):
            raise ValueError("queries go with `prometheus`, not with `interface`")
        if (self.fleet_up is None) != (self.fleet_down is None):
            raise ValueError("give both `fleet_up` and `fleet_down`, or neither")
        return self


class PodTable(Table):
    hosts: tuple[Host, ...] = ()
    spine: Rate
    min_share: Fraction = 0.05
    fleet_cap: Rate | None = None
    store_cap: Rate | None = None
    monitor: MonitorTable | None = None


class FleetTable(Table):
    control_interval: Period = 1.0
    policy: Annotated[Text, AnyCase] = "joint"
    seed: Index = 0
    max_weight: Annotated[Number, Field(ge=1 / MAX_WEIGHT, le=MAX_WEIGHT)] = MAX_WEIGHT
    ended_jobs_kept: Annotated[Integer, Field(ge=1)] | None = None
    buffer: PositiveSeconds = 0.01
    protect_tenants: bool = False
    dscp: Annotated[Integer, Field(ge=0, le=63)] = 0
    worker_ports: tuple[Port, Port] | None = None

    @model_validator(mode="after")
    def _ports_ascend(self) -> Self:
        if self.worker_ports and self.worker_ports[0] > self.worker_ports[1]:
            raise ValueError("`worker_ports` must be [lowest, highest]")
        return self


class ClusterFile(Table):
    data: Text = "nodes"
    history: Text | None = None
    etcd: Series = FETCHED_ETCD
    fleet: FleetTable = FleetTable()
    checkpoints: CheckpointsTable = CheckpointsTable()
    controllers: tuple[ControllerTable, ...]
    stores: tuple[StoreTable, ...] = ()
    pods: Annotated[tuple[PodTable, ...], Field(min_length=1, max_length=MAX_PODS)]

    @model_validator(mode="after")
    def _check_counts(self) -> Self:
        if len(self.controllers) not in CONTROLLER_COUNTS:
            raise ValueError(f"needs 3 or 5 [[controllers]], not {len(self.controllers)}")
        if self.checkpoints.s3 and self.stores:
            raise ValueError("has both [[stores]] and [checkpoints.s3]; keep one")
        count = sum(not each.removed for each in self.stores)
        if not self.checkpoints.s3 and not FEWEST_STORES <= count <= MOST_STORES:
            raise ValueError(
                f"needs {FEWEST_STORES} to {MOST_STORES} [[stores]], not {count}, or else"
                " [checkpoints.s3]"
            )
        pods = {f"stores[{number}]": each.pod for number, each in enumerate(self.stores)}
        for name, pod in ({"checkpoints": self.checkpoints.pod} | pods).items():
            if pod is not None and pod >= len(self.pods):
                raise ValueError(f"{name}.pod: is {pod}, but pods are 0 to {len(self.pods) - 1}")
            if pod is not None and self.checkpoints.own_network:
                raise ValueError(f"{name}.pod: give either this or checkpoints.own_network")
        return self

    @model_validator(mode="after")
    def _check_hosts(self) -> Self:
        listed = Counter(host for pod in self.pods for host in set(pod.hosts))
        if twice := [host for host, count in listed.items() if count > 1]:
            raise ValueError(f"pods: the host {twice[0]} is in more than one")
        nodes = (*self.controllers, *self.stores)
        if len({is_loopback(node.host) for node in nodes}) > 1:
            raise ValueError("some nodes are on loopback, where the others cannot reach them")
        return self

    @model_validator(mode="after")
    def _check_ports(self) -> Self:
        users: dict[Address, str] = {}
        for key, nodes in (("controllers", self.controllers), ("stores", self.stores)):
            for number, node in enumerate(nodes):
                name, is_gone = f"{key}[{number}]", isinstance(node, StoreTable) and node.removed
                for port in () if is_gone else range(node.port, node.port + node.PORTS):
                    if (other := users.setdefault(Address(node.host, port), name)) != name:
                        raise ValueError(
                            f"{name}.port: {other} also uses {node.host}:{port}; a controller takes"
                            f" {ControllerTable.PORTS} ports in a row, a store {StoreTable.PORTS}"
                        )
        return self
