"""A real S3 service on loopback. `python -m rigs.minio` fetches it into the virtual environment."""

import asyncio
import contextlib
import fcntl
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import aiohttp

from cotune.cluster.programs import install
from cotune.core.tickets import StoreAccess
from cotune.storage.checkpoints.bucket import Bucket
from cotune.storage.checkpoints.failures import Failure
from rigs.ports import free_port

_PACKAGE = "minio-server=2025.01.20.14.49.07"
_PREFIX = Path(sys.prefix, "minio")
_KEY_ID, _SECRET = "tester", "only-on-loopback"


def fetched() -> Path:
    _PREFIX.mkdir(exist_ok=True)
    with _PREFIX.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (program := _PREFIX / "bin" / "minio").exists():
            asyncio.run(install([_PACKAGE], _PREFIX))
    return program


@contextlib.contextmanager
def running(folder: Path) -> Iterator[StoreAccess]:
    """With one empty bucket."""
    address = f"127.0.0.1:{free_port()}"
    settings = {"ROOT_USER": _KEY_ID, "ROOT_PASSWORD": _SECRET, "UPDATE": "off", "BROWSER": "off"}
    environment = {f"MINIO_{name}": value for name, value in settings.items()}
    command = [fetched(), "server", "--quiet", "--address", address, folder / "data"]
    keys = {"region": "us-east-1", "key_id": _KEY_ID, "secret": _SECRET}
    access = StoreAccess(endpoints=(f"http://{address}",), bucket="bucket", **keys)
    with subprocess.Popen(command, env=environment | {"HOME": str(folder)}) as server:
        try:
            while not _makes_bucket(access):
                assert server.poll() is None, "MinIO has ended"
                time.sleep(0.1)
            yield access
        finally:
            server.kill()


def _makes_bucket(access: StoreAccess) -> bool:
    with contextlib.suppress(Failure, aiohttp.ClientError):
        asyncio.run(Bucket(access, access.endpoints[0], None, 0).ask("PUT", "", {}))
        return True
    return False


if __name__ == "__main__":
    fetched()
