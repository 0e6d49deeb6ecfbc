"""How one Garage node is run, and its admin API."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import aiohttp
import tomlkit
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cotune.cluster.children import Child, running
from cotune.cluster.files import make_folder, write_private
from cotune.cluster.model import GARAGE_REGION, Cluster, Node
from cotune.cluster.programs import clean_environment, program
from cotune.cluster.tasks import race
from cotune.core.disk import sync
from cotune.core.errors import CotuneError
from cotune.storage.checkpoints.witnesses import BLOCK_BYTES
from cotune.transport.hosts import EVERYWHERE, address_towards, is_loopback, listening_address

_ADMIN_SOCKET, _S3_SOCKET = "admin.sock", "s3.sock"
_ADMIN_TIMEOUT_S = 10.0
_TICK_S = 1.0
_LAGS_ALLOWED = 4
# It gets this many times the patience for its first answer, as it opens its database first.
STARTING_FACTOR = 5


class GarageError(CotuneError):
    def __init__(self, message: str, status: int | None = None) -> None:
        super().__init__(message)
        self.status = status


class Hung(CotuneError):
    pass


class Garage:
    """A running node. Each call costs it 40 ms of a core, to check the token, so poll sparingly."""

    def __init__(self, child: Child, session: aiohttp.ClientSession) -> None:
        self.child, self._session = child, session
        self.s3_socket = f"/proc/{child.pid}/cwd/{_S3_SOCKET}"
        # How long its last answer about itself took, which shows how busy this machine is.
        self._lag_s = 0.0

    def stretched(self, timeout: float) -> float:
        """A call that is given up still costs its time, so a busy machine must wait longer."""
        return timeout + _LAGS_ALLOWED * self._lag_s

    async def reached(self) -> set[str]:
        """The nodes that it counts as up, itself included."""
        began = time.monotonic()
        status = await self.call("GetClusterStatus")
        self._lag_s = time.monotonic() - began
        return {node["id"] for node in status["nodes"] if node["isUp"]}

    async def call(self, operation: str, body: object = None, **query: str) -> Any:
        verb = "GET" if body is None else "POST"
        url = f"http://garage/v2/{operation}"
        try:
            async with self._session.request(verb, url, params=query, json=body) as response:
                answer = await response.json(content_type=None)
        except (aiohttp.ClientError, OSError) as error:
            raise GarageError(f"Garage did not answer {operation}: {error}") from None
        if not response.ok:
            raise GarageError(f"Garage refused {operation}: {answer['message']}", response.status)
        return answer

    async def kill_when_hung(self, patience: int) -> None:
        """Its peers wait long for a Garage that is silent, but not for one that is gone.

        Ticks are counted, not time, so that a stall of the whole machine kills nothing.
        """
        silent_ticks, allowed = 0, STARTING_FACTOR * patience

        async def keep_asking() -> None:
            nonlocal silent_ticks, allowed
            while True:
                # Any answer will do, and this needs no token, which is costly to check.
                with contextlib.suppress(aiohttp.ClientError, OSError):
                    async with self._session.get("http://garage/health"):
                        silent_ticks, allowed = 0, patience
                await asyncio.sleep(_TICK_S / 2)

        async def count() -> None:
            nonlocal silent_ticks
            while silent_ticks <= allowed:
                await asyncio.sleep(_TICK_S)
                silent_ticks += 1

        await race(keep_asking(), count())
        self.child.kill()
        raise Hung(f"Garage did not answer for {allowed * _TICK_S:g} s, and was killed")


def node_id(cluster: Cluster, number: int) -> str:
    return _node_key(cluster, number).public_key().public_bytes_raw().hex()


def peers_address(cluster: Cluster, number: int) -> str:
    """Garage takes only numeric addresses."""
    host, port = cluster.file.stores[number].peers
    address = listening_address(host)
    if address == EVERYWHERE:
        # The name means loopback here, and Garage passes this address on to the other nodes.
        routes = []
        for table in cluster.file.stores:
            with contextlib.suppress(OSError):  # A lost machine may take its name with it.
                routes.append(address_towards(table.peers))
        address = min(routes, key=is_loopback, default=address)
    return f"{address}:{port}"


def block_folder(cluster: Cluster, number: int) -> Path:
    return cluster.disk(Node("store", number)) / "data"


def layout_file(cluster: Cluster, number: int) -> Path:
    return cluster.disk(Node("store", number)) / "metadata" / "cluster_layout"


def database_file(cluster: Cluster, number: int) -> Path:
    return layout_file(cluster, number).with_name("db.lmdb") / "data.mdb"


def mark_block_folder(cluster: Cluster, number: int) -> None:
    """Garage syncs neither its marker nor its note of it, and does not start if they differ.

    With no note it takes the marker that it finds. A note with no marker is a missing mount.
    """
    marker = block_folder(cluster, number) / "garage-marker"
    note = layout_file(cluster, number).with_name("data_layout")
    if marker.exists():
        note.unlink(missing_ok=True)
    elif not note.exists():
        write_private(marker, secrets.token_hex(32).encode())


def sync_database_folder(cluster: Cluster, number: int) -> None:
    """Garage syncs its database's file, but not the names that lead to it."""
    for folder in database_file(cluster, number).parents[:2]:
        sync(folder)


@contextlib.asynccontextmanager
async def run_garage(cluster: Cluster, number: int) -> AsyncIterator[Garage]:
    home = cluster.home(Node("store", number))
    _write_identity(cluster, number)
    mark_block_folder(cluster, number)
    configuration = await asyncio.to_thread(_configuration, cluster, number)
    write_private(home / "garage.toml", configuration.encode())
    command = [program("garage"), "--config", "garage.toml", "server"]
    environment = clean_environment() | {"RUST_LOG": "warn", "NO_COLOR": "1"}
    async with (
        running("Garage", command, home / "garage.log", environment) as child,
        aiohttp.ClientSession(
            connector=aiohttp.UnixConnector(f"/proc/{child.pid}/cwd/{_ADMIN_SOCKET}"),
            headers={"Authorization": f"Bearer {cluster.key('garage-admin').hex()}"},
            timeout=aiohttp.ClientTimeout(_ADMIN_TIMEOUT_S),
        ) as session,
    ):
        yield Garage(child, session)


def _configuration(cluster: Cluster, number: int) -> str:
    disk, table = cluster.disk(Node("store", number)), cluster.file.stores[number]
    host = listening_address(table.host)
    return tomlkit.dumps(
        {
            "metadata_dir": str(disk / "metadata"),
            "data_dir": str(block_folder(cluster, number)),
            "replication_factor": 3,
            "consistency_mode": "consistent",
            # By default Garage never syncs, and with sqlite not even when asked.
            "db_engine": "lmdb",
            "metadata_fsync": True,
            "data_fsync": True,
            "block_size": BLOCK_BYTES,
            "compression_level": "none",
            "rpc_timeout_msec": 10_000,
            "rpc_ping_timeout_msec": 2000,
            "rpc_bind_addr": f"{host}:{table.peers.port}",
            "rpc_public_addr": str(peers_address(cluster, number)),
            "rpc_secret": cluster.key("garage-rpc").hex(),
            "admin": {
                # A socket's path has a short limit, hence the detour.
                "api_bind_addr": f"/proc/self/cwd/{_ADMIN_SOCKET}",
                "admin_token": cluster.key("garage-admin").hex(),
                "metrics_require_token": True,
            },
            "s3_api": {"s3_region": GARAGE_REGION, "api_bind_addr": f"/proc/self/cwd/{_S3_SOCKET}"},
        }
    )


def _node_key(cluster: Cluster, number: int) -> Ed25519PrivateKey:
    """Derived, so that a node with an empty disk is still the node that the layout names."""
    return Ed25519PrivateKey.from_private_bytes(cluster.lasting_key(f"garage-node:{number}"))


def _write_identity(cluster: Cluster, number: int) -> None:
    metadata = layout_file(cluster, number).parent
    make_folder(metadata)
    key = _node_key(cluster, number)
    public = key.public_key().public_bytes_raw()
    write_private(metadata / "node_key", key.private_bytes_raw() + public)
    write_private(metadata / "node_key.pub", public)
