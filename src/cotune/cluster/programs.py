"""Finds etcd and Garage on PATH, or else fetches them once from conda-forge."""

import asyncio
import fcntl
import os
import shutil
import sys
from pathlib import Path

from cotune.core.errors import CotuneError

_PACKAGES = ("etcd=3.4.16", "garage=2.2.0")
_PROGRAMS = ("etcd", "garage")


def program(name: str) -> str:
    return shutil.which(name) or str(_prefix() / "bin" / name)


def snapshot_tool() -> str:
    """etcd 3.6 moved the snapshot commands out of etcdctl."""
    return shutil.which("etcdutl") or program("etcdctl")


def clean_environment() -> dict[str, str]:
    """Both programs read settings from the environment; only ours may count."""
    return {name: os.environ[name] for name in ("PATH", "HOME", "TMPDIR") if name in os.environ}


async def ensure_programs() -> None:
    """Safe to call from several processes at once."""
    if all(shutil.which(name) for name in (*_PROGRAMS, snapshot_tool())) or _marker().exists():
        return
    _prefix().mkdir(parents=True, exist_ok=True)
    with _marker().with_suffix(".lock").open("w") as lock:
        await asyncio.to_thread(fcntl.flock, lock, fcntl.LOCK_EX)
        if not _marker().exists():
            await _fetch()
            _marker().touch()


async def _fetch() -> None:
    import rattler

    print(f"Fetching etcd and Garage from conda-forge, once, into {_prefix()}", file=sys.stderr)
    downloads = _prefix().with_name("downloads")
    try:
        records = await rattler.solve(
            ["conda-forge"],
            _PACKAGES,
            gateway=rattler.Gateway(cache_dir=downloads / "index"),
            virtual_packages=rattler.VirtualPackage.detect(),
        )
        await rattler.install(records, _prefix(), downloads / "packages", show_progress=False)
    except Exception as error:  # rattler's errors share no base class.
        raise CotuneError(
            f"etcd, etcdctl and garage are not all on PATH, and fetching them failed: {error}"
        ) from None
    shutil.rmtree(downloads)


def _prefix() -> Path:
    cache = Path(os.environ.get("XDG_CACHE_HOME") or "~/.cache").expanduser()
    return cache / "cotune" / "-".join(_PACKAGES).replace("=", "-")


def _marker() -> Path:
    return _prefix() / "complete"
