"""What an operator does to jobs, where that takes more than one request to the controller."""

import asyncio
import contextlib
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import TypeVar
from urllib.parse import quote

import msgspec
from msgspec import Struct

from cotune.cluster.admin import check_job_name, issue_ticket
from cotune.cluster.files import drafting
from cotune.cluster.model import Cluster, S3Key
from cotune.cluster.revoking import revoke_everywhere
from cotune.cluster.status import Health, health, with_running_stores
from cotune.controller.client import NoLeader, Operator, StoreAway
from cotune.controller.core.findings import Located
from cotune.controller.core.status import Explanation, FleetStatus
from cotune.controller.core.work import Adopt, Cancel, Pin, Reserve, Seed
from cotune.controller.requests import Explain, FindCheckpoint, Status
from cotune.core.configuration import FULL_BITS, OFF_SPINE, Landing, Setting
from cotune.core.disk import sync
from cotune.core.errors import InputError
from cotune.core.messages import OPERATOR
from cotune.core.tickets import read_ticket
from cotune.storage.checkpoints.failures import NoCopy
from cotune.storage.checkpoints.store import PATIENCE_S, Store
from cotune.storage.checkpoints.weights import model_files

# Long enough for a failover. With no leader, the nodes' health is what the operator needs to see.
_STATUS_PATIENCE_S = 3.0
# Before every generation of the new job, so that its own checkpoints count as later.
_FORKED_GENERATION = 0
_RETRY_S = 1.0

T = TypeVar("T")


class Overview(Struct, frozen=True):
    cluster: Health
    # None while no controller leads.
    fleet: FleetStatus | None


class Fork(Struct, frozen=True):
    job: str
    source: str
    from_step: int
    ticket: str
    acknowledged: bool


def operator(cluster: Cluster) -> Operator:
    return Operator(cluster.controllers, cluster.credentials(OPERATOR))


async def overview(cluster: Cluster) -> Overview:
    async def fleet() -> FleetStatus | None:
        try:
            hasty = operator(cluster)._replace(patience=_STATUS_PATIENCE_S)
            return await hasty.ask(Status(), FleetStatus)
        except NoLeader:
            return None

    return Overview(*await asyncio.gather(health(cluster), fleet()))


async def pin(
    cluster: Cluster,
    job: str,
    bits: float | None,
    accumulation: int | None,
    way: int | Landing = 1,
) -> Setting:
    """Bits and accumulation stay as they are unless given. With no `way`, streaming ends."""
    bits = FULL_BITS if bits is None and way in OFF_SPINE else bits
    if bits is None or accumulation is None:
        status = (await operator(cluster).ask(Explain(job, 0, 0), Explanation)).job
        newest = status.pending or status.current
        if newest is None:
            raise InputError(f"job {job!r} has not started")
        held = status.pinned or newest.setting
        bits = held.bits if bits is None else bits
        accumulation = accumulation or held.accumulation
    setting = Setting.of(bits, accumulation, way)
    await operator(cluster).command(Pin(job, setting))
    return setting


async def revoke(cluster: Cluster, job: str) -> bool:
    """Ends the job's ticket for good. Returns whether there was also a job to cancel."""
    check_job_name(job)
    await revoke_everywhere(cluster, job)
    with contextlib.suppress(InputError):
        with contextlib.suppress(StoreAway):  # The revocation itself outlasts any restore.
            await operator(cluster).command(Cancel(job))
        return True
    return False


async def adopt(cluster: Cluster, job: str, step: int | None) -> int | None:
    """Returns the step of the checkpoint that the job would now restart from."""
    asker = operator(cluster)
    with contextlib.suppress(InputError):
        found = await _find(cluster, job, step, adopts=True)
        cluster = await with_running_stores(cluster)
        # A job never goes back past a checkpoint, so it must not get one that cannot be read.
        for shard in () if found.acknowledged else found.shards:
            await _store_of(cluster, job).get(shard)
    await _patiently(lambda: asker.command(Adopt(job, step)))
    kept = (await asker.ask(Explain(job, 0, 0), Explanation)).job.checkpoints
    return kept[-1] if kept else None


async def fork(
    cluster: Cluster,
    source: str,
    step: int | None,
    name: str | None,
    ticket_path: Path | None,
    s3_key: S3Key | None,
    earlier: int = 0,
) -> Fork:
    """The new job gets its own copy, so it depends neither on the source's key nor on its life.

    Its name is reserved before it has a ticket, so a fork that is cut short cannot be launched.
    """
    asker, cluster = operator(cluster), await with_running_stores(cluster)
    manifest = await _choose(cluster, source, step, earlier)
    name = f"{source}-from-{manifest.own_step}" if name is None else name
    fleet = await asker.ask(Status(), FleetStatus)
    if name in {*fleet.archived, *(job.name for job in fleet.jobs if job.state != "forking")}:
        raise InputError(f"there is already a job named {name!r}; choose another with --name")
    ticket_path = ticket_path or Path(f"{quote(name, safe='')}.ticket.json")
    owner = next((job.owner for job in fleet.jobs if job.name == source), "")
    ticket = await issue_ticket(cluster, name, s3_key, owner=owner)
    if ticket_path.exists() and read_ticket(ticket_path).job != name:
        raise InputError(f"{ticket_path} is the ticket of another job")
    try:
        with drafting(ticket_path) as draft:
            draft.write_bytes(msgspec.json.encode(ticket) + b"\n")
            await _patiently(lambda: asker.command(Reserve(name)))
    except ConnectionError:
        raise
    except OSError as error:
        raise InputError(f"cannot write {ticket_path}: {error.strerror}") from None
    origin, target = _store_of(cluster, source), _store_of(cluster, name)
    async with _copying(cluster, source, manifest):
        copy = await target.copy_from(origin, manifest, _FORKED_GENERATION)
    await _patiently(lambda: asker.command(Seed(name, copy, manifest.own_step)))
    return Fork(name, source, manifest.own_step, str(ticket_path), manifest.acknowledged)


async def export(
    cluster: Cluster,
    job: str,
    step: int | None,
    destination: Path,
    earlier: int = 0,
    weights_only: bool = False,
) -> Located:
    """The folder appears whole, or not at all. It is on the disk when this returns."""
    try:
        if destination.exists() and (not destination.is_dir() or any(destination.iterdir())):
            raise InputError(f"{destination} exists, and is not an empty folder")
        store = _store_of(await with_running_stores(cluster), job)
        manifest = await _choose(cluster, job, step, earlier)
        destination = destination.resolve()
        found = next(folder for folder in destination.parents if folder.exists())
        destination.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=destination.parent, prefix=".export-") as scratch:
            whole = Path(scratch, "checkpoint")
            whole.mkdir()
            async with _copying(cluster, job, manifest):
                for index, shard in enumerate(manifest.shards):
                    (whole / f"{index}.shard").write_bytes(await store.get(shard))
            shards = [*whole.iterdir()]
            files = model_files(map(Path.read_bytes, shards))
            if weights_only and not files:
                raise InputError(f"the checkpoints of job {job!r} hold no model's weights")
            for path in shards if weights_only else ():
                path.unlink()
            for name, content in files.items():
                (whole / name).parent.mkdir(parents=True, exist_ok=True)
                (whole / name).write_bytes(content)
            for path in (*whole.rglob("*"), whole):
                sync(path)
            whole.rename(destination)
        for folder in destination.parents:
            if folder.is_relative_to(found):
                sync(folder)
    except ConnectionError:
        raise
    except OSError as error:
        raise InputError(f"cannot write {destination}: {error.strerror}") from None
    return manifest


def _store_of(cluster: Cluster, job: str) -> Store:
    return Store(cluster.store_access(job), pod=cluster.own_pod)


@contextlib.asynccontextmanager
async def _copying(cluster: Cluster, job: str, found: Located) -> AsyncIterator[None]:
    """A job that trains on, or is deleted, does not keep its checkpoint for a slow reader."""
    try:
        yield
    except NoCopy:
        with contextlib.suppress(InputError):
            kept = await _find(cluster, job, found.own_step, before=found.step + 1)
            if kept.shards == found.shards:
                raise
        raise InputError(
            f"job {job!r} let go of its step {found.own_step} while it was being copied; repeat"
            " this, after stopping the job if it saves faster than a copy takes"
        ) from None


async def _choose(cluster: Cluster, job: str, step: int | None, earlier: int) -> Located:
    """Several stages may have that step. Pass over so many of the later ones."""
    found = await _find(cluster, job, step)
    for _ in range(earlier):
        later, found = found, await _find(cluster, job, found.own_step, before=found.step)
        if found.step >= later.step:
            raise InputError("the leader's release does not know --earlier; upgrade the replicas")
    return found


async def _find(
    cluster: Cluster, job: str, step: int | None, adopts: bool = False, before: int | None = None
) -> Located:
    return await _patiently(
        lambda: operator(cluster).ask(FindCheckpoint(job, step, adopts, before), Located)
    )


async def _patiently(ask: Callable[[], Awaitable[T]]) -> T:
    """The leader tries the store once. Wait for it as long as a download would."""
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        with contextlib.suppress(StoreAway):
            return await ask()
        await asyncio.sleep(_RETRY_S)
    return await ask()
