"""How one replica's etcd member is run."""

import asyncio
import contextlib
import re
from collections.abc import Mapping
from pathlib import Path

from cotune.cluster.children import Child, ProgramFailed, output_of, running
from cotune.cluster.files import write_private
from cotune.cluster.model import Cluster, Node
from cotune.cluster.programs import clean_environment, etcd_programs
from cotune.storage.ledger.members import MAX_REQUEST_BYTES, LedgerDamaged
from cotune.transport.hosts import listening_address

_SETTINGS = {
    "heartbeat-interval": 50,
    "election-timeout": 500,
    "pre-vote": "true",
    # The check would forbid a rejoin while another of five replicas is down.
    "strict-reconfig-check": "false",
    # Sync the database before a revision shows. A member that reports a revision then holds it, and
    # the database alone is a whole copy of the ledger.
    "backend-batch-limit": 1,
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "30s",
    "snapshot-count": 1000,
    "max-snapshots": 1,
    "max-wals": 1,
    "max-txn-ops": 1 << 18,
    "max-request-bytes": MAX_REQUEST_BYTES,
    # None. Past one, etcd refuses every put for good, and so the leader that could make room.
    "quota-backend-bytes": -1,
    "client-cert-auth": "true",
    "peer-client-cert-auth": "true",
    # The certificate proves membership; the address that a peer calls from proves nothing.
    "experimental-peer-skip-client-san-verification": "true",
    "enable-grpc-gateway": "false",
    "logger": "zap",
    "log-level": "warn",
}
# Most of etcd's heap is its last 5,000 writes, and by default Go lets a heap double.
_GO_SETTINGS = {"GOGC": "25"}
_TLS_FILES = ("trusted-ca-file", "cert-file", "key-file")
# Time for a member that leads etcd to hand over.
_GRACE_S = 0.5
_POLL_S = 0.05
# A restore also fails for want of room, memory or a name, which says nothing of the copy.
_DAMAGE = re.compile("unmarshal|panic: (?!.*(no space|quota|memory))|unexpected fault address")


def member_name(replica: int) -> str:
    return f"controller-{replica}"


def peer_url(cluster: Cluster, replica: int) -> str:
    return f"https://{cluster.file.controllers[replica].peers}"


class Etcd:
    def __init__(self, cluster: Cluster, replica: int) -> None:
        self._series = cluster.file.etcd
        self._table = cluster.file.controllers[replica]
        self._home = cluster.home(Node("controller", replica))
        self._name, self._url = member_name(replica), peer_url(cluster, replica)
        self._certificates = cluster.certificates(self._table.host)

    async def restore(self, database: Path, folder: Path, epoch: int) -> None:
        """Make `folder` the only member of a new cluster that holds what `database` does."""
        flags = _flags(self._alone(folder, epoch) | {"skip-hash-check": "true"})
        tool = etcd_programs(self._series).snapshot_tool
        try:
            await output_of(tool, "snapshot", "restore", str(database), *flags)
        except ProgramFailed as error:
            if _DAMAGE.search(error.last_words):
                raise LedgerDamaged(f"its copy of the ledger is damaged: {error}") from None
            raise

    def seed(self, folder: Path, epoch: int) -> contextlib.AbstractAsyncContextManager[Child]:
        return self._run(self._alone(folder, epoch))

    def join(
        self, folder: Path, peer_urls: Mapping[str, str]
    ) -> contextlib.AbstractAsyncContextManager[Child]:
        """Start as the member that was added with our URL."""
        settings = self._identity(folder, peer_urls)
        return self._run(settings | {"initial-cluster-state": "existing"})

    def _alone(self, folder: Path, epoch: int) -> dict[str, object]:
        # The token decides the cluster's ID, so members of different epochs refuse each other.
        settings = self._identity(folder, {self._name: self._url})
        return settings | {"initial-cluster-token": f"epoch-{epoch}"}

    def _identity(self, folder: Path, peer_urls: Mapping[str, str]) -> dict[str, object]:
        return {
            "name": self._name,
            "data-dir": folder,
            "initial-advertise-peer-urls": peer_urls[self._name],
            "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        }

    def _run(self, settings: dict[str, object]) -> contextlib.AbstractAsyncContextManager[Child]:
        address = listening_address(self._table.host)
        settings |= {
            "listen-peer-urls": f"https://{address}:{self._table.peers.port}",
            "listen-client-urls": f"https://{address}:{self._table.etcd.port}",
            "advertise-client-urls": f"https://{self._table.etcd}",
        }
        for flag, content in zip(_TLS_FILES, self._certificates, strict=True):
            settings[flag] = settings[f"peer-{flag}"] = path = self._home / f"{flag}.pem"
            write_private(path, content.encode())
        command = [etcd_programs(self._series).server, *_flags(_SETTINGS | settings)]
        environment = clean_environment() | _GO_SETTINGS
        return running("etcd", command, self._home / "etcd.log", environment, _GRACE_S)


async def await_snapshot(folder: Path) -> None:
    """Return once a new member has been sent the database whole, and has installed it."""
    snapshots = folder / "member" / "snap"
    while not any(snapshots.glob("*.snap")) or any(snapshots.glob("*.snap.db")):
        await asyncio.sleep(_POLL_S)
    await asyncio.sleep(_POLL_S)


def _flags(settings: Mapping[str, object]) -> list[str]:
    return [f"--{name}={value}" for name, value in settings.items()]
