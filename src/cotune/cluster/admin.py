"""What an operator asks of a running cluster."""

import asyncio
import time
from collections.abc import Collection

from cotune.cluster.calls import REPORT_TIMEOUT_S, Admit, Excuse, NodeReport, Unreachable, call
from cotune.cluster.files import lock_holder
from cotune.cluster.model import Cluster, Node, S3Key
from cotune.cluster.revoking import revoked_jobs
from cotune.cluster.status import can_go_on_without, health, supervised_reports
from cotune.core.errors import CotuneError, InputError
from cotune.core.tickets import Ticket
from cotune.storage.checkpoints import Store, StoreError

MAX_JOB_NAME = 100
READY_TIMEOUT_S = 120.0

_POLL_S = 0.2
_ADMIT_TIMEOUT_S = 10.0
# A write that is not lost reaches the third store node within this.
_SPREADING_S = 2.0
# Garage takes a minute to give up on a frozen node.
_TICKET_TIMEOUT_S = 90.0


class NotReady(CotuneError):
    """The message says how each node is."""


async def wait_until_ready(
    cluster: Cluster, timeout: float = READY_TIMEOUT_S, started: Collection[Node] | None = None
) -> bool:
    """Return True once every controller and store node serves.

    If only some were `started` here, return False once those answer and others do not.
    """
    deadline = time.monotonic() + timeout
    while not all(map(_is_ready, (reports := await supervised_reports(cluster)).values())):
        silent = {node for node, report in reports.items() if isinstance(report, Unreachable)}
        if started is not None and silent and silent.isdisjoint(started):
            return False
        if time.monotonic() > deadline:
            lines = (await health(cluster)).lines()
            raise NotReady("\n".join([f"the cluster is not ready after {timeout:g} s:", *lines]))
        await asyncio.sleep(_POLL_S)
    return True


async def issue_ticket(
    cluster: Cluster, job: str, s3_key: S3Key | None = None, timeout: float = _TICKET_TIMEOUT_S
) -> Ticket:
    """Issuing a job's ticket again gives the same ticket.

    With another S3 service in place of Garage, `s3_key` is the job's own key there.
    """
    check_job_name(job)
    if job in await revoked_jobs(cluster):
        raise InputError(
            f"the ticket of job {job!r} is revoked for good; `cotune fork` continues from its"
            " checkpoint under a new name"
        )
    if cluster.file.checkpoints.s3 is None:
        if s3_key is not None:
            raise InputError("this cluster runs its own store, which needs no S3 key")
        await _admit(cluster, job, timeout)
    elif s3_key is None:
        prefix = cluster.store_access(job, S3Key("", "")).prefix
        raise InputError(
            f"a ticket must act on one job alone, so make {job!r} an S3 key that may use only the"
            f" prefix {prefix} of the bucket, and give it with --s3-key"
        )
    else:
        try:
            await Store(cluster.store_access(job, s3_key), patience=0).check()
        except StoreError as error:
            raise InputError(f"a trial of the S3 key {s3_key.key_id} failed: {error}") from None
    return cluster.ticket(job, s3_key)


def check_job_name(job: str) -> None:
    if not 0 < len(job) <= MAX_JOB_NAME or not job.isprintable() or job != job.strip():
        raise InputError(
            f"a job's name is 1 to {MAX_JOB_NAME} printable characters, with no space at either"
            f" end; {job!r:.120} is not"
        )


async def require_stopped(cluster: Cluster, lost: Collection[Node] = ()) -> None:
    """A node that still had the old secret would honour old tickets, so silence is not enough."""
    reports = await supervised_reports(cluster)
    running = [
        str(node)
        for node in cluster.nodes
        if isinstance(reports.get(node), NodeReport) or lock_holder(cluster.lock(node))
    ]
    if running:
        raise CotuneError(f"first run `cotune down` on every host: {', '.join(running)} still run")
    for node, report in reports.items():
        if isinstance(report, Unreachable) and not (report.is_stopped or node in lost):
            raise CotuneError(
                f"{node} may still run: {report.why}. Stop it; or if its machine is off, and will"
                f" get the new secret before it starts, give --without {node}"
            )


async def require_running(cluster: Cluster) -> None:
    if all(isinstance(each, Unreachable) for each in (await supervised_reports(cluster)).values()):
        raise CotuneError(f"no node of the cluster in {cluster.folder} answers; run `cotune up`")


async def override(cluster: Cluster, lost: Collection[Node]) -> list[Node]:
    """Tell the other nodes to go on without these; return those that were told."""
    reports = await supervised_reports(cluster)
    for node in lost:
        if node not in reports:
            raise InputError(f"nothing ever waits for {node}")
        if not reports[node].can_be_excused:
            raise InputError(f"{node} answers, so there is nothing to override")
        if not can_go_on_without(node, reports):
            raise CotuneError(
                f"fewer than a majority of the {node.kind} nodes answer and have room, so they"
                " could save nothing anyway; make room, or start more, with empty disks if need be"
            )
    told = []
    for node, report in reports.items():
        numbers = tuple(each.number for each in lost if each.kind == node.kind)
        if numbers and isinstance(report, NodeReport):
            await call(cluster, node, Excuse(numbers), REPORT_TIMEOUT_S)
            told.append(node)
    return told


async def _admit(cluster: Cluster, job: str, timeout: float) -> None:
    """Garage answers once two nodes have the key. A job would die of the third's refusal if one of
    those were then lost, so this returns only when no node that answers refuses it.
    """
    deadline, store = time.monotonic() + timeout, Store(cluster.store_access(job))
    await _ask_to_admit(cluster, Admit(job), deadline)
    spread_at = time.monotonic() + _SPREADING_S
    while await store.is_refused_anywhere():
        if time.monotonic() > deadline:
            raise CotuneError(f"a store node still refuses {job!r}; see `cotune status`")
        if time.monotonic() > spread_at:
            await _ask_to_admit(cluster, Admit(job, spread=True), deadline)
            spread_at = time.monotonic() + _SPREADING_S
        await asyncio.sleep(_POLL_S)


async def _ask_to_admit(cluster: Cluster, request: Admit, deadline: float) -> None:
    """Always through the first node that can, so that two callers do not make two buckets."""
    while True:
        answers = []
        for node in cluster.nodes_of("store"):
            try:
                await call(cluster, node, request, _ADMIT_TIMEOUT_S)
                return
            except CotuneError as error:
                answers.append(f"{node}: {error}")
        if time.monotonic() > deadline:
            raise CotuneError("\n".join([f"the store cannot admit {request.job!r}:", *answers]))
        await asyncio.sleep(_POLL_S)


def _is_ready(report: object) -> bool:
    return isinstance(report, NodeReport) and report.state == "serving"
