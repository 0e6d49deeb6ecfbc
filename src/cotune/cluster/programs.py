"""Finds etcd on PATH, or else, for a cluster on loopback, fetches it once from conda-forge.

A member cannot join a ledger that a later series of etcd has started, so the cluster file names one
series for every host, and an etcd of any other is passed over.
"""

import asyncio
import fcntl
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Sequence
from functools import cache
from pathlib import Path
from typing import NamedTuple

from cotune.core.errors import CotuneError
from cotune.core.tickets import Address
from cotune.transport.hosts import is_loopback

# The earliest release of each series that etcd recommends for production. 3.7 lacks flags we pass.
LOWEST_ETCD = {"3.4": 22, "3.5": 6, "3.6": 0}
FETCHED_ETCD = "3.4"

# conda-forge has no later etcd. The fault that 3.4.22 mends came in with 3.4.20, and needs etcd's
# own users and roles, which are off here.
_PACKAGES = ("etcd=3.4.16",)
_INSTALL = "Install etcd on each replica's host, and name its series in the cluster file"


class EtcdPrograms(NamedTuple):
    server: str
    snapshot_tool: str


def etcd_programs(series: str) -> EtcdPrograms:
    if found := _etcd_on_path(series):
        return found
    if series != FETCHED_ETCD:
        raise CotuneError(f'the cluster file has etcd = "{series}", but {_lacking(series)}')
    return EtcdPrograms(*(str(_prefix() / "bin" / name) for name in ("etcd", "etcdctl")))


def best_etcd_series() -> str:
    """For a new cluster that has only this machine."""
    return next(filter(_etcd_on_path, LOWEST_ETCD), FETCHED_ETCD)


def clean_environment() -> dict[str, str]:
    """etcd reads settings from the environment; only ours may count."""
    return {name: os.environ[name] for name in ("PATH", "HOME", "TMPDIR") if name in os.environ}


async def ensure_programs(series: str = FETCHED_ETCD, replicas: Sequence[Address] = ()) -> None:
    """Safe to call from several processes at once."""
    etcd_programs(series)
    if shutil.which("etcd") and not _etcd_on_path(series):
        print(_passed_over(series), file=sys.stderr)
    if _etcd_on_path(series):
        return
    if exposed := [each.host for each in replicas if not is_loopback(each.host)]:
        if not _marker().exists():
            raise _unsafe(series, f"at {exposed[0]}")
        # Namespaces of one machine may run a copy that is here. They look like hosts to a node.
        print(_unsafe(series, f"at {exposed[0]}"), file=sys.stderr)
    if _marker().exists():
        return
    _prefix().mkdir(parents=True, exist_ok=True)
    with _marker().with_suffix(".lock").open("w") as lock:
        await asyncio.to_thread(fcntl.flock, lock, fcntl.LOCK_EX)
        if not _marker().exists():
            await _fetch(series)
            _marker().touch()


@cache
def this_machine() -> str:
    """Its namespaces and containers share this."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def require_sound_etcd(series: str, machines: Iterable[str]) -> None:
    """The fetched one serves only replicas that are all on this machine."""
    if set(machines) - {"", this_machine()} and not _etcd_on_path(series):
        raise _unsafe(series, "between machines")


def _unsafe(series: str, where: str) -> CotuneError:
    why = f"{_lacking(series)}, and {_PACKAGES[0]} lacks security fixes for use {where}"
    return CotuneError(f"{why}. {_INSTALL}")


async def install(packages: Sequence[str], prefix: Path) -> None:
    """From conda-forge."""
    import rattler

    with tempfile.TemporaryDirectory(dir=prefix.parent) as downloads:
        records = await rattler.solve(
            ["conda-forge"],
            packages,
            gateway=rattler.Gateway(cache_dir=Path(downloads, "index")),
            virtual_packages=rattler.VirtualPackage.detect(),
        )
        await rattler.install(records, prefix, Path(downloads, "packages"), show_progress=False)


async def _fetch(series: str) -> None:
    print(f"Fetching etcd from conda-forge, once, into {_prefix()}", file=sys.stderr)
    try:
        await install(_PACKAGES, _prefix())
    except Exception as error:  # rattler's errors share no base class.
        lacking = _lacking(series)
        raise CotuneError(f"{lacking}, and fetching from conda-forge failed: {error}") from None


def _etcd_on_path(series: str) -> EtcdPrograms | None:
    server, tool = shutil.which("etcd"), shutil.which(_snapshot_tool(series))
    if not (server and tool):
        return None
    for release in _release(server, "--version"), _release(tool, "version"):
        its_series, _, patch = release.rpartition(".")
        if its_series != series or int(patch) < LOWEST_ETCD[series]:
            return None
    return EtcdPrograms(server, tool)


def _snapshot_tool(series: str) -> str:
    return "etcdctl" if series == "3.4" else "etcdutl"


def _release(*command: str) -> str:
    said = subprocess.run(command, capture_output=True, text=True, env=clean_environment()).stdout
    return found[0] if (found := re.search(r"\d+\.\d+\.\d+", said)) else "unknown"


def _lacking(series: str) -> str:
    wanted = f"{series}.{LOWEST_ETCD[series]} or a later {series}"
    server = shutil.which("etcd")
    found = f" ({server} is {_release(server, '--version')})" if server else ""
    return f"PATH has no etcd and {_snapshot_tool(series)} of release {wanted}{found}"


def _passed_over(series: str) -> str:
    told = f"{_lacking(series)}, so conda-forge's older {_PACKAGES[0]} runs."
    if (other := best_etcd_series()) != series:
        told += f' To run yours, stop every replica and put etcd = "{other}" in each cluster file.'
    return told


def _prefix() -> Path:
    cache = Path(os.environ.get("XDG_CACHE_HOME") or "~/.cache").expanduser()
    own = cache / "cotune" / "-".join(_PACKAGES).replace("=", "-")
    # Releases up to 0.4.0 fetched the same etcd, and a host may since have lost its way out.
    earlier = own.with_name(f"{own.name}-garage-2.2.0")
    return earlier if (earlier / "complete").exists() else own


def _marker() -> Path:
    return _prefix() / "complete"
