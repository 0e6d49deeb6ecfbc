"""A cluster as its folder describes it: the cluster file, and one secret."""

import re
import sys
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Literal, NamedTuple

from cotune.cluster.certificates import issue_for_hosts
from cotune.cluster.schema import ClusterFile, NodeTable, StoreTable
from cotune.core.errors import InputError
from cotune.core.jobs import CONTROL_PER_RANK, FleetSpec, LinkSpec
from cotune.core.messages import JOB, KEEPER
from cotune.core.text import read_text
from cotune.core.tickets import (
    ELSEWHERE,
    Address,
    Credentials,
    StoreAccess,
    Ticket,
    derive_key,
    locate_store,
)
from cotune.storage.checkpoints.nodes.directory import Member, State, merged
from cotune.storage.ledger import LedgerAccess
from cotune.storage.ledger.members import CERTIFICATE_NAME
from cotune.transport.certificates import issue
from cotune.transport.hosts import is_own_name

_MAX_KEY_FILE_BYTES = 1_000_000
# As in a shell script, an environment file or ~/.aws/credentials.
_NAMED = re.compile(r"(?:export\s+)?([\w -]*?(?:key|secret|id)[\w -]*?)\s*(?:=|:\s)\s*(\S+)", re.I)
# A secret may hold any of these, but an ID never does.
_KEY_ID = re.compile(r"""[^\s=,;"'\[\]{}]+""")

Kind = Literal["controller", "store", "monitor"]


class Node(NamedTuple):
    """One process. A monitor's number is its pod's."""

    kind: Kind
    number: int

    def __str__(self) -> str:
        return f"{self.kind}:{self.number}"


class S3Key(NamedTuple):
    key_id: str
    secret: str


@dataclass(frozen=True)
class Cluster:
    folder: Path
    file: ClusterFile
    # Every other credential is derived from this.
    secret: bytes = field(repr=False)
    first_secret: bytes = field(repr=False)
    # The store's members as its nodes have said or saved them. `file` agrees with these.
    told: tuple[Member, ...] = ()

    @property
    def nodes(self) -> list[Node]:
        monitored = [number for number, pod in enumerate(self.file.pods) if pod.monitor]
        return [
            *(Node("controller", number) for number in range(len(self.file.controllers))),
            *(Node("store", n) for n, table in enumerate(self.file.stores) if not table.removed),
            *(Node("monitor", number) for number in monitored),
        ]

    @property
    def supervised(self) -> list[Node]:
        return [node for node in self.nodes if node.kind != "monitor"]

    @property
    def counted(self) -> list[Node]:
        """Those that waits and majorities go by."""
        overridden = {Node("store", each.number) for each in self.told if each.is_overridden}
        return [node for node in self.supervised if node not in overridden]

    @property
    def staying(self) -> list[Node]:
        """The store nodes that are not being drained."""
        leaving = {each.number for each in self.told if each.state != State.ACTIVE}
        return [node for node in self.nodes_of("store") if node.number not in leaving]

    def nodes_of(self, kind: Kind) -> list[Node]:
        return [node for node in self.nodes if node.kind == kind]

    def node(self, name: str) -> Node:
        known = {str(node): node for node in self.nodes}
        if (node := known.get(re.sub(r"[-\s:]+", ":", name.strip().lower()))) is None:
            raise InputError(f"the cluster has no node {name!r}, only {', '.join(known)}")
        return node

    def table(self, node: Node) -> NodeTable:
        """Of a controller or a store; a monitor listens on no port."""
        return (self.file.stores if node.kind == "store" else self.file.controllers)[node.number]

    def host(self, node: Node) -> str:
        monitor = self.file.pods[node.number].monitor if node.kind == "monitor" else None
        return (monitor or self.table(node)).host

    def command(self, node: Node) -> list[str]:
        """Runs the node. Its children stay in its process group, and die with it."""
        return [sys.executable, "-m", "cotune.cluster.node", str(self.folder), str(node)]

    @property
    def data(self) -> Path:
        return self.folder / Path(self.file.data).expanduser()

    def home(self, node: Node) -> Path:
        """For the node's logs, lock and generated files."""
        return self.data / f"{node.kind}-{node.number}"

    def lock(self, node: Node) -> Path:
        """Locked while the node runs, and holds its process ID."""
        return self.home(node) / "node.pid"

    def disk(self, node: Node) -> Path:
        """All of the node's state. While it is stopped, this may be emptied or made older."""
        return self.home(node) / "disk"

    @property
    def history(self) -> Path | None:
        return self.folder / self.file.history if self.file.history else None

    @property
    def controllers(self) -> tuple[Address, ...]:
        return tuple(table.address for table in self.file.controllers)

    @property
    def fleet(self) -> FleetSpec:
        links = tuple(
            LinkSpec(number, pod.spine, pod.min_share, pod.fleet_cap, pod.monitor is not None)
            for number, pod in enumerate(self.file.pods)
        )
        fleet, checkpoints = self.file.fleet, self.file.checkpoints
        store_pod = locate_store(checkpoints.pod, self._store_endpoints, self.host_pods)
        present = (each for each in self.store_members if each.state != State.REMOVED)
        pods = tuple(each.pod for each in present if each.pod is not None)
        store_pod = pods[0] if len(set(pods)) == 1 else store_pod
        return FleetSpec(
            links,
            fleet.control_interval,
            fleet.policy,
            fleet.seed,
            store_pod=None if checkpoints.own_network else store_pod,
            store_node_pods=pods if len(set(pods)) > 1 else (),
            ended_jobs_kept=fleet.ended_jobs_kept,
            max_weight=fleet.max_weight,
            control_rate=CONTROL_PER_RANK,
        )

    @property
    def host_pods(self) -> dict[str, int]:
        return {host: number for number, pod in enumerate(self.file.pods) for host in pod.hosts}

    @property
    def own_pod(self) -> int:
        """That of this machine, if the file shows it."""
        stores = ((it.address.host, it.pod) for it in self.store_members if it.pod is not None)
        pods = {pod for host, pod in (*self.host_pods.items(), *stores) if is_own_name(host)}
        return pods.pop() if len(pods) == 1 else ELSEWHERE

    @property
    def _store_endpoints(self) -> tuple[str, ...]:
        s3 = self.file.checkpoints.s3
        present = (each for each in self.file.stores if not each.removed)
        return s3.endpoints if s3 else tuple(f"https://{each.address}" for each in present)

    @property
    def store_members(self) -> tuple[Member, ...]:
        host_pods, checkpoints, members = self.host_pods, self.file.checkpoints, []
        for number, table in enumerate(self.file.stores):
            said = table.pod, checkpoints.pod, host_pods.get(table.host, ELSEWHERE)
            pod = None if checkpoints.own_network else next(it for it in said if it is not None)
            state = State.REMOVED if table.removed else State.ACTIVE
            members.append(Member(number, table.supervisor, pod, state))
        return tuple(members)

    def with_stores(self, members: Iterable[Member]) -> "Cluster":
        """As the running store nodes have it, which may be news to this host's file."""
        if self.file.checkpoints.s3:
            return self
        tables, known = list(self.file.stores), self.store_members
        for member in (told := merged(self.told, members)):
            number, (host, port) = member.number, member.address
            is_new = number >= len(known)
            pod = (
                tables[number].pod if not is_new and member.pod == known[number].pod else member.pod
            )
            removed = member.state == State.REMOVED or (not is_new and tables[number].removed)
            table = StoreTable(
                host=host, port=port - 1, pod=None if pod == ELSEWHERE else pod, removed=removed
            )
            tables[number : number + 1] = [table]
        return replace(self, file=self.file.model_copy(update={"stores": tuple(tables)}), told=told)

    def key(self, purpose: str) -> bytes:
        return derive_key(self.secret, purpose)

    def lasting_key(self, purpose: str) -> bytes:
        """For names on the store's disks, which outlast a change of secret. It opens no port."""
        return derive_key(self.first_secret, purpose)

    def credentials(self, identity: str | None) -> Credentials:
        """Of a caller such as "operator", "monitor:POD" or "job:NAME"; or else a node's."""
        return issue(self.secret, identity)

    def certificates(self, host: str | None = None) -> Credentials:
        """For etcd, which admits any holder, so it has an authority of its own."""
        hosts = [CERTIFICATE_NAME, host] if host else []
        return issue_for_hosts(self.key("certificate-authority"), "cotune cluster", hosts, [])

    def web_certificates(self, replica: int) -> Credentials:
        hosts = [table.host for table in self.file.controllers]
        return issue_for_hosts(self.key("web-authority"), "cotune viewer", [hosts[replica]], hosts)

    @property
    def ledger(self) -> LedgerAccess:
        authority, certificate, private_key = map(str.encode, self.certificates())
        return LedgerAccess(
            members=tuple(table.etcd for table in self.file.controllers),
            authority=authority,
            certificate=certificate,
            private_key=private_key,
        )

    def store_access(
        self, job: str, s3_key: S3Key | None = None, role: str = KEEPER
    ) -> StoreAccess:
        """On store nodes a job has its own bucket; in an S3 service, its own prefix and key."""
        name, pod = self.store_name(job), self.file.checkpoints.pod
        own_network = self.file.checkpoints.own_network
        if (s3 := self.file.checkpoints.s3) is None:
            # One identity for all jobs, so that the leader's connections are used again.
            identity = KEEPER if role == KEEPER else role + job
            present = (each for each in self.store_members if each.state != State.REMOVED)
            return StoreAccess(
                endpoints=self._store_endpoints,
                bucket=name,
                region="cotune",
                credentials=self.credentials(identity),
                identity=identity,
                pods=tuple(each.pod for each in present),
                pod=pod,
                own_network=own_network,
            )
        s3_key = s3_key or read_s3_key(self.folder / "s3-key")
        return StoreAccess(
            endpoints=s3.endpoints,
            bucket=s3.bucket,
            region=s3.region,
            key_id=s3_key.key_id,
            secret=s3_key.secret,
            prefix=f"{name}/",
            pod=pod,
            own_network=own_network,
        )

    def store_name(self, job: str) -> str:
        # From a secret, so that clusters that share a bucket never collect each other's shards.
        return "job-" + self.lasting_key(f"store-name:{job}").hex()[:32]

    def ticket(self, job: str, s3_key: S3Key | None = None) -> Ticket:
        return Ticket(
            job=job,
            key=self.key(JOB + job),
            credentials=self.credentials(JOB + job),
            controllers=self.controllers,
            store=self.store_access(job, s3_key, JOB),
            host_pods=self.host_pods,
            pods=len(self.file.pods),
            control_interval=self.file.fleet.control_interval,
            spine_buffer=self.file.fleet.buffer,
            tenants_protected=self.file.fleet.protect_tenants,
            dscp=self.file.fleet.dscp,
            ports=self.file.fleet.worker_ports,
        )


def read_s3_key(path: Path) -> S3Key:
    """No error repeats what the file holds."""
    try:
        text = read_text(path, _MAX_KEY_FILE_BYTES)
    except InputError as error:
        raise InputError(f"cannot read the S3 key: {error}") from None
    lines = [re.sub(r"(^|\s)[#;].*", "", line).strip() for line in text.splitlines()]
    lines = [line for line in lines if line and not re.fullmatch(r"\[.*]", line)]
    named = [found for line in lines if (found := _NAMED.fullmatch(line))]
    is_secret = ["secret" in found[1].lower() for found in named]
    if len(lines) == len(named) and sorted(is_secret) == [False, True]:
        words = [found[2] for found in (reversed(named) if is_secret[0] else named)]
    elif any(found[1].upper().startswith("AWS_") for found in named):
        words = []
    else:
        words = " ".join(lines).split()
    words = [re.sub(r"""^(["'])(.*)\1$""", r"\2", word) for word in words]
    if len(words) != 2 or not _KEY_ID.fullmatch(words[0]) or not words[1]:
        raise InputError(
            f"{path} must hold two lines and no more: an access key ID and its secret, each alone"
            " or as AWS_ACCESS_KEY_ID=... and AWS_SECRET_ACCESS_KEY=..."
        )
    return S3Key(*words)
